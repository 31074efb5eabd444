package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.stream.ChangeTable;
import dev.ledgerline.spark.write.Staged;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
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
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;
import org.apache.spark.sql.execution.streaming.sources.MemoryPlan;
import org.apache.spark.sql.execution.streaming.sources.MemorySink;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSource;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSourceV1;

/** Finds the folders and tables that a plan reads and writes. */
public final class Places {
    /** @param isReplaced whether the place keeps nothing of what it had */
    record Destination(Source.Stored place, boolean isReplaced) {}

    /** These tell their folder in no other way. */
    private static final Pattern SINK_IN_A_FOLDER = Pattern.compile("(?:File|Delta)Sink\\[(.+)]");

    private Places() {}

    static List<Source.Stored> readBy(LogicalPlan leaf) {
        if (leaf instanceof LogicalRelation read) {
            return read.relation() instanceof HadoopFsRelation files ? of(files) : List.of(Source.Stored.UNKNOWN);
        } else if (leaf instanceof DataSourceV2Relation read) {
            return List.of(of(read.table()));
        } else if (leaf instanceof MemoryPlan streamed) {
            return List.of(of(streamed.sink()));
        }
        return leaf instanceof HiveTableRelation ? List.of(Source.Stored.UNKNOWN) : List.of();
    }

    /** One file stands for all of its folder. */
    static List<Source.Stored> readBy(FileScanRDD scan) {
        Set<Path> folders = new HashSet<>();
        return Trees.list(scan.filePartitions()).stream()
                .flatMap(task -> Stream.of(task.files()))
                .map(PartitionedFile::toPath)
                .filter(file -> folders.add(file.getParent()))
                .map(Places::of)
                .toList();
    }

    /** Empty if that is not known, as for a {@code foreachBatch}. */
    static Optional<Source.Stored> sinkOf(IncrementalExecution batch) {
        if (batch.logical() instanceof WriteToMicroBatchDataSource write) {
            return Optional.of(of(write.table())).filter(place -> !place.equals(Source.Stored.UNKNOWN));
        } else if (batch.logical() instanceof WriteToMicroBatchDataSourceV1 write) {
            return Optional.of(SINK_IN_A_FOLDER.matcher(write.sink().toString()))
                    .filter(Matcher::matches)
                    .map(sink -> of(new Path(sink.group(1)), batch.sparkSession()));
        }
        return Optional.empty();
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
        } else if (table instanceof MemorySink) {
            return new Source.Stored("memory " + System.identityHashCode(table));
        }
        return table instanceof RowLevelOperationTable target ? of(target.table()) : Source.Stored.UNKNOWN;
    }

    public static Source.Stored of(TableRef table) {
        return new Source.Stored(table.identity());
    }

    private static List<Source.Stored> of(HadoopFsRelation files) {
        return Trees.list(files.location().rootPaths()).stream()
                .map(path -> of(path, files.sparkSession()))
                .toList();
    }

    /** Spark keeps a sink's folder as the program spelled it. */
    private static Source.Stored of(Path path, SparkSession spark) {
        if (path.toUri().getScheme() != null) {
            return of(path);
        }
        try {
            return of(path.getFileSystem(spark.sparkContext().hadoopConfiguration())
                    .makeQualified(path));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Source.Stored of(Path path) {
        return new Source.Stored(path.toString());
    }
}
