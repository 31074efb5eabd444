package dev.ledgerline.rows.query;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a query does with one table.
 *
 * @param condition holds for every row that can affect the result, as a coordinator takes it
 * @param rowFilter the like in DuckDB's SQL
 * @param idleTerms the terms of its filters that the condition lacks, for people
 * @param columns those whose values can affect the result
 * @param isScannedOnce false if that is unknown
 * @param mayStopEarly whether each scan feeds a {@code LIMIT} through steps that need not see all rows
 * @param aggregates null unless a summary of the table can answer the query
 */
record TableUse(
        String condition,
        String rowFilter,
        List<String> idleTerms,
        Set<String> columns,
        boolean isScannedOnce,
        boolean mayStopEarly,
        @Nullable Aggregates aggregates) {
    static TableUse unknown(TableDefinition table) {
        return new TableUse(Pushdown.ALL, Pushdown.ALL, List.of(), allColumnsOf(table), false, false, null);
    }

    static Set<String> allColumnsOf(TableDefinition table) {
        return table.schema().stream().map(Field::name).collect(Collectors.toSet());
    }
}
