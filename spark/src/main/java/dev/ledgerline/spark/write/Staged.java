package dev.ledgerline.spark.write;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.spark.Definitions;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;

/** The target of CREATE TABLE AS or REPLACE TABLE. Its rows arrive as one ordinary commit. */
public abstract sealed class Staged implements StagedTable, SupportsWrite {
    public final LedgerlineTable table;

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

    /** Spares the table if anything has been committed to it, which may be another writer's rows. */
    public static void dropIfUnused(TableClient table) {
        try {
            table.dropAt(0);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }

    /** A table that has been created, since tasks need its folder and its id. Spark sees it from its first commit. */
    public static final class Creation extends Staged {
        private final Filler filler;

        public Creation(LedgerlineTable table, Filler filler) {
            super(table);
            this.filler = filler;
        }

        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            return new LedgerlineWrite(table, info, transaction -> Effect.filling());
        }

        /** Without rows there is no commit, so an ordinary empty table takes its place. */
        @Override
        public void commitStagedChanges() {
            filler.leave();
            if (table.isWritten()) {
                return;
            }
            TableRef ref = table.ref();
            var found = ref.client().describe();
            if (found.version() > 0) {
                throw LedgerlineException.conflict(
                        "Another writer has filled " + ref.name()
                                + " while this statement was creating it. Nothing was committed.",
                        found.version());
            }
            if (found.awaitsRows()) {
                ref.client().dropAt(0);
                ref.cluster().client().create(ref.name(), table.definition());
            }
        }

        @Override
        public void abortStagedChanges() {
            if (filler.leaveAsLast()) {
                dropIfUnused(table.ref().client());
            }
        }
    }

    /** A table that exists, and whose rows are all overwritten. */
    public static final class Replacement extends Staged {
        private volatile boolean hasQuery;

        private Replacement(LedgerlineTable table) {
            super(table);
        }

        public static Replacement of(LedgerlineTable table, TableInfo stated) {
            Definitions.requireSame(table.name(), table.definition(), stated);
            return new Replacement(table);
        }

        /** Overwrites whether or not Spark asks for that, since it takes a staged table to be empty. */
        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            hasQuery = true;
            return table.newWriteBuilder(info).truncate();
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
