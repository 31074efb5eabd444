package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.write.commit.ClaimCopies;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Falls back past damaged objects, so that the work that met one can be tried again. Thread-safe. */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final int MAX_FALLBACKS = 32;
    /** What another thread prepared during the first fallback, such as a merge's check, can still hold the object. */
    private static final int FALLBACKS_PER_ENCOUNTER = 2;

    private static final Duration RETRY_LOST_AFTER = Duration.ofSeconds(30);
    private static final long CHECKED_AT_START_BYTES = 16 << 20;
    /** Checked too, for as long as {@link #CHECK_TIME} lasts. */
    private static final long CHECKED_IF_QUICK_BYTES = 256 << 20;

    private static final Duration CHECK_TIME = Duration.ofMillis(500);

    private final TableLog table;
    private final Lock rebuilding;
    private final AtomicBoolean checked = new AtomicBoolean();
    /** When each object was last found to have no way around it. Guarded by {@link #rebuilding}. */
    private final Map<RunId, Long> lostMillis = new HashMap<>();

    private final AtomicLong mends = new AtomicLong();
    /** The count of {@link #mends} at the latest of each object of a claim. Guarded by {@link #rebuilding}. */
    private final Map<String, Long> mended = new HashMap<>();

    /** Counted anew after each repair in the log, since someone else's can bring a damaged object back. */
    private record Encounter(RunId id, long repairedSlot) {}

    public Recovery(TableLog table) {
        this.table = table;
        this.rebuilding = table.storage().platform().newLock();
    }

    /**
     * Runs {@code work}, and again after each fallback, or if cleanup overtook it. It must fetch the table's state
     * itself.
     */
    public <T> T around(Supplier<T> work) {
        return around(table.head().peek(), work, work);
    }

    /** The same for work that first runs on {@code seen}, which cleanup may have overtaken already. */
    public <T> T around(TableState seen, Supplier<TableState> newest, Function<TableState, T> work) {
        return around(seen, () -> work.apply(seen), () -> work.apply(newest.get()));
    }

    private <T> T around(TableState seen, Supplier<T> first, Supplier<T> again) {
        Map<Encounter, Integer> met = new HashMap<>();
        for (boolean isFirst = true; ; isFirst = false) {
            TableState before =
                    table.versions().kept(isFirst ? seen : table.head().peek());
            long mendsBefore = mends.get();
            try {
                return (isFirst ? first : again).get();
            } catch (CorruptException e) {
                // What is missing may have been cleaned up this moment, which is no damage.
                TableState now = table.head().current();
                if (now.firstSlot() <= before.firstSlot()) {
                    table.versions().giveUpIfUnneeded(e, now);
                }
                if (table.versions().kept(now).firstSlot() != before.firstSlot()) {
                    continue;
                }
                RunId id = RunId.ofObject(e.objectName());
                if (id == null) {
                    throw e;
                } else if (met.merge(new Encounter(id, now.upkeep().repairedSlot()), 1, Integer::sum)
                                > FALLBACKS_PER_ENCOUNTER
                        || met.size() > MAX_FALLBACKS
                        || !avoid(id, e, mendsBefore)) {
                    met.keySet().forEach(encounter -> table.history().acquit(encounter.id()));
                    throw e;
                }
            }
        }
    }

    /** Returns false if the table cannot do without the object. */
    public boolean avoid(RunId id, CorruptException damage) {
        return avoid(id, damage, mends.get());
    }

    private boolean avoid(RunId id, CorruptException damage, long mendsBefore) {
        LockWaits.await(rebuilding, "finding a way around damage");
        try {
            if (mended.getOrDefault(damage.objectName(), 0L) > mendsBefore) {
                // One repair serves all the work that was under way.
                return true;
            }
            TableState state = table.head().current();
            if (new ClaimCopies(table.storage()).mend(damage, state)) {
                mended.put(damage.objectName(), mends.incrementAndGet());
                return true;
            } else if (state.layout().named().noneMatch(id::equals)) {
                table.history().suspect(id);
                return true;
            }
            Long lost = lostMillis.get(id);
            if (lost != null && table.nowMillis() - lost < RETRY_LOST_AFTER.toMillis()) {
                return false;
            }
            LOG.warn("{} Rebuilding {} without it.", damage.detail(), table.name());
            if (table.head().rebuild(Set.of(id))) {
                return true;
            }
            lostMillis.put(id, table.nowMillis());
            return false;
        } finally {
            rebuilding.unlock();
        }
    }

    /**
     * Reads the newest runs whole, and on a directory the manifests of all. A crash damages recent objects if any, and damage that is
     * found now costs no reader a broken plan. It also warms the cache.
     */
    public void checkOnce() {
        if (checked.get() || !checked.compareAndSet(false, true)) {
            return;
        }
        try {
            around(() -> {
                check(table.head().current().files());
                return true;
            });
        } catch (CorruptException e) {
            LOG.error("Some reads of {} will fail: {}", table.name(), e.detail());
        }
    }

    private void check(Snapshot files) {
        Storage storage = table.storage();
        List<LiveRun> runs = files.runs().stream()
                .filter(run -> !run.ref().isInline())
                .sorted(Comparator.comparingLong(run -> run.ref().bytes()))
                .toList();
        long[] bytesUpTo = runs.stream().mapToLong(run -> run.ref().bytes()).toArray();
        Arrays.parallelPrefix(bytesUpTo, Long::sum);
        // A crash cannot tear an object store's objects, and the first plan would wait most of a second for them.
        long mostBytes = storage.runs().isCached() ? CHECKED_AT_START_BYTES : CHECKED_IF_QUICK_BYTES;
        storage.resources().cores().forEachBlocking(runs.size(), i -> {
            MaskedRun run = storage.open(runs.get(i));
            run.dead().within(0, 1);
            if (bytesUpTo[i] <= CHECKED_AT_START_BYTES) {
                run.run().verifyChecksums(() -> {});
            } else if (!storage.runs().isCached()) {
                run.run().part(0);
            }
        });
        long deadlineNanos = storage.platform().nanoTime() + CHECK_TIME.toNanos();
        for (int i = 0; i < runs.size() && bytesUpTo[i] <= mostBytes; i++) {
            if (bytesUpTo[i] > CHECKED_AT_START_BYTES) {
                checkUntil(deadlineNanos, storage.open(runs.get(i)).run());
            }
        }
    }

    private void checkUntil(long deadlineNanos, Run run) {
        for (int part = 0;
                part < run.partCount() && table.storage().platform().nanoTime() - deadlineNanos < 0;
                part++) {
            run.verifyPartChecksums(part);
        }
    }
}
