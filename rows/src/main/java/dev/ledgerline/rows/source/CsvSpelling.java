package dev.ledgerline.rows.source;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How {@code query} spells CSV under some names. It quotes only what needs it, so that a needless pair of quotes, which
 * other readers drop, can tell {@code append} something.
 */
public final class CsvSpelling {
    private static final String NEEDS_QUOTES = "^[\\s\\p{Z}\\x0B\\x1C-\\x1F]*\\z|[\",\\r\\n]";

    /** A file of one column has no comma to show that these are not its separator. */
    private static final String NEEDS_QUOTES_ALONE = NEEDS_QUOTES + "|[;|\\t]";

    /** What pyarrow, R and others leave bare while they quote all names and texts. */
    private static final Pattern NO_TEXT = Pattern.compile(
            "(?i)-?(0|[1-9]\\d*)(\\.\\d+)?(e[-+]?\\d+)?|(\\d{4}-\\d\\d-|\\d\\d:)\\d\\d[-+:. TZ\\d]*|true|false|nan?|-?inf");

    private static final int NONE = -1;

    private final List<? extends @Nullable String> names;
    private final Pattern needsQuotes;

    /** The positions of the names that need no quotes. */
    private final int[] bare;

    public CsvSpelling(List<? extends @Nullable String> names) {
        this.names = names;
        needsQuotes = Pattern.compile(names.size() == 1 ? NEEDS_QUOTES_ALONE : NEEDS_QUOTES);
        bare = IntStream.range(0, names.size())
                .filter(i -> names.get(i) != null && !needsQuotes(names.get(i)))
                .toArray();
    }

    /** Finds the fields that need quotes, in Java and in DuckDB. */
    public String needsQuotes() {
        return needsQuotes.pattern();
    }

    /** Above nulls, it quotes the last name that can do without: a row of bare commas is then one of null texts. */
    public String header(boolean aboveNulls) {
        return line(names, aboveNulls && bare.length > 0 ? bare[bare.length - 1] : NONE);
    }

    /** The field that is quoted in a row that would pass for the header. */
    public int fieldSetApart() {
        return bare.length > 0 ? bare[0] : 0;
    }

    /** Otherwise the two marks look alike, and like the header of a writer that quotes everything. */
    boolean hasRoomForMarks() {
        return bare.length > 1;
    }

    /** Whether a row has a value that is no number, date, time or boolean. */
    static boolean showsText(List<? extends @Nullable String> fields) {
        return fields.stream()
                .anyMatch(field -> field != null && !NO_TEXT.matcher(field).matches());
    }

    /** Respells the first row of texts that has a value, as {@link #firstLine} says, where the header calls for it. */
    public String asFirstLine(String line, boolean aboveNulls) {
        if (line.contains("\"") || !header(aboveNulls).equals(header(true))) {
            return line;
        }
        return firstLine(Arrays.stream(line.split(",", -1))
                .map(field -> field.isEmpty() ? null : field)
                .toList());
    }

    /** Where a marked header may be another writer's, texts that all look like numbers get one pair of quotes. */
    String firstLine(List<? extends @Nullable String> fields) {
        if (hasRoomForMarks() || showsText(fields)) {
            return line(fields);
        }
        return line(
                fields,
                IntStream.range(0, fields.size())
                        .filter(i -> fields.get(i) != null)
                        .findFirst()
                        .orElse(NONE));
    }

    String line(List<? extends @Nullable String> fields) {
        return line(fields, NONE);
    }

    String lineSetApart(List<? extends @Nullable String> fields) {
        return line(fields, fieldSetApart());
    }

    private String line(List<? extends @Nullable String> fields, int quoted) {
        StringJoiner line = new StringJoiner(",");
        for (int i = 0; i < fields.size(); i++) {
            String field = fields.get(i);
            if (field == null) {
                line.add("");
            } else {
                line.add(i == quoted || needsQuotes(field) ? '"' + field.replace("\"", "\"\"") + '"' : field);
            }
        }
        return line.toString();
    }

    private boolean needsQuotes(@Nullable String field) {
        return field != null && needsQuotes.matcher(field).find();
    }
}
