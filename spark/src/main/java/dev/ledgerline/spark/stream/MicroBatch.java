package dev.ledgerline.spark.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.write.Handle;
import dev.ledgerline.spark.write.TableStore;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.streaming.checkpointing.OffsetSeq;
import org.apache.spark.sql.execution.streaming.runtime.QueryExecutionThread;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * One batch of a streaming query, as its checkpoint records it. A replay after a crash reads that record again. A
 * checkpoint that was set back gives the same number to other rows, under a new record.
 *
 * @param app stands for the query, which keeps its id in its checkpoint
 */
public record MicroBatch(LedgerlineTable table, String app, long epoch, String fingerprint) {
    public static MicroBatch of(LedgerlineTable table, String queryId, long epoch) {
        StreamExecution query =
                SparkSession.active().sharedState().activeStreamingQueries().get(UUID.fromString(queryId));
        Option<OffsetSeq> recorded =
                query == null ? Option.empty() : query.offsetLog().get(epoch);
        if (recorded.isEmpty()) {
            throw LedgerlineException.badRequest("The query's checkpoint has no offsets for batch " + epoch
                    + ", so its rows could not be appended exactly once. Use a trigger with micro-batches.");
        }
        OffsetSeq batch = recorded.get();
        return new MicroBatch(table, appOf(queryId), epoch, fingerprintOf(batch));
    }

    private static String appOf(String queryId) {
        return "spark-" + queryId;
    }

    /**
     * If this is the thread of a stream into {@code table}, stops it before Spark gives new rows a number that the table has.
     * Once the checkpoint holds such a batch, only a fingerprint or its rows can tell it from a replay.
     *
     * @return false if it is not
     */
    public static boolean checkStartOfStream(LedgerlineTable table) {
        if (!(Thread.currentThread() instanceof QueryExecutionThread)) {
            return false;
        }
        for (StreamExecution query :
                SparkSession.active().sharedState().activeStreamingQueries().values()) {
            if (table.isItself(query.sink())) {
                Option<Object> cut = query.offsetLog().getLatestBatchId();
                long next = cut.isEmpty() ? 0 : (Long) cut.get() + 1;
                String app = appOf(query.id().toString());
                TableInfo newest = table.ref().client().describe();
                long last = newest.epochs().getOrDefault(app, -1L);
                if (last >= next) {
                    throw LedgerlineException.conflict(
                            ("The next batch of %s would be %d, and the table has its batch %d. Its checkpoint was set back, or another stream has a copy of it. Nothing was committed."
                                            + " Go on from the newest checkpoint, or restore the table to a version with an epoch below %2$d ('describe --json').")
                                    .formatted(app, next, last),
                            newest.version());
                }
                return true;
            }
        }
        return false;
    }

    /** The offsets of a source of files only count its batches, so the time at which this one was cut counts too. */
    private static String fingerprintOf(OffsetSeq batch) {
        StringJoiner text = new StringJoiner("\n");
        text.add(
                batch.metadata().isEmpty()
                        ? ""
                        : Long.toString(batch.metadata().get().batchTimestampMs()));
        CollectionConverters.asJava(batch.offsets())
                .forEach(offset -> text.add(offset.isEmpty() ? "" : offset.get().json()));
        return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).toString();
    }

    public CommitOptions options() {
        return CommitOptions.NONE.withEpoch(app, epoch).withFingerprint(fingerprint);
    }

    /** A release before 0.3 gave no fingerprints, so a replay of its last batch is known by its rows. */
    public CommitResult commit(Actions actions, CommitOptions options, List<Handle> written) {
        TableClient client = table.ref().client();
        try {
            return client.commitForResult(actions, options);
        } catch (Refusal refusal) {
            if (refusal.code() != ErrorCode.CONFLICT
                    || refusal.followsLostReply()
                    || !Objects.equals(client.describe().epochs().get(app), epoch)) {
                throw refusal;
            }
            CommitResult result =
                    client.commitForResult(actions, options.withFingerprint(CommitOptions.NO_FINGERPRINT));
            if (result.skipped()) {
                requireReplay(result, written);
            }
            return result;
        }
    }

    private void requireReplay(CommitResult skipped, List<Handle> written) {
        TableStore store = new TableStore(table.ref());
        Optional<CommittedBatch> committed = CommittedBatch.find(table, app, epoch, skipped.version());
        if (committed.isPresent() && committed.get().hasSameRowsAs(store.filesOf(written, table.definition()))) {
            return;
        }
        if (!skipped.followsLostReply()) {
            store.discard(written);
        }
        throw LedgerlineException.conflict(
                ("The table has a batch %d of %s from an earlier release, %s. Nothing was committed."
                                + " If the checkpoint was set back, restore the table to a version with an epoch below %1$d ('describe --json')."
                                + " If not, mark the batch as done: in the checkpoint, copy another batch's file in commits/ to commits/%1$d.")
                        .formatted(
                                epoch,
                                app,
                                committed.isPresent()
                                        ? "with other rows than this one"
                                        : "whose rows can no longer be compared with this one's"),
                skipped.version());
    }

    /**
     * For a batch without rows, which takes no version. If the table has its number already, the coordinator must still
     * judge it, or a query that was set back could pass the table's epoch unnoticed.
     */
    public void requireInOrder() {
        Long last = table.ref().client().describe().epochs().get(app);
        if (last != null && last >= epoch) {
            commit(Actions.of(List.of(), List.of()), options(), List.of());
        }
    }
}
