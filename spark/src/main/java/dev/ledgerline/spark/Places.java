package dev.ledgerline.spark;

import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.TruncateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.command.DataWritingCommand;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.sources.MemoryPlan;

/** Finds the folders and tables that a plan reads and writes. */
final class Places {
    /** @param isReplaced whether the place keeps nothing of what it had */
    record Destination(Source.Stored place, boolean isReplaced) {}

    private Places() {}

    static List<Source.Stored> readBy(LogicalPlan leaf) {
        if (leaf instanceof LogicalRelation read) {
            return read.relation() instanceof HadoopFsRelation files
                    ? of(files.location())
                    : List.of(Source.Stored.UNKNOWN);
        } else if (leaf instanceof DataSourceV2Relation read) {
            return List.of(of(read.table()));
        }
        return leaf instanceof HiveTableRelation || leaf instanceof MemoryPlan
                ? List.of(Source.Stored.UNKNOWN)
                : List.of();
    }

    static Optional<Destination> writtenBy(LogicalPlan command) {
        if (command instanceof InsertIntoHadoopFsRelationCommand files) {
            boolean isReplaced = files.mode() == SaveMode.ErrorIfExists
                    || (files.mode() == SaveMode.Overwrite
                            && files.staticPartitions().isEmpty()
                            && !files.dynamicPartitionOverwrite());
            return Optional.of(new Destination(of(files.outputPath()), isReplaced));
        } else if (command instanceof V2WriteCommand write && write.table() instanceof DataSourceV2Relation target) {
            boolean isReplaced = target.table() instanceof Staged
                    || (write instanceof OverwriteByExpression overwrite
                            && overwrite.deleteExpr().equals(Literal.TrueLiteral()));
            return Optional.of(new Destination(of(target.table()), isReplaced));
        }
        return command instanceof DataWritingCommand
                ? Optional.of(new Destination(Source.Stored.UNKNOWN, false))
                : Optional.empty();
    }

    static Optional<Source.Stored> emptiedBy(LogicalPlan command) {
        Table table = null;
        if (command instanceof TruncateTable truncate && truncate.table() instanceof ResolvedTable target) {
            table = target.table();
        } else if (command instanceof DeleteFromTable delete
                && delete.condition().equals(Literal.TrueLiteral())
                && Trees.withoutAliases(delete.table()) instanceof DataSourceV2Relation target) {
            table = target.table();
        }
        return table instanceof LedgerlineTable own ? Optional.of(of(own.ref())) : Optional.empty();
    }

    private static Source.Stored of(Table table) {
        if (table instanceof LedgerlineTable own) {
            return of(own.ref());
        } else if (table instanceof ChangeTable feed) {
            return of(feed.table());
        } else if (table instanceof Staged staged) {
            return of(staged.table);
        }
        return table instanceof RowLevelOperationTable target ? of(target.table()) : Source.Stored.UNKNOWN;
    }

    static Source.Stored of(TableRef table) {
        return new Source.Stored(table.identity());
    }

    private static List<Source.Stored> of(FileIndex files) {
        return Trees.list(files.rootPaths()).stream().map(Places::of).toList();
    }

    private static Source.Stored of(Path path) {
        return new Source.Stored(path.toString());
    }
}
