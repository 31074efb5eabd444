package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.KeyRows;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rewrite;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.snapshot.Swap;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * New stored runs, and the entries that put them in the place of others. The entries hold for the state that the work
 * began from, or was last caught up with. Not thread-safe.
 */
public final class Relayout {
    private static final Logger LOG = LoggerFactory.getLogger(Relayout.class);

    private final long bornSlot;
    private final @Nullable Rewrite files;
    private final List<Entry> records;

    private Relayout(long bornSlot, @Nullable Rewrite files, List<Entry> records) {
        this.bornSlot = bornSlot;
        this.files = files;
        this.records = records;
    }

    public static Relayout ofFiles(long bornSlot, Rewrite files) {
        return new Relayout(bornSlot, files, List.of());
    }

    /** For a merge of records that was done elsewhere. */
    public static Relayout ofRecords(long bornSlot, RecordKind shelf, List<DatedRun> inputs, RunRef merged) {
        return new Relayout(bornSlot, null, List.of(replacing(shelf, inputs, merged)));
    }

    public static Relayout mergingRecords(
            Storage storage, RecordKind shelf, List<DatedRun> inputs, long bornSlot, Cores.Priority priority) {
        return new Relayout(bornSlot, null, List.of(mergeRecords(storage, shelf, inputs, bornSlot, priority)));
    }

    /**
     * Drops those runs of keys, but for the receipts that {@linkplain LastingKeys last}.
     *
     * @param rebuild tries to make the table do without a damaged run
     */
    public static Relayout forgettingKeys(
            Storage storage, List<DatedRun> expired, long bornSlot, Predicate<RunId> rebuild) {
        List<DatedRun> kept = new ArrayList<>();
        for (DatedRun keys : expired) {
            try {
                Stream.ofNullable(LastingKeys.among(storage, keys, bornSlot)).forEach(kept::add);
            } catch (CorruptException damage) {
                if (!keys.id().equals(RunId.ofObject(damage.objectName())) || rebuild.test(keys.id())) {
                    throw damage;
                }
                // Every commit looks into this run, so it must not stay for the sake of a few rows.
                LOG.warn("Expired keys are dropped unread: {}", damage.detail());
                kept.add(LastingKeys.inPlaceOfLost(storage, keys, bornSlot));
            }
        }
        Entry dropped = new Entry.RecordsRewritten(RecordKind.KEYS, DatedRun.ids(expired), List.of());
        Entry added = new Entry.RecordsRewritten(RecordKind.KEYS, List.of(), kept);
        return new Relayout(bornSlot, null, kept.isEmpty() ? List.of(dropped) : List.of(added, dropped));
    }

    /** Stores what {@code state} holds only in the log's tail: inline adds, inline removal records and receipts. */
    public static Relayout foldingTail(Storage storage, TableState state, long bornSlot) {
        return foldingTail(storage, state.layout(), state, bornSlot);
    }

    /** Like the other, but leaves out the tail of {@code earlier}, whose fold must be applied first. */
    public static Relayout foldingTailSince(Storage storage, TableState earlier, TableState state, long bornSlot) {
        Set<RunId> before = earlier.layout().runs().map(RunRef::id).collect(Collectors.toSet());
        // A root of format 2 says less of a receipt than its slot does, so only these parts are compared.
        Function<Receipt, List<Object>> use =
                receipt -> List.of(receipt.key(), receipt.version(), receipt.timeMillis());
        Set<List<Object>> receiptsBefore =
                earlier.layout().receipts().stream().map(use).collect(Collectors.toSet());
        Layout layout = state.layout();
        Layout since = new Layout(
                new Snapshot(layout.files().inline().stream()
                        .filter(run -> !before.contains(run.id()))
                        .toList()),
                layout.removals().stream()
                        .filter(run -> !before.contains(run.id()))
                        .toList(),
                List.of(),
                List.of(),
                layout.receipts().stream()
                        .filter(receipt -> !receiptsBefore.contains(use.apply(receipt)))
                        .toList(),
                0,
                null);
        return foldingTail(storage, since, state, bornSlot);
    }

    private static Relayout foldingTail(Storage storage, Layout layout, TableState state, long bornSlot) {
        List<LiveRun> adds = layout.files().inline();
        List<DatedRun> removals =
                layout.removals().stream().filter(run -> run.ref().isInline()).toList();

        AtomicReference<@Nullable Rewrite> files = new AtomicReference<>();
        Queue<Entry> records = new ConcurrentLinkedQueue<>();
        List<Runnable> writes = new ArrayList<>();
        if (!adds.isEmpty()) {
            writes.add(() -> files.set(Rewrite.merging(storage, adds, bornSlot, Cores.Priority.BULK)));
        }
        long nowMillis = storage.resources().clock().nowMillis();
        for (List<DatedRun> bucket : CompactionPolicy.buckets(RecordKind.REMOVALS, removals, state, nowMillis)) {
            writes.add(() ->
                    records.add(mergeRecords(storage, RecordKind.REMOVALS, bucket, bornSlot, Cores.Priority.BULK)));
        }
        if (!layout.receipts().isEmpty()) {
            writes.add(() -> records.add(saveKeys(storage, layout.receipts(), bornSlot)));
        }
        storage.resources().cores().forEachBlocking(writes.size(), i -> writes.get(i)
                .run());
        return new Relayout(bornSlot, files.get(), List.copyOf(records));
    }

