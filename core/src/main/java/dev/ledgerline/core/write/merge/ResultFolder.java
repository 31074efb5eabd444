package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds groups of a merge's results for this coordinator to fold before they land. That costs more than all the rest of a
 * merge, so a quick and lone one lands without it. Only speed depends on it. One thread at a time.
 */
public final class ResultFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ResultFolder.class);

    /** A merge that has been open for so long is waiting for its workers, and not for the coordinators. */
    private static final Duration SLOW_MERGE = Duration.ofSeconds(30);

    /** Each look takes one group, so that those which become whole together go to different coordinators. */
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    private static final Duration LOOK_AT_SLOW_MERGE_EVERY = Duration.ofSeconds(2);

    /** A fold waits for the store for most of its time. */
    private static final int GROUPS_AT_ONCE = 3;

    /** Among so many, the others get through the folds about as soon without the sequencer. */
    private static final int MEMBERS_THAT_SPARE_SEQUENCER = 4;

    /** What this process knows of an open merge. */
    private static final class Seen {
        /** The groups that this process or another has claimed. */
        final Set<Integer> taken = new HashSet<>();

        final long sinceNanos;

        /** It stays so, since some of its results count on their folds. */
        boolean isCrowded;

        Seen(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final TableLog table;
    private final Storage storage;
    private final String self;
    private final FinishedTasks finished;
    private final GroupFolder folder;
    private final Map<RunId, Seen> seen = new HashMap<>();
    private final Semaphore places = new Semaphore(GROUPS_AT_ONCE);

    private long nextLookNanos;

    public ResultFolder(TableLog table, Planner planner, String self, FinishedTasks finished) {
        this.table = table;
        this.storage = table.storage();
        this.self = self;
        this.finished = finished;
        this.folder = new GroupFolder(table, planner);
        this.nextLookNanos = storage.platform().nanoTime();
    }

    /** Begins to fold a group that is whole and that nobody else has claimed, and returns whether there was one. */
    public boolean runDue() {
        TableState state = table.head().peek();
        long nowNanos = storage.platform().nanoTime();
        seen.keySet().removeIf(id -> state.merge(id).isEmpty());
        boolean isCrowded = !state.merges().isEmpty() && Folds.areNeeded(state);
        for (Entry.MergeOpened merge : state.merges()) {
            seen.computeIfAbsent(merge.id(), id -> new Seen(nowNanos)).isCrowded |= isCrowded;
        }
        if (seen.isEmpty() || nowNanos - nextLookNanos < 0 || places.availablePermits() == 0 || isSpared(state)) {
            return false;
        }
        boolean isAwaited = seen.values().stream().anyMatch(own -> own.isCrowded);
        nextLookNanos = nowNanos + (isAwaited ? LOOK_EVERY : LOOK_AT_SLOW_MERGE_EVERY).toNanos();
        for (Entry.MergeOpened merge : state.merges()) {
            Seen own = Objects.requireNonNull(seen.get(merge.id()));
            if ((own.isCrowded || nowNanos - own.sinceNanos > SLOW_MERGE.toNanos()) && takeOneOf(merge, own.taken)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSpared(TableState state) {
        return table.head().leads(state) && storage.members().size() >= MEMBERS_THAT_SPARE_SEQUENCER;
    }

    private boolean takeOneOf(Entry.MergeOpened merge, Set<Integer> taken) {
        Folds folds = new Folds(storage, merge);
        if (taken.size() == folds.groups()) {
            return false;
        }
        Set<Integer> done = finished.of(merge, LOOK_EVERY);
        List<Integer> whole = IntStream.range(0, folds.groups())
                .filter(group -> !taken.contains(group) && done.containsAll(folds.tasksOf(group)))
                .boxed()
                .toList();
        if (whole.size() > 1) {
            taken.addAll(folds.list().claimed());
        }
        for (int group : whole) {
            if (!taken.contains(group)) {
                boolean isOwn = folds.claim(group, self);
                taken.add(group);
                if (isOwn) {
                    begin(merge, group);
                    return true;
                }
            }
        }
        return false;
    }

    private void begin(Entry.MergeOpened merge, int group) {
        places.acquireUninterruptibly();
        var unused = storage.resources().cores().submitBlocking(Executors.callable(() -> {
            try {
                folder.fold(merge, group);
            } catch (RuntimeException e) {
                LOG.warn("Some results of merge {} were not folded: {}", merge.id(), e.getMessage());
            } finally {
                places.release();
            }
        }));
    }
}
