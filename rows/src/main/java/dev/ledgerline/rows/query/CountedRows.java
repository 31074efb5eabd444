package dev.ledgerline.rows.query;

import dev.ledgerline.api.Summary;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.ValueText;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Stands in for rows that the log has counted: as many rows, with their partition values and otherwise null. */
final class CountedRows {
    /** The rows of one of DuckDB's chunks. A cross product with a range makes whole chunks without touching their rows. */
    private static final int CHUNK = 2048;

    private CountedRows() {}

    static String select(Engine engine, TableDefinition table, List<Summary.Count> counts) {
        StringJoiner values = new StringJoiner(", ");
        StringJoiner columns = new StringJoiner(", ");
        values.add("unnest(%s)::BIGINT AS total"
                .formatted(engine.constantList(counts.stream()
                        .map(count -> Long.toString(count.rows()))
                        .toList())));
        for (Field column : table.schema()) {
            int partition = table.partitionBy().indexOf(column.name());
            if (partition >= 0) {
                String texts = engine.constantList(counts.stream()
                        .<@Nullable String>map(count -> count.partitionValues().get(column.name()))
                        .toList());
                values.add(
                        ValueText.parse("nullif(unnest(" + texts + "), '')", column.type()) + " AS value" + partition);
            }
            columns.add(Sql.cast(partition < 0 ? "NULL" : "value" + partition, column.type()) + " AS "
                    + Sql.name(column.name()));
        }
        return """
        SELECT %1$s FROM (SELECT *, unnest(range(total // %3$s // %3$s)) FROM %2$s), range(%3$s * %3$s)
        UNION ALL SELECT %1$s FROM (SELECT *, unnest(range(total // %3$s %% %3$s)) FROM %2$s), range(%3$s)
        UNION ALL SELECT %1$s FROM (SELECT *, unnest(range(total %% %3$s)) FROM %2$s)""".formatted(columns, engine.keep("SELECT " + values), CHUNK);
    }
}
