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
 * A merge's source in an engine.
 *
 * @param rows the engine's table, with the file's columns, a {@link GivenFields#MASK} and a {@link UpsertRule#ROW_NUMBER},
 *     or the columns of {@link Events} if a key has several rows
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
        Source source = Source.readChanges(engine, shape, file, text, keys);
        List<Field> columns = source.columns().isEmpty() ? keys : source.columns();
        requireOneMeaning(table, columns, file);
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
                TextOrder.require(engine, rows, keys, order.subList(0, order.indexOf(column)), column, file);
            }
        }
        if (order.isEmpty()) {
            Events.requireNone(engine, rows, keys, file);
            return new MergeSource(rows, columns, false);
        }
        return new MergeSource(Events.order(engine, rows, keys, columns, order, file), columns, false);
    }

    /** A feed's own {@code __v} would otherwise fill the table's {@code v}, which the user may also have meant. */
    private static void requireOneMeaning(TableDefinition table, List<Field> columns, Path file) {
        for (Field own : columns) {
            Source.find(table, own.name())
                    .filter(column -> !columns.contains(column))
                    .ifPresent(column -> {
                        throw LedgerlineException.badRequest(
                                ("%s: '%s' may be the table's column '%3$s', or a field that only the source has. If it is the"
                                                + " column, call it '%3$s' in the options. Otherwise rename it in the file.")
                                        .formatted(file, own.name(), column.name()));
                    });
        }
    }
}
