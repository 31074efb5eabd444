package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Judges whether a column that nobody has declared to be text may be ordered as text, in which 9 comes after 10 and
 * January after February. It may if the values that compete have one shape, in a form that is known to sort.
 */
final class TextOrder {
    /** The shape of these is all but their digits. */
    private static final String COUNTS = String.join(
            "|",
            "\\d+\\.\\d+",
            "[vV]\\d+(\\.\\d+)+",
            "[A-Za-z][A-Za-z_.-]*\\d+(:\\d+)?",
            "\\d{4}-?[QWH]?\\d{1,2}",
            "\\d{4}-\\d\\d-\\d\\d[T _-][\\d:.]+Z?",
            "\\d{8,}[T_-]\\d+Z?",
            "\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?");

    /** Digits, hexadecimal numbers and positions in a log, UUIDs and ULIDs. Their shape is their punctuation. */
    private static final String CODES = String.join(
            "|",
            "\\d+",
            "(0x)?([0-9A-F]+|[0-9a-f]+)",
            "[[:xdigit:]]+/[[:xdigit:]]{3}",
            "([[:xdigit:]]+[/:])*[[:xdigit:]]{5,}([/:][[:xdigit:]]+)*",
            "[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}",
            "[0-7][0-9A-HJKMNP-TV-Z]{25}");

    /** These look like plain words or hexadecimal numbers. */
    private static final String MONTHS_AND_DAYS = "(?i)\\d{0,4}(feb|dec)\\d{0,6}"
            + "|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]*";

    private TextOrder() {}

    /** @param before the columns that decide first */
    static void require(Engine engine, String rows, List<Field> keys, List<Field> before, Field column, Path file) {
        String rivals = Sql.names(Stream.concat(keys.stream(), before.stream()).toList());
        String doubtful = """
                SELECT left(min(%1$s), 100), left(max(%1$s), 100) FROM (SELECT *, %2$s AS ledgerline$shape FROM %3$s)
                WHERE %4$s AND %1$s <> '' GROUP BY %5$s
                HAVING min(%1$s) < max(%1$s)
                  AND (count(ledgerline$shape) < count(*) OR min(ledgerline$shape) < max(ledgerline$shape)
                    OR lower(max(%1$s)) < max(lower(%1$s)))
                ORDER BY min(%6$s) LIMIT 1
                """.formatted(
                        Sql.name(column.name()),
                        shapeOf(Sql.name(column.name()), rivals),
                        rows,
                        UpsertRule.hasNoNull(keys),
                        rivals,
                        UpsertRule.ROW_NUMBER);
        engine.forEachRow(doubtful, row -> {
            throw LedgerlineException.badRequest(
                    ("%s: the column '%s' is text, so it cannot tell whether '%s' or '%s' is newer. Name the form of"
                                    + " dates with --date-format. Write numbers without quotes, or pad them to one"
                                    + " length. --zero-padded reads 007 and +7 as numbers.")
                            .formatted(file, column.name(), row.getString(1), row.getString(2)));
        });
    }

    /** Null for text in no known form. */
    private static String shapeOf(String text, String rivals) {
        return """
                CASE WHEN regexp_full_match(%1$s, %2$s) THEN NULL
                  WHEN bool_and(regexp_full_match(%1$s, '[A-Za-z_]*')) OVER (PARTITION BY %5$s) THEN 'word'
                  WHEN regexp_full_match(%1$s, %3$s) THEN regexp_replace(%1$s, '[[:alnum:]]', '0', 'g')
                  WHEN regexp_full_match(%1$s, %4$s) THEN regexp_replace(%1$s, '[0-9]', '0', 'g') END
                """.formatted(text, Sql.text(MONTHS_AND_DAYS), Sql.text(CODES), Sql.text(COUNTS), rivals);
    }
}
