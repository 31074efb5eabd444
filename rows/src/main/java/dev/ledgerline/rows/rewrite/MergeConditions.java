package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The conditions of {@link MergeClauses}, parsed. */
record MergeConditions(RowExpression delete, RowExpression update, RowExpression insert) {
    static final String SOURCE = "source";
    static final String TARGET = "target";
    private static final String ROLE = "A merge's condition";

    static MergeConditions of(Engine engine, MergeClauses clauses, Instant now) {
        MergeConditions conditions = new MergeConditions(
                RowExpression.of(engine, clauses.deleteIf(), ROLE),
                RowExpression.of(engine, clauses.updateIf(), ROLE),
                RowExpression.of(engine, clauses.insertIf(), ROLE));
        if (!conditions.areTruthValues()) {
            RowExpression.stopClock(engine, now);
        }
        return conditions;
    }

    private boolean areTruthValues() {
        return all().allMatch(RowExpression::isTruthValue);
    }

    /** The names that follow {@code source.} in any of them. */
    List<String> sourceColumns() {
        return all().flatMap(condition -> condition.names().stream())
                .filter(parts -> parts.size() > 1 && parts.get(0).equalsIgnoreCase(SOURCE))
                .map(parts -> parts.get(1))
                .toList();
    }

    boolean mentions(String column) {
        return all().anyMatch(condition -> condition.mentions(column));
    }

    /** Whether a match is deleted, or null if it stays as it is. */
    String ofMatch() {
        return "CASE WHEN %s THEN true WHEN %s THEN false END".formatted(delete.sql(), update.sql());
    }

    /** Refuses conditions that make no sense for this table and these source rows. */
    void requireFit(Engine engine, TableDefinition table, String rows) {
        if (areTruthValues()) {
            return;
        }
        all().forEach(condition -> condition.requireSingleColumns(ROLE, List.of(SOURCE, TARGET), table.schema()));
        engine.columnsOf(
                "SELECT 1 FROM %1$s AS source, (%2$s) AS target WHERE %3$s OR %4$s UNION ALL SELECT 1 FROM %1$s AS source WHERE %5$s"
                        .formatted(
                                rows, FileScan.of(engine, table, List.of()), delete.sql(), update.sql(), insert.sql()),
                (name, type) -> name);
        exact(engine, table, rows);
    }

    /** With exact literals, which depend on the types of both sides. */
    MergeConditions exact(Engine engine, TableDefinition table, String rows) {
        if (areTruthValues()) {
            return this;
        }
        String source = "FROM " + engine.keep("FROM " + rows + " LIMIT 0") + " AS source";
        String both = "%s, (%s) AS target".formatted(source, FileScan.of(engine, table, List.of()));
        return new MergeConditions(
                delete.exact(engine, both), update.exact(engine, both), insert.exact(engine, source));
    }

    private Stream<RowExpression> all() {
        return Stream.of(delete, update, insert);
    }
}
