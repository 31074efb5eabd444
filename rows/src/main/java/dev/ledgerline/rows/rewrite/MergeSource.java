package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import dev.ledgerline.rows.source.Source;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A merge's source in an engine, with one row for each key.
 *
 * @param rows the engine's table, with the file's columns, a {@link GivenFields#MASK} and a {@link UpsertRule#ROW_NUMBER}
 */
record MergeSource(String rows, List<Field> columns, boolean isEmpty) {
    /**
     * @param newestBy see {@link MergeClauses}
     * @param inConditions like {@code newestBy}, these may be columns that the table lacks
     */
    static MergeSource read(
            Engine engine,
            TableDefinition table,
            Path file,
            TextOptions text,
            List<Field> keys,
            List<String> newestBy,
            List<String> inConditions) {
        TableDefinition shape = Source.withColumnsOf(
                engine,
                table,
                file,
                text,
                Stream.concat(newestBy.stream(), inConditions.stream()).toList());
        Source source = Source.readChanges(engine, shape, List.of(file), text, keys);
        List<Field> columns = source.columns().isEmpty() ? keys : source.columns();
        String rows = source.run(select -> engine.keep("SELECT %s, %s, (row_number() OVER ())::INTEGER AS %s FROM (%s)"
                .formatted(Sql.names(columns), GivenFields.MASK, UpsertRule.ROW_NUMBER, select)));
        if (engine.number("SELECT count(*) FROM " + rows) == 0) {
            return new MergeSource(rows, columns, true);
        }
        List<Field> order =
                newestBy.stream().map(name -> Source.column(shape, name)).toList();
        for (Field column : order) {
            if (!columns.contains(column)) {
                throw LedgerlineException.badRequest(
                        "%s lacks the column '%s', which tells the newest row.".formatted(file, column.name()));
            }
            if (column.type() == DataType.Primitive.STRING
                    && table.column(column.name()).isEmpty()) {
                requireAligned(engine, rows, keys, column, file);
            }
        }
        if (order.isEmpty()) {
            requireDistinct(engine, rows, keys, file, "Keep one row for each key, or pass --newest-by.");
        } else {
            dropOlder(engine, rows, keys, columns, order);
            requireDistinct(engine, rows, keys, file, "They differ, and are equally new: add a column to --newest-by.");
        }
        return new MergeSource(rows, columns, false);
    }

    /** Nobody has declared this column to be text, and as text 9 comes after 10. */
    private static void requireAligned(Engine engine, String rows, List<Field> keys, Field column, Path file) {
        String uneven =
                ("SELECT left(arg_min(%1$s, length(%1$s)), 100), left(arg_max(%1$s, length(%1$s)), 100) FROM %2$s"
                                + " WHERE %3$s AND regexp_matches(%1$s, '[0-9]') GROUP BY %4$s"
                                + " HAVING min(length(%1$s)) < max(length(%1$s)) ORDER BY min(%5$s) LIMIT 1")
                        .formatted(
                                Sql.name(column.name()),
                                rows,
                                UpsertRule.hasNoNull(keys),
                                Sql.names(keys),
                                UpsertRule.ROW_NUMBER);
        engine.forEachRow(uneven, row -> {
            throw LedgerlineException.badRequest(
                    ("%s: the column '%s' is text, so it cannot tell whether '%s' or '%s' is newer. Pad its values to one length,"
                                    + " or write them as dates with times or as numbers without quotes. --zero-padded reads 007 and +7 as numbers.")
                            .formatted(file, column.name(), row.getString(1), row.getString(2)));
        });
    }

    /** Also drops repeats of one row. */
    private static void dropOlder(
            Engine engine, String rows, List<Field> keys, List<Field> columns, List<Field> order) {
        engine.execute(("DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s FROM %1$s WHERE %3$s QUALIFY"
                        + " rank() OVER (PARTITION BY %4$s ORDER BY %5$s) > 1"
                        + " OR row_number() OVER (PARTITION BY %6$s, %7$s ORDER BY %2$s) > 1)")
                .formatted(
                        rows,
                        UpsertRule.ROW_NUMBER,
                        UpsertRule.hasNoNull(keys),
                        Sql.names(keys),
                        Sql.list(order, column -> Sql.name(column.name()) + " DESC NULLS LAST"),
                        Sql.names(columns),
                        GivenFields.MASK));
    }

    /** As in SQL, a key with a null in it equals no other. */
    private static void requireDistinct(Engine engine, String rows, List<Field> keys, Path file, String remedy) {
        String shown =
                Sql.list(keys, key -> Sql.text(key.name() + " = ") + " || " + Sql.name(key.name()) + "::VARCHAR");
        String duplicates = ("SELECT left(concat_ws(', ', %1$s), 200), min(%2$s), max(%2$s) FROM %3$s"
                        + " WHERE %4$s GROUP BY %5$s HAVING count(*) > 1 ORDER BY 2 LIMIT 1")
                .formatted(shown, UpsertRule.ROW_NUMBER, rows, UpsertRule.hasNoNull(keys), Sql.names(keys));
        engine.forEachRow(duplicates, row -> {
            throw LedgerlineException.badRequest(
                    "%s has a duplicate key: rows %s and %s both have %s. %s Nothing was changed."
                            .formatted(file, row.getLong(2), row.getLong(3), row.getString(1), remedy));
        });
    }
}
