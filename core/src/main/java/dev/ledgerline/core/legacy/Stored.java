package dev.ledgerline.core.legacy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The records of formats 1 and 2, which stored Java's names of components, entries and constants. <b>No name here may
 * change.</b> Format 1 lacks some components, which then read as null, zero or false.
 */
final class Stored {
    private Stored() {}

    record Slot(
            long number,
            long term,
            long versionBefore,
            long version,
            long timeMillis,
            int unconfirmed,
            List<Entry> entries) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    sealed interface Entry {}

    record Fence(long term, String address, boolean marked, boolean wide, int format) implements Entry {}

    record Resigned() implements Entry {}

    record Created(
            String id,
            TableDefinition definition,
            long timeMillis,
            @Nullable String key) implements Entry {}

    record Dropped(@Nullable String key) implements Entry {}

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
            implements Entry {}

    /** Also stands for refusals, which only the receipt's digest tells apart. */
    record EpochSkipped(Receipt receipt) implements Entry {}

    record MergeOpened(
            RunId id,
            long readVersion,
            int tasks,
            boolean forWorkers,
            @Nullable Long timeMillis) implements Entry {}

    record MergeAbandoned(RunId id) implements Entry {}

    record FilesRewritten(List<RunId> inputs, List<LiveRun> outputs, List<RunId> released) implements Entry {}

    record RecordsRewritten(Shelf shelf, List<RunId> inputs, List<DatedRun> outputs) implements Entry {}

    record KeysSaved(long firstVersion, @Nullable String firstKey, DatedRun run) implements Entry {}

    record Checkpointed(long version, long slot) implements Entry {}

    record Repaired(Layout layout, List<RunId> damaged) implements Entry {}

    record CleanupAnnounced(Cleanup cleanup) implements Entry {}

    record Claimed(List<RunId> consumed, List<Claim> claims, long oldestVersion) implements Entry {}

    record Root(
            long slot,
            long version,
            long timeMillis,
            @Nullable Fence sequencer,
            @Nullable Identity identity,
            Layout layout,
            List<MergeOpened> merges,
            Map<String, Long> epochs,
            Upkeep upkeep) {}

    record Identity(
            String id,
            long createdSlot,
            TableDefinition definition,
            boolean dropped,
            @Nullable List<Key> keys) {}

    /** For a refusal, {@code tableId} is "refused at " and a time. */
    record Key(String hash, String tableId) {}

    record Upkeep(
            long checkpointVersion,
            long checkpointSlot,
            Cleanup cleanup,
            long vacuumedVersion,
            long repairedSlot,
            List<RunId> damaged) {}

    record Cleanup(long horizonSlot, long floorSlot, long floorVersion, long thinnedVersion) {}

    record Layout(
            Snapshot files, List<DatedRun> removals, List<DatedRun> keys, List<Claim> claims, List<Receipt> receipts) {}

    record Snapshot(List<LiveRun> runs) {}

    record LiveRun(RunRef ref, DeadRows dead) {}

    record DeadRows(@Nullable Saved saved, RoaringBitmap recent) {}

    record Saved(RunId id, int count, @Nullable Integer checksum) {}

    record Rows(RunId run, RoaringBitmap rows) {}

    record DatedRun(RunRef ref, long count, long newestMillis, long newestVersion) {}

    /** A tombstone is a spent one whose run's id holds a mark and a week. */
    record Claim(RunRef ref, Status status) {}

    record Receipt(String key, long digest, long version, long timeMillis) {}

    record Epoch(String app, long number) {}

    record MergePlan(MergeRequest request, long readVersion, long files, List<KeyRange> tasks) {}

    record KeyRange(@Nullable String from, @Nullable String to) {}

    record Mark(String owner, long version) {}

    enum Shelf {
        REMOVALS,
        KEYS
    }

    enum Status {
        OWNED,
        SHARED,
        SPENT
    }
}
