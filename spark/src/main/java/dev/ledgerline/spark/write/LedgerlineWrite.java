package dev.ledgerline.spark.write;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.staging.WrittenFolder;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.stream.MicroBatch;
import dev.ledgerline.spark.stream.StreamWriters;
import dev.ledgerline.spark.transaction.Holds;
import dev.ledgerline.spark.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.SortDirection;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.SupportsDynamicOverwrite;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/** One write, on the driver. Executors each write files and a run; one commit then names the runs. */
public final class LedgerlineWrite
        implements SupportsTruncate, SupportsDynamicOverwrite, RequiresDistributionAndOrdering {
    private final LedgerlineTable table;
    private final LogicalWriteInfo info;
    private final Function<Transaction, Effect> effect;

    /** Decides in place of the effect, if there is one. */
    private final @Nullable Overwrite overwrite;

    /** @param effect asked when a batch commits */
    public LedgerlineWrite(LedgerlineTable table, LogicalWriteInfo info, Function<Transaction, Effect> effect) {
        this(table, info, effect, null);
        Options.requireForWrite(info.options());
    }

    private LedgerlineWrite(
            LedgerlineTable table,
            LogicalWriteInfo info,
            Function<Transaction, Effect> effect,
            @Nullable Overwrite overwrite) {
        this.table = table;
        this.info = info;
        this.effect = effect;
        this.overwrite = overwrite;
    }

    @Override
    public LedgerlineWrite truncate() {
        return statically(new Overwrite.All());
    }

    public LedgerlineWrite replaceWhere(org.apache.spark.sql.catalyst.expressions.Expression condition) {
        return statically(new ReplaceWhere(condition, table.layout()));
    }

    private LedgerlineWrite statically(Overwrite replaced) {
        if (!table.layout().partitionBy().isEmpty()) {
            Options.requireForStaticOverwrite(info.options());
        }
        return new LedgerlineWrite(table, info, effect, replaced);
    }

    /** An unpartitioned table is replaced whole, even by no rows. */
    @Override
    public LedgerlineWrite overwriteDynamicPartitions() {
        if (table.layout().partitionBy().isEmpty()) {
            return truncate();
        }
        Options.requireForDynamicOverwrite(info.options());
        return new LedgerlineWrite(table, info, effect, new DynamicOverwrite(table.layout()));
    }

    @Override
    public Write build() {
        return this;
    }

    /** Gathers each partition's rows in few tasks, so that they make few files. Spark still splits a large one. */
    @Override
    public Distribution requiredDistribution() {
        Expression[] columns = table.partitioning();
        return columns.length == 0 ? Distributions.unspecified() : Distributions.clustered(columns);
    }

    @Override
    public boolean distributionStrictlyRequired() {
        return false;
    }

    /** Lets a task keep one file open at a time. */
    @Override
    public SortOrder[] requiredOrdering() {
        return Stream.of(table.partitioning())
                .map(column -> Expressions.sort(column, SortDirection.ASCENDING))
                .toArray(SortOrder[]::new);
    }

    @Override
    public BatchWrite toBatch() {
        Holds.keepForStatement(table.ref());
        return new Job(Transaction.on(table, info.options()));
    }

    @Override
    public StreamingWrite toStreaming() {
        if (overwrite != null) {
            throw LedgerlineException.badRequest(
                    "A stream can only append to a Ledgerline table. Use foreachBatch for anything else.");
        }
        Options.requireForStream(info.options());
        return new Job(null);
    }

    private final class Job implements BatchWrite, StreamingWrite {
        /** Null for a stream. */
        private final @Nullable Transaction transaction;

        /** Once a commit has been tried, only that commit knows whether its files may be deleted. */
        private volatile @Nullable Long triedEpoch;

        private volatile @Nullable WrittenFolder folder;
        private volatile @Nullable Position start;
        private volatile @Nullable TaskWriters writers;

        Job(@Nullable Transaction transaction) {
            this.transaction = transaction;
        }

        @Override
        public boolean useCommitCoordinator() {
            return false; // The files of an attempt whose handle does not reach the commit are never read.
        }

        @Override
        public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo tasks) {
            beginWriting();
            TaskWriters files = TaskWriters.of(table, info.options());
            writers = files;
            return overwrite == null ? files : new Overwrite.Writers(files, overwrite);
        }

        @Override
        public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo tasks) {
            // After a restart it cuts its epochs anew, so an epoch's number does not tell which rows the table has.
            if (Boolean.parseBoolean(SparkSession.active()
                    .sparkContext()
                    .getLocalProperty(StreamExecution.IS_CONTINUOUS_PROCESSING()))) {
                throw LedgerlineException.badRequest(
                        "Continuous processing cannot append each row exactly once. Use a trigger with micro-batches.");
            }
            beginWriting();
            return StreamWriters.of(table, info);
        }

        private void beginWriting() {
            folder = new TableStore(table.ref()).asItIs();
            start = table.ref().client().position();
        }

        @Override
        public void commit(WriterCommitMessage[] results) {
            List<Handle> written = new ArrayList<>(Handle.among(results));
            Objects.requireNonNull(transaction);
            Overwrite.Outcome outcome = overwrite == null
                    ? new Overwrite.Outcome(effect.apply(transaction), List.of())
                    : overwrite.complete(
                            transaction.overwrite(overwrite.scope(written)), Objects.requireNonNull(writers));
            Effect decided = outcome.effect();
            written.addAll(outcome.more());
            triedEpoch = 0L;
            if (new Commit(table.ref(), decided, written, folder, null)
                    .apply(CommitOptions.NONE.withStoredAfter(start))) {
                table.markWritten();
            } else {
                transaction.requireStatedVersion(decided);
            }
        }

        @Override
        public void commit(long epoch, WriterCommitMessage[] results) {
            MicroBatch batch = MicroBatch.of(table, info.queryId(), epoch);
            triedEpoch = epoch;
            if (!new Commit(table.ref(), Effect.append(), Handle.among(results), folder, batch)
                    .apply(batch.options().withStoredAfter(start))) {
                batch.requireInOrder();
            }
        }

        @Override
        public void abort(WriterCommitMessage[] results) {
            abort(0, results);
        }

        @Override
        public void abort(long epoch, WriterCommitMessage[] results) {
            if (!Objects.equals(triedEpoch, epoch)) {
                new TableStore(table.ref()).discard(Handle.among(results));
            }
        }
    }
}
