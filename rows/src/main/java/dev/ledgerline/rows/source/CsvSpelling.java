package dev.ledgerline.rows.source;

import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How {@code query} spells CSV under some names. It quotes only what needs it, so that a needless pair of quotes, which
 * other readers drop, can tell {@code append} that a row is data. Such a pair stands around the last name if a row has
 * only nulls, and around the first cell of a row that reads like the header, a label such as "Total", and one value of
 * a last row of sums.
 */
public final class CsvSpelling {
    private static final String NEEDS_QUOTES = "^[\\s\\p{Z}\\x0B\\x1C-\\x1F]*\\z|^\\x{FEFF}|[\",\\r\\n]";

    /** A file of one column has no comma to show that these are not its separator. */
    private static final String NEEDS_QUOTES_ALONE = NEEDS_QUOTES + "|[;|\\t]";

    private static final int NONE = -1;

    private final List<? extends @Nullable String> names;
    private final Pattern nameNeedsQuotes;
    private final Pattern needsQuotes;

    /** The positions of the names that need no quotes. */
    private final int[] bare;

    public CsvSpelling(List<? extends @Nullable String> names) {
        this.names = names;
        nameNeedsQuotes = Pattern.compile(names.size() == 1 ? NEEDS_QUOTES_ALONE : NEEDS_QUOTES);
        needsQuotes = names.size() == 1 ? nameNeedsQuotes : Pattern.compile(NEEDS_QUOTES + "|" + TotalRows.LABEL);
        bare = IntStream.range(0, names.size())
                .filter(i -> names.get(i) != null && !nameNeedsQuotes(names.get(i)))
                .toArray();
    }

    /** Finds the cells that need quotes, in Java and in DuckDB. */
    public String needsQuotes() {
        return needsQuotes.pattern();
    }

    public String header(boolean aboveNulls) {
        BitSet quoted = quotedNames(aboveNulls);
        StringJoiner line = new StringJoiner(",");
        for (int i = 0; i < names.size(); i++) {
            String name = String.valueOf(names.get(i));
            line.add(quoted.get(i) ? '"' + name.replace("\"", "\"\"") + '"' : name);
        }
        return line.toString();
    }

    /** The cell that is quoted in a row that would pass for the header. */
    public int cellSetApart() {
        return bare.length > 0 ? bare[0] : 0;
    }

    BitSet quotedNames(boolean aboveNulls) {
        BitSet quoted = new BitSet();
        IntStream.range(0, names.size())
                .filter(i -> nameNeedsQuotes(names.get(i)))
                .forEach(quoted::set);
        if (aboveNulls && bare.length > 0) {
            quoted.set(bare[bare.length - 1]);
        }
        return quoted;
    }

    /** Whether a row has the quotes that {@code query} would give it, and no others. */
    boolean spells(List<@Nullable String> cells, BitSet quoted, boolean readsLikeHeader) {
        int apart = readsLikeHeader ? cellSetApart() : NONE;
        return IntStream.range(0, cells.size())
                .allMatch(i -> quoted.get(i) == (i == apart || needsQuotes(cells.get(i))));
    }

    /** Whether a row has quotes that not every writer would give it. */
    boolean hasNeedlessQuotes(List<@Nullable String> cells, BitSet quoted) {
        return quoted.stream()
                .mapToObj(cells::get)
                .anyMatch(cell -> cell != null && !nameNeedsQuotes.matcher(cell).find());
    }

    /** Bare, the spaces at its ends would pass for padding. */
    private boolean nameNeedsQuotes(@Nullable String name) {
        return name != null && (nameNeedsQuotes.matcher(name).find() || !name.equals(name.strip()));
    }

    private boolean needsQuotes(@Nullable String cell) {
        return cell != null && needsQuotes.matcher(cell).find();
    }
}
