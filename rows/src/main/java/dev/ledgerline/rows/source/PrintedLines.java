package dev.ledgerline.rows.source;

import java.io.IOException;
import java.io.Writer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the lines of {@code query}'s CSV. If the last would pass for a row of totals, its first bare value gets quotes. */
public final class PrintedLines {
    private static final Pattern FIRST_BARE_VALUE = Pattern.compile("^((?:,|\"[^\"]*+\")*+)([^\",]++)");

    private final ColumnSums sums = new ColumnSums();
    private @Nullable String held;

    public void write(String line, Writer out) throws IOException {
        if (held != null) {
            out.append(held).append('\n');
        }
        held = sums.addPrinted(line) ? line : null;
        if (held == null) {
            out.append(line).append('\n');
        }
    }

    public void finish(Writer out) throws IOException {
        if (held != null) {
            out.append(FIRST_BARE_VALUE.matcher(held).replaceFirst("$1\"$2\"")).append('\n');
            held = null;
        }
    }
}
