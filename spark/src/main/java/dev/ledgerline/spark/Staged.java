package dev.ledgerline.spark;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;

/** The target of CREATE TABLE AS or REPLACE TABLE. Its rows arrive as one ordinary commit. */
abstract sealed class Staged implements StagedTable, SupportsWrite {
    final LedgerlineTable table;

    private Staged(LedgerlineTable table) {
        this.table = table;
    }

    @Override
    public String name() {
        return table.name();
    }

    @Override
    public Column[] columns() {
        return table.columns();
    }

    @Override
    public Set<TableCapability> capabilities() {
        return table.capabilities();
    }

    /** A table that has just been created, since tasks need its folder and its id. */
    static final class Creation extends Staged {
        Creation(LedgerlineTable table) {
            super(table);
        }

        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            return new LedgerlineWrite(table, info, Effect::filling);
        }

        @Override
        public void commitStagedChanges() {}

        /** Spares the table if anything has been committed to it, which may be another writer's rows. */
        @Override
        public void abortStagedChanges() {
            try {
                table.ref().client().dropAt(0);
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CONFLICT) {
                    throw e;
                }
            }
        }
    }

    /** A table that exists, and whose rows are all overwritten. */
    static final class Replacement extends Staged {
        private volatile boolean hasQuery;

        private Replacement(LedgerlineTable table) {
            super(table);
        }

        static Replacement of(LedgerlineTable table, TableInfo stated) {
            Definitions.requireSame(table.name(), table.definition(), stated);
            return new Replacement(table);
        }

        /** Overwrites whether or not Spark asks for that, since it takes a staged table to be empty. */
        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            hasQuery = true;
            return new LedgerlineWrite(table, info, () -> table.overwriting(new Predicate[0]));
        }

        @Override
        public void commitStagedChanges() {
            if (!hasQuery) {
                table.truncateTable();
            }
        }

        @Override
        public void abortStagedChanges() {}
    }
}
