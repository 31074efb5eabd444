package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Pushdown;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The rows of a table for which a user's condition is true. */
final class MatchingRows {
    private final Engine engine;
    private final String tableName;
    private final TableDefinition table;
    private final String condition;
    private final boolean seesWholeRow;

    MatchingRows(Engine engine, String tableName, TableDefinition table, String where) {
        this.engine = engine;
        this.tableName = tableName;
        this.table = table;
        RowExpression parsed = RowExpression.of(engine, where, "The condition");
        condition = parsed.exact(
                        engine, "FROM (%s) AS %s".formatted(FileScan.of(engine, table, List.of()), Sql.name(tableName)))
                .sql();
        seesWholeRow = parsed.hasPattern()
                || parsed.tree()
                        .toString()
                        .toLowerCase(Locale.ROOT)
                        .contains('"' + tableName.toLowerCase(Locale.ROOT) + '"');
    }

    /** A scan condition that holds for each of the rows. */
    String scanCondition() {
        String select = "SELECT 1 FROM " + Sql.name(tableName) + " WHERE " + condition;
        engine.columnsOf(among(FileScan.of(engine, table, List.of())), (name, type) -> name);
        return Objects.requireNonNull(
                Pushdown.conditions(engine, select, Map.of(tableName, table)).get(tableName));
    }

    /**
     * See {@link RowRule#matches}. A condition that takes the row as a whole, or its columns by a pattern, would see the
     * row's id too. It gets a scope of its own, which costs a join. That scope depends on the id, or DuckDB would decide
     * rows together that are merely equal, like 0.0 and -0.0.
     */
    String matches(String scan) {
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
                .formatted(FileScan.ROW_ID, scan, among(row)));
    }

    /** How many rows of a query with the table's columns are not selected. */
    long countOthers(String rows) {
        return engine.number("SELECT (SELECT count(*) FROM (%s)) - count(*) FROM (%s)".formatted(rows, among(rows)));
    }

    private String among(String rows) {
        return "SELECT 1 FROM (%s) AS %s WHERE %s".formatted(rows, Sql.name(tableName), condition);
    }
}
