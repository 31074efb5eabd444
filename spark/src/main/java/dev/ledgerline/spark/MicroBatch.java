package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Actions;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.streaming.checkpointing.OffsetSeq;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * One batch of a streaming query, as its checkpoint records it. A replay after a crash reads that record again. A
 * checkpoint that was set back gives the same number to other rows, under a new record.
 *
 * @param app stands for the query, which keeps its id in its checkpoint
 */
record MicroBatch(String app, long epoch, String fingerprint) {
    static MicroBatch of(String queryId, long epoch) {
        StreamExecution query =
                SparkSession.active().sharedState().activeStreamingQueries().get(UUID.fromString(queryId));
        Option<OffsetSeq> recorded =
                query == null ? Option.empty() : query.offsetLog().get(epoch);
        if (recorded.isEmpty()) {
            throw LedgerlineException.badRequest("The query's checkpoint has no offsets for batch " + epoch
                    + ", so its rows could not be appended exactly once. Use a trigger with micro-batches.");
        }
        return new MicroBatch("spark-" + queryId, epoch, fingerprintOf(recorded.get()));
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

    CommitOptions options() {
        return CommitOptions.NONE.withEpoch(app, epoch).withFingerprint(fingerprint);
    }

    /**
     * For a batch without rows, which takes no version. If the table has its number already, the coordinator must still
     * judge it, or a query that was set back could pass the table's epoch unnoticed.
     */
    void requireInOrder(TableRef table) {
        Long last = table.client().describe().epochs().get(app);
        if (last != null && last >= epoch) {
            table.client().commit(Actions.of(List.of(), List.of()), options());
        }
    }
}
