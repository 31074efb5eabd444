package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.action.ActionDigest;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Kind;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.DeadRows;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Checks a table's stored objects, and its checkpoints against its log. */
final class Verifier {
    /** Each step decodes whole blocks, so steps are as long as a few MiB allow. */
    private static final int VALUES_AT_ONCE = 1 << 17;

    private static final int FEWEST_VALUES_PER_ROW = 32;

    /** A step's values, and the blocks that they are decoded from. */
    private static final long READER_BYTES = 20L * VALUES_AT_ONCE;

    private static final int TEXT_BYTES_AT_ONCE = 1 << 20;

    private static final int MAX_PROBLEMS = 100;
    private static final int ATTEMPTS = 6;

    private final TableLog table;
    private final Storage storage;
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicLong objects = new AtomicLong();

    private Verifier(TableLog table) {
        this.table = table;
        this.storage = table.storage();
    }

    /**
     * Replays from the oldest root. What cleanup deletes meanwhile is no damage, so if that overtakes the replay, it is
     * done again from nearer the end of the log.
     */
    static VerifyReport verify(TableLog table) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            TableState head = table.current();
            long floor = head.upkeep().cleanup().floorSlot();
            long startSlot = head.slot() - ((head.slot() - floor) >> attempt);
            VerifyReport report = new Verifier(table).run(head, startSlot);
            if (report.problems().isEmpty()
                    || table.current().upkeep().cleanup().floorSlot() == floor) {
                return report;
            }
        }
        throw LedgerlineException.busy(
                "Cleanup kept overtaking the check of " + table.name() + ". Lengthen its retention.");
    }

    private VerifyReport run(TableState head, long startSlot) {
        table.roots()
                .newestFirst()
                .takeWhile(root -> root.slot() >= head.firstSlot())
                .limit(3)
                .forEach(root -> check(() -> {
                    table.roots().readStored(root);
                    objects.incrementAndGet();
                }));
        checkObjects(head.layout());
        check(() -> compareWithReplay(head, startSlot));
        return new VerifyReport(
                head.version(),
                head.files().liveFiles(),
                objects.get(),
                problems.stream().distinct().limit(MAX_PROBLEMS).toList());
    }

    private void checkObjects(Layout layout) {
        List<RunRef> runs = layout.runs().filter(run -> !run.isInline()).toList();
        readInParallel(
                runs,
                ref -> check(() -> {
                    Run run = storage.runs().open(ref);
                    run.verify();
                    objects.addAndGet(run.partCount());
                }));
        for (LiveRun run : layout.files().runs()) {
            DeadRows.Saved saved = run.dead().saved();
            if (saved != null) {
                check(() -> saved.read(storage));
                objects.incrementAndGet();
            }
        }
    }

    /**
     * Replays in legs, so that memory is bounded and nothing has to be written. Where a leg ends, it is compared with
     * the state that a read would get, and that state begins the next leg.
     */
    private void compareWithReplay(TableState head, long startSlot) {
        History history = table.history();
        Set<RunId> avoided = new HashSet<>();
        TableState start = history.rootAtOrBefore(head, startSlot);
        while (true) {
            try {
                TableState replayed = history.legByPath(start, head);
                boolean isLast = replayed.version() >= head.version();
                TableState served = isLast ? head : history.replayTo(head, replayed.version(), avoided);
                compare(served.files(), replayed.files(), served.version());
                if (isLast) {
                    return;
                }
                start = served;
            } catch (CorruptException e) {
                // Damage that reads of older versions find a way around is no problem.
                RunId id = RunId.ofObject(e.objectName());
                if (id == null || !avoided.add(id)) {
                    throw e;
                }
                start = history.replayTo(head, start.version(), avoided);
            }
        }
    }

    private void compare(Snapshot served, Snapshot replayed, long version) {
        if (!digest(served, replayed).equals(digest(replayed, served))) {
            problems.add("The checkpoint gives " + served.liveFiles() + " files at version " + version
                    + ", and a replay of the log " + replayed.liveFiles() + " that are not all the same.");
        }
    }

    /**
     * A sum over the adds, statistics included, leaving out the runs that {@code other} has with the same dead rows.
     */
    private ActionsDigest digest(Snapshot files, Snapshot other) {
        List<LiveRun> runs =
                files.runs().stream().filter(run -> !isIn(other, run)).toList();
        List<PartOfRun> parts = runs.stream()
                .flatMap(run -> IntStream.range(0, run.ref().parts()).mapToObj(part -> new PartOfRun(run, part)))
                .toList();
        LongAdder sum = new LongAdder();
        readInParallel(parts, part -> sum.add(digest(storage.open(part.run()), part.number())));
        long count =
                runs.stream().mapToLong(run -> storage.open(run).liveRows()).sum();
        return new ActionsDigest(count, sum.sum());
    }

    /** Uses as many cores as there is memory for, within half of the share, so that compaction can go on beside it. */
    private <T> void readInParallel(List<T> items, Consumer<T> reader) {
        if (items.isEmpty()) {
            return;
        }
        Cores cores = storage.resources().cores();
        MemoryBudget budget = storage.resources().memory();
        long mostBytes = budget.shareBytes(Use.MAINTENANCE) / 2;
        long readerBytes = Math.min(READER_BYTES, mostBytes);
        try (Reservation memory = budget.reserve(Use.MAINTENANCE, "verifying a table", readerBytes)) {
            int readers = (int) Math.min(Math.min(cores.count(), items.size()), mostBytes / readerBytes);
            while (!memory.tryResize(readers * readerBytes)) {
                readers--;
            }
            Queue<T> unread = new ConcurrentLinkedQueue<>(items);
            // Readers run for long, so they stay off the pool that serves plans.
            cores.forEachBlocking(readers, unused -> {
                for (T item = unread.poll(); item != null; item = unread.poll()) {
                    reader.accept(item);
                }
            });
        }
    }

    private long digest(MaskedRun masked, int part) {
        Run run = masked.run();
        int streams = Math.max(FEWEST_VALUES_PER_ROW, run.streams().size());
        long texts = run.streams().stream()
                .filter(stream -> stream.kind() == Kind.BYTES)
                .count();
        // The first step allows for the longest bounds, and each later one for those that it has met.
        long textBytesPerRow = texts * RowSizes.LONGEST_BOUND_BYTES;
        long end = (long) run.partFirstRow(part) + run.partRows(part);
        BlockReader reader = new BlockReader();
        RowBatch batch = new RowBatch();
        long sum = 0;
        for (long from = run.partFirstRow(part); from < end; ) {
            long step =
                    Math.max(1, Math.min(VALUES_AT_ONCE / streams, TEXT_BYTES_AT_ONCE / Math.max(1, textBytesPerRow)));
            RoaringBitmap live = RoaringBitmap.bitmapOfRange(from, Math.min(from + step, end));
            masked.dead().removeFrom(live);
            batch.clear();
            reader.readRows(run, live.toArray(), 0, live.getCardinality(), batch);
            sum += ActionDigest.ofAdds(batch);
            textBytesPerRow = batch.rows() == 0 ? textBytesPerRow : batch.textBytes() / batch.rows();
            from += step;
            storage.resources().cores().yieldToUrgent();
        }
        return sum;
    }

    private boolean isIn(Snapshot other, LiveRun run) {
        LiveRun twin = other.find(run.id());
        return twin != null && twin.dead().all(storage).equals(run.dead().all(storage));
    }

    private void check(Runnable step) {
        try {
            step.run();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT && e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            problems.add(e.detail());
        }
    }

    private record PartOfRun(LiveRun run, int number) {}

    private record ActionsDigest(long count, long sum) {}
}