    /** The slot at which the work began, which the names of its objects carry. */
    public long bornSlot() {
        return bornSlot;
    }

    /** The stored runs of adds that it brings. */
    public Stream<RunRef> newRuns() {
        List<RunId> inputs = files == null
                ? List.of()
                : files.inputs().stream().map(LiveRun::id).toList();
        return Stream.ofNullable(files)
                .flatMap(rewrite -> rewrite.outputs().stream())
                .map(LiveRun::ref)
                .filter(run -> !inputs.contains(run.id()));
    }

    public List<Entry> entries() {
        if (files == null) {
            return records;
        }
        Set<RunId> kept = files.outputs().stream().flatMap(LiveRun::named).collect(Collectors.toSet());
        List<RunId> released = files.inputs().stream()
                .filter(run -> !run.ref().isInline())
                .flatMap(LiveRun::named)
                .filter(id -> !kept.contains(id))
                .toList();
        List<Entry> entries = new ArrayList<>(records);
        entries.add(new Entry.FilesRewritten(
                files.inputs().stream().map(LiveRun::id).toList(), files.outputs(), released));
        return entries;
    }

    public TableState applyTo(TableState state, Storage storage) {
        Transitions transitions = Transitions.trusting(storage);
        for (Entry entry : entries()) {
            state = transitions.apply(state, entry);
        }
        return state;
    }

    /** Catches each up with {@code state} and applies it, in order. Returns null if one no longer fits. */
    public static @Nullable TableState applyAll(List<Relayout> relayouts, TableState state, Storage storage) {
        for (Relayout relayout : relayouts) {
            if (!relayout.catchUp(state)) {
                return null;
            }
            state = relayout.applyTo(state, storage);
        }
        return state;
    }

    /** How many rows {@link #catchUp} would have to carry over. */
    public long rowsBehind(TableState now) {
        return files == null ? 0 : files.rowsBehind(now.files());
    }

    /** Makes the entries hold for a later state. Returns false if something else has replaced an input. */
    private boolean catchUp(TableState now) {
        return records.stream().allMatch(entry -> fits(entry, now.layout()))
                && (files == null || files.catchUp(now.files()));
    }

    private static boolean fits(Entry entry, Layout layout) {
        if (entry instanceof Entry.RecordsRewritten rewritten) {
            List<RunId> inputs = rewritten.inputs();
            return Swap.countHeld(layout.shelf(rewritten.shelf()), DatedRun::id, inputs) == inputs.size();
        }
        return ((Entry.KeysSaved) entry).fits(layout.receipts());
    }

    private static Entry mergeRecords(
            Storage storage, RecordKind shelf, List<DatedRun> inputs, long bornSlot, Cores.Priority priority) {
        return replacing(shelf, inputs, shelf.merge(inputs, storage, storage, bornSlot, priority));
    }

    private static Entry replacing(RecordKind shelf, List<DatedRun> inputs, RunRef merged) {
        return new Entry.RecordsRewritten(shelf, DatedRun.ids(inputs), List.of(DatedRun.of(merged, inputs)));
    }

    private static Entry saveKeys(Storage storage, List<Receipt> receipts, long bornSlot) {
        RowBatch rows = new RowBatch();
        // A repair can bring back the receipt of a key that had expired and was then used again.
        Map<String, Receipt> newestByKey = new TreeMap<>();
        receipts.forEach(receipt -> newestByKey.put(receipt.key(), receipt));
        newestByKey.values().forEach(receipt -> KeyRows.add(receipt, rows));
        try (RunWriter writer = storage.runs().writer(bornSlot, 0, MemoryBudget.Use.MAINTENANCE)) {
            writer.append(rows);
            RunRef ref = Objects.requireNonNull(writer.finish());
            storage.runs().open(ref).verifyChecksums(() -> {});
            Receipt first = receipts.get(0);
            long newestMillis =
                    receipts.stream().mapToLong(Receipt::timeMillis).max().orElseThrow();
            Receipt last = receipts.get(receipts.size() - 1);
            return new Entry.KeysSaved(
                    first.version(),
                    first.key(),
                    new DatedRun(ref, receipts.size(), newestMillis, last.version(), last.slot()));
        }
    }
}
