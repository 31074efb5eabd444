package dev.ledgerline.core.log;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Rows;
import dev.ledgerline.core.sort.Change;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thing that happened to a table. Only {@link Created} and {@link Commit} have a version. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Entry {
    /**
     * A coordinator is becoming the sequencer. Its slot is never deleted, so that its predecessor always runs into it.
     *
     * @param marked whether the term has a marker, by which reads can take the sequencer's word for the end of the log
     * @param wide whether this term or an earlier one may have several slots in flight, so that a takeover fences as many
     * @param format the newest format that its process reads, or 0 if that is format 1
     */
    record Fence(long term, String address, boolean marked, boolean wide, int format) implements Entry {
        /** A fence of this process. */
        public Fence(long term, String address, boolean marked, boolean wide) {
            this(term, address, marked, wide, Envelope.FORMAT_VERSION);
        }

        static Fence stray(long term) {
            return new Fence(term, "", false, true, -1);
        }

        /** Whether it stands for a slot of another log, whose writer took nothing over and deleted no marker. */
        public boolean isStray() {
            return format < 0;
        }
    }

    /** The sequencer stopped, and the next one need not wait for it. */
    record Resigned() implements Entry {}

    /**
     * Version 0. A table that is dropped and created again goes on in the same log.
     *
     * @param key the hash of its idempotency key; absent in format 1
     */
    record Created(
            String id,
            TableDefinition definition,
            long timeMillis,
            @Nullable String key) implements Entry {}

    /** The table's end, with a key like that of {@link Created}. */
    record Dropped(@Nullable String key) implements Entry {}

    /**
     * A version.
     *
     * @param change what the version means: a replay of these alone gives the live files
     * @param killed where the sequencer found the rows that the change ends; saves others the look-up
     * @param key the hash of its idempotency key
     * @param guarded whether it was based on a read, as merges and restores are
     * @param definition the table's new definition, if it changes
     * @param merge the merge that it ends
     * @param restoredEpochs the last epoch of every streaming writer from now on, if a restore changes them
     */
    record Commit(
            long version,
            long timeMillis,
            String operation,
            @Nullable String author,
            Change change,
            List<Rows> killed,
            String key,
            boolean guarded,
            @Nullable TableDefinition definition,
            @Nullable RunId merge,
            @Nullable Epoch epoch,
            @Nullable Map<String, Long> restoredEpochs)
            implements Entry {
        public CommitInfo info() {
            return new CommitInfo(
                    version,
                    Instant.ofEpochMilli(timeMillis),
                    operation,
                    author,
                    change.addCount(),
                    change.removeCount(),
                    change.dataChange());
        }
    }

    /** How far a streaming writer has got. */
    record Epoch(String app, long number) {}

    /**
     * A commit was left out, for its epoch or because it was refused. Its receipt is kept, or a late copy of it could
     * land once a restore has ended the reason.
     */
    record EpochSkipped(Receipt receipt) implements Entry {}

    /**
     * A merge that may still commit.
     *
     * @param timeMillis from which its key is kept; absent in format 1, which kept none
     */
    record MergeOpened(
            RunId id,
            long readVersion,
            int tasks,
            boolean forWorkers,
            @Nullable Long timeMillis) implements Entry {
        /** The hash of the opening's idempotency key, from which the id was made. */
        public static String keyOf(RunId id) {
            return HexFormat.of().toHexDigits(id.high()) + HexFormat.of().toHexDigits(id.low());
        }
    }

    record MergeAbandoned(RunId id) implements Entry {}

    /**
     * Runs of adds were replaced by others with the same live files.
     *
     * @param outputs with their dead rows as of this entry
     * @param released the runs and bitmaps that no later version needs
     */
    record FilesRewritten(List<RunId> inputs, List<LiveRun> outputs, List<RunId> released) implements Entry {}

    /** Runs of records were merged or dropped. */
    record RecordsRewritten(RecordKind shelf, List<RunId> inputs, List<DatedRun> outputs) implements Entry {}

    /**
     * The oldest unsaved receipts are now in {@code run}, as many as it counts.
     *
     * @param firstKey with {@code firstVersion}, names the first of them; absent in format 1, where the version does
     */
    record KeysSaved(long firstVersion, @Nullable String firstKey, DatedRun run) implements Entry {
        public boolean fits(List<Receipt> unsaved) {
            return unsaved.size() >= run.count()
                    && unsaved.get(0).version() == firstVersion
                    && (firstKey == null || firstKey.equals(unsaved.get(0).key()));
        }
    }

    /** The root of this version and slot is durable. */
    record Checkpointed(long version, long slot) implements Entry {}

    /** The sequencer rebuilt the table without the {@code damaged} objects, and everyone takes its layout. */
    record Repaired(Layout layout, List<RunId> damaged) implements Entry {}

    /** Cleanup is about to delete what {@code cleanup} gives up. */
    record CleanupAnnounced(Cleanup cleanup) implements Entry {}

    /**
     * A vacuum began or finished deleting files.
     *
     * @param consumed the runs of expired removal records that a new claim replaces
     * @param claims all claims from now on
     * @param oldestVersion the first version that lists none of the claimed files
     */
    record Claimed(List<RunId> consumed, List<Claim> claims, long oldestVersion) implements Entry {}
}
