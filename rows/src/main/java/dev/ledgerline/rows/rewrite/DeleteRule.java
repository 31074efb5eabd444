package dev.ledgerline.rows.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Pushdown;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Drops the rows for which a condition is true. */
final class DeleteRule implements RowRule {
    private final Engine engine;
    private final String tableName;
    private final TableDefinition table;
    private final String condition;
    private final boolean seesWholeRow;

    /** Checks the condition, here and again in every worker, and stops the engine's clock at the delete's start. */
    DeleteRule(Engine engine, String tableName, TableDefinition table, Work.Delete work) {
        this.engine = engine;
        this.tableName = tableName;
        this.table = table;
        // The line breaks end a comment. Text that parses both bare and in parentheses is one expression.
        condition = "(\n" + work.where() + "\n)";
        Introspection.parse(engine, "SELECT 1 WHERE " + work.where());
        JsonNode tree = Introspection.parse(engine, "SELECT 1 WHERE " + condition);
        if (tree.findValuesAsText("class").contains("SUBQUERY")) {
            throw LedgerlineException.badRequest(
                    "A delete's condition cannot hold a subquery, because each task sees only its own files. "
                            + "Query the values first, and list them with IN.");
        }
        seesWholeRow = tree.findValuesAsText("class").contains("STAR")
                || tree.toString().toLowerCase(Locale.ROOT).contains('"' + tableName.toLowerCase(Locale.ROOT) + '"');
        requireRepeatable(tree.findValuesAsText("function_name"));
        stopClock(Sql.text(work.now().toString()) + "::TIMESTAMPTZ");
    }

    /** A scan condition that holds for every row to delete. */
    String scanCondition() {
        String select = "SELECT 1 FROM " + Sql.name(tableName) + " WHERE " + condition;
        engine.columnsOf(matchesAmong(FileScan.of(engine, table, List.of())), (name, type) -> name);
        return Objects.requireNonNull(
                Pushdown.conditions(engine, select, Map.of(tableName, table)).get(tableName));
    }

    /**
     * A condition that takes the row as a whole, or its columns by a pattern, would see the row's id too. It gets a
     * scope of its own, which costs a join. That scope depends on the id, or DuckDB would decide rows together that
     * are merely equal, like 0.0 and -0.0.
     */
    @Override
    public String matches(String scan) {
        if (!seesWholeRow) {
            return engine.keep("SELECT %s FROM (%s) AS %s WHERE %s"
                    .formatted(FileScan.ROW_ID, scan, Sql.name(tableName), condition));
        }
        String row = "SELECT %s WHERE least(%s) >= 0"
                .formatted(
                        Sql.list(table.schema(), column -> "ledgerline$held.%1$s AS %1$s"
                                .formatted(Sql.name(column.name()))),
                        FileScan.ROW_ID);
        return engine.keep("SELECT %s FROM (%s) AS ledgerline$held WHERE EXISTS (%s)"
                .formatted(FileScan.ROW_ID, scan, matchesAmong(row)));
    }

    private String matchesAmong(String rows) {
        return "SELECT 1 FROM (%s) AS %s WHERE %s".formatted(rows, Sql.name(tableName), condition);
    }

    @Override
    public String replacement(String scan, String matches) {
        return "SELECT * FROM (%s) held ANTI JOIN %s found USING (%s)".formatted(scan, matches, FileScan.ROW_ID);
    }

    @Override
    public long droppedRows(long matchedRows) {
        return matchedRows;
    }

    /** Every attempt at a task must come to the same rows. */
    private void requireRepeatable(List<String> functions) {
        if (functions.isEmpty()) {
            return;
        }
        List<String> unstable = engine.list(
                "SELECT function_name FROM duckdb_functions() WHERE stability = 'VOLATILE' AND function_name IN (%s)"
                        .formatted(Sql.list(functions, name -> "lower(" + Sql.text(name) + ")")),
                row -> row.getString(1));
        if (!unstable.isEmpty()) {
            throw LedgerlineException.badRequest("A delete's condition must give the same answer every time, which "
                    + unstable.get(0) + "() does not.");
        }
    }

    private void stopClock(String now) {
        Map.of(
                        "now", "",
                        "get_current_timestamp", "",
                        "transaction_timestamp", "",
                        "current_localtimestamp", "::TIMESTAMP",
                        "current_date", "::DATE",
                        "today", "::DATE")
                .forEach((function, cast) -> engine.execute(
                        "CREATE OR REPLACE TEMP MACRO %s() AS %s%s".formatted(Sql.name(function), now, cast)));
    }
}
