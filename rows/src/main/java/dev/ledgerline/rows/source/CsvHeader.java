package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.source.CsvOptions.Doubtful;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells the rows of a CSV file that are no data, which are titles and repeats of its header. Refuses those in doubt. */
final class CsvHeader {
    /** More lines of text than this in a column of text are more likely its values. */
    private static final int MOST_LONE_TITLES = 4;

    private final List<String> names;
    private final Set<String> nameSet;
    private final long named;
    private final boolean isQuoted;
    private final List<Optional<Field>> columns;
    private final TextOptions options;
    private final TextValues values;
    private int fullTitles;
    private int loneTitles;

    /** @param find gives the table's column of a name, if there is a table yet */
    CsvHeader(
            List<@Nullable String> header,
            boolean isQuoted,
            Function<String, Optional<Field>> find,
            TextOptions options) {
        this.isQuoted = isQuoted;
        this.options = options;
        names = namesIn(header);
        nameSet = new HashSet<>(names);
        named = CsvLayout.filled(header);
        columns = header.stream()
                .map(name -> name == null ? Optional.<Field>empty() : find.apply(name.strip()))
                .toList();
        values = new TextValues(
                new NumberText(options), new TimeText(options.dateFormat()), Set.of(DecimalMark.values()));
    }

    /**
     * Refuses a row above the header that may be data, as after sorting a file or joining two.
     *
     * @param titles how many rows with text lie above the header
     */
    void requireTitle(List<@Nullable String> row, int titles) {
        long filled = CsvLayout.filled(row);
        boolean isCrowded = filled > 2 && 2 * filled > columns.size();
        if (isCrowded || (filled > 0 && row.size() >= names.size() && mayBeData(row, filled))) {
            throw new BadValue("this row lies above the header. Move the header to the top, or pass --title-rows "
                    + titles + " if the rows above it are titles.");
        }
    }

    private boolean mayBeData(List<@Nullable String> row, long filled) {
        if (filled >= named && ++fullTitles > 1) {
            return true;
        }
        boolean isFirst = true;
        for (int i = 0; i < row.size(); i++) {
            String cell = row.get(i);
            if (cell != null && !cell.isBlank()) {
                if (!fits(cell, i)) {
                    return false;
                }
                if (isFirst && (i > 0 || !isText(i))) {
                    return true;
                }
                isFirst = false;
            }
        }
        return filled > 1 || named == 1 || !requiresValue(1) || ++loneTitles > MOST_LONE_TITLES;
    }

    /** How many cells a row needs to reach the last name. */
    int width() {
        return names.size();
    }

    /** Whether a row holds nothing but the names, in any order and spelling. */
    boolean isLike(List<@Nullable String> row) {
        return nameSet.contains(nameOf(row.get(0))) && nameSet.equals(new HashSet<>(namesIn(row)));
    }

    /**
     * Whether a row repeats the header, as in files that were joined end to end.
     *
     * @param row one that {@link #isLike} the header, or follows a byte order mark
     * @param ifInDoubt what becomes of it if the columns could hold it as values
     */
    boolean isRepeatedBy(List<@Nullable String> row, boolean followsMark, Doubtful ifInDoubt) {
        boolean mayBeData = !followsMark && mayBeValues(row);
        if (mayBeData && ifInDoubt == Doubtful.KEEP) {
            return false;
        }
        if (!namesIn(row).equals(names)) {
            throw new BadValue(
                    isLike(row)
                            ? "this row is the header in another order. Give the rows under it a file of their own."
                                    + (mayBeData ? " If it is data, pass --repeated-headers keep." : "")
                            : "this row starts with a byte order mark, as another file does, but is not the header."
                                    + " Give each file separately.");
        }
        // A new table's types are chosen without the row. The next reading knows them, and judges it. But a lone quoted
        // name is also how writers save texts such as 1, 2 and that name, which would then pass for numbers.
        boolean isJudgedNow = columns.stream().anyMatch(Optional::isPresent) || (isQuoted && named == 1);
        if (mayBeData && ifInDoubt == Doubtful.REFUSE && isJudgedNow) {
            throw new BadValue("this row may be a value or a repeat of the header. Pass --repeated-headers skip if"
                    + " files were joined, or --repeated-headers keep if it is data.");
        }
        return true;
    }

    /** Whether a row with only nulls from this position on could not be stored. */
    boolean requiresValue(int from) {
        return columns.stream().skip(from).flatMap(Optional::stream).anyMatch(column -> !column.nullable());
    }

    /** Whether no column is known to have a type without an empty value. */
    boolean mayBeAllText() {
        return columns.stream()
                .flatMap(Optional::stream)
                .allMatch(column -> column.type() == Primitive.STRING || column.type() == Primitive.BINARY);
    }

    private boolean mayBeValues(List<@Nullable String> row) {
        for (int i = 0; i < Math.min(names.size(), row.size()); i++) {
            String cell = row.get(i);
            if (cell != null && columns.get(i).isPresent() && !fits(cell, i)) {
                return false;
            }
        }
        return true;
    }

    private boolean isText(int position) {
        return columns.get(position)
                .filter(column -> column.type() == Primitive.STRING)
                .isPresent();
    }

    private boolean fits(String cell, int position) {
        if (position >= columns.size() || columns.get(position).isEmpty()) {
            return false;
        }
        try {
            if (!cell.equals(options.nullText())) {
                values.convert(cell, columns.get(position).orElseThrow().type());
            }
            return true;
        } catch (BadValue e) {
            return false;
        }
    }

    /** Up to the last field that has one. */
    private static List<String> namesIn(List<@Nullable String> row) {
        List<String> names = new ArrayList<>();
        row.forEach(field -> names.add(nameOf(field)));
        while (!names.isEmpty() && names.get(names.size() - 1).isEmpty()) {
            names.remove(names.size() - 1);
        }
        return names;
    }

    private static String nameOf(@Nullable String field) {
        return field == null ? "" : Source.withoutGaps(field).toLowerCase(Locale.ROOT);
    }
}
