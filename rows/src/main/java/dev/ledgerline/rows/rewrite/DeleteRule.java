package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import java.time.Instant;

/** Drops the rows for which a condition is true. */
record DeleteRule(MatchingRows selection) implements RowRule {
    /** Checks the condition, in the command and again in every worker. */
    static DeleteRule of(Engine engine, String tableName, TableDefinition table, String where, Instant now) {
        RowExpression.stopClock(engine, now);
        return new DeleteRule(new MatchingRows(engine, tableName, table, where));
    }

    @Override
    public String matches(String scan) {
        return selection.matches(scan);
    }

    @Override
    public String replacement(String scan, String matches) {
        return "SELECT * FROM (%s) held ANTI JOIN %s found USING (%s)".formatted(scan, matches, FileScan.ROW_ID);
    }

    @Override
    public String dropsMatch() {
        return "true";
    }
}
