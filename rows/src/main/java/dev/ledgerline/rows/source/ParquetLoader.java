package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Writes the query that streams Parquet files as rows of a table. A value changes type only if it loses nothing. */
final class ParquetLoader {
    private ParquetLoader() {}

    /** Returns a query with all of the table's columns, and reports those that the files have. */
    static String load(
            Engine engine,
            TableDefinition table,
            ParquetSchemas.Schema schema,
            BiConsumer<Path, Collection<Field>> columnsSeen) {
        Path file = schema.files().get(0);
        Reshape reshape = Reshape.byName((value, from, to, column) -> convert(value, from, to, column, file));
        Map<Field, String> values = new HashMap<>();
        for (Field source : schema.columns()) {
            Field target = Source.find(table, source.name())
                    .orElseThrow(() -> refusal(file, Source.unknownColumn(source.name(), table)));
            String name = Sql.name(source.name());
            String value = schema.converted().contains(source.name()) ? standardise(name, source, file) : name;
            String typed = reshape.value(value, source.type(), Types.plain(target.type()), target.name());
            if (values.put(target, Sql.cast(typed, target.type())) != null) {
                throw refusal(file, "the column '" + target.name() + "' appears twice.");
            }
        }
        columnsSeen.accept(file, values.keySet());
        String columns = Sql.list(
                table.schema(),
                column -> values.getOrDefault(column, Sql.cast("NULL", column.type())) + " AS "
                        + Sql.name(column.name()));
        return "SELECT %s FROM read_parquet(%s, hive_partitioning = false)"
                .formatted(columns, engine.fileList(schema.files()));
    }

    /** Casts a type that tables lack to the nearest one, which loses nothing unless it has nanoseconds. */
    private static String standardise(String value, Field column, Path file) {
        String cast = Sql.cast(value, column.type());
        if (column.type().isScalar() && !Types.isTime(column.type())) {
            return cast;
        }
        return checked("cast_to_type(%s, %s)".formatted(cast, value), value, cast, column.type(), column.name(), file);
    }

    private static String convert(String value, DataType from, DataType to, String column, Path file) {
        boolean related = (Types.isNumber(from) && Types.isNumber(to)) || (Types.isTime(from) && Types.isTime(to));
        if (related || (from == Primitive.STRING && to.isScalar())) {
            String cast = "TRY_CAST(%s AS %s)".formatted(value, Sql.type(to));
            return checked("TRY_CAST(%s AS %s)".formatted(cast, Sql.type(from)), value, cast, to, column, file);
        }
        // Writers give a column of nothing but nulls any type.
        String message = "%s: the column '%s' is a %s, but the table's is a %s. Convert it first."
                .formatted(file, column, from, to);
        return Sql.cast("CASE WHEN %s IS NOT NULL THEN %s END".formatted(value, Sql.refusal(message)), to);
    }

    private static String checked(String castBack, String value, String cast, DataType to, String column, Path file) {
        String before = Sql.text("%s: in the column '%s', '".formatted(file, column));
        String after = Sql.text("' does not fit the type " + to + " unchanged.");
        return "CASE WHEN %1$s IS NOT DISTINCT FROM %2$s THEN %3$s ELSE error(%4$s || %2$s::VARCHAR || %5$s) END"
                .formatted(castBack, value, cast, before, after);
    }

    private static LedgerlineException refusal(Path file, String problem) {
        return LedgerlineException.badRequest(file + ": " + problem);
    }
}
