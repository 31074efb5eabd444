package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.transaction.Transaction;
import dev.ledgerline.spark.write.Effect;
import dev.ledgerline.spark.write.LedgerlineWrite;
import dev.ledgerline.spark.write.TaskWriters;
import dev.ledgerline.spark.write.VectorWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DeltaBatchWrite;
import org.apache.spark.sql.connector.write.DeltaWrite;
import org.apache.spark.sql.connector.write.DeltaWriteBuilder;
import org.apache.spark.sql.connector.write.DeltaWriterFactory;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The write of a {@link Marking}. Its tasks write the new rows and report the deleted ones. A second job turns those into
 * {@link VectorWriter vectors}, and the rest is as for any write.
 */
final class MarkingWrite implements DeltaWriteBuilder, DeltaWrite, RequiresDistributionAndOrdering {
    private final LedgerlineWrite rows;
    private final boolean writesRows;
    private final Map<String, RoaringBitmap> deleted = new TreeMap<>();

    MarkingWrite(
            LedgerlineTable table,
            LogicalWriteInfo info,
            Command command,
            BiFunction<Transaction, Set<String>, Effect> effect) {
        rows = new LedgerlineWrite(table, info, transaction -> effect.apply(transaction, deleted.keySet()));
        writesRows = command != Command.DELETE;
    }

    @Override
    public DeltaWrite build() {
        return this;
    }

    @Override
    public Distribution requiredDistribution() {
        return writesRows ? rows.requiredDistribution() : Distributions.unspecified();
    }

    @Override
    public boolean distributionStrictlyRequired() {
        return rows.distributionStrictlyRequired();
    }

    @Override
    public SortOrder[] requiredOrdering() {
        return writesRows ? rows.requiredOrdering() : new SortOrder[0];
    }

    @Override
    public DeltaBatchWrite toBatch() {
        return new Job(rows.toBatch());
    }

    private final class Job implements DeltaBatchWrite {
        private final BatchWrite files;
        private final List<WriterCommitMessage> vectors = new ArrayList<>();
        private @Nullable TaskWriters writers;

        Job(BatchWrite files) {
            this.files = files;
        }

        @Override
        public boolean useCommitCoordinator() {
            return files.useCommitCoordinator();
        }

        @Override
        public DeltaWriterFactory createBatchWriterFactory(PhysicalWriteInfo tasks) {
            writers = (TaskWriters) files.createBatchWriterFactory(tasks);
            return new MarkingTask.Factory(writers);
        }

        @Override
        public void commit(WriterCommitMessage[] results) {
            for (WriterCommitMessage result : results) {
                MarkingTask.deletedIn(result, (path, some) -> deleted.computeIfAbsent(path, same -> new RoaringBitmap())
                        .or(some));
            }
            vectors.addAll(VectorWriter.onExecutors(Objects.requireNonNull(writers), deleted));
            files.commit(handles(results));
        }

        @Override
        public void abort(WriterCommitMessage[] results) {
            files.abort(handles(results));
        }

        private WriterCommitMessage[] handles(@Nullable WriterCommitMessage[] results) {
            return Stream.concat(
                            Stream.of(results).filter(Objects::nonNull).map(MarkingTask::handleIn), vectors.stream())
                    .toArray(WriterCommitMessage[]::new);
        }
    }
}
