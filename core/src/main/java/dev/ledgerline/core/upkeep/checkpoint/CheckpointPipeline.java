package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Relayout;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoints that are under way. Each is folded into stored runs, then adopted by the log, and then published as a
 * root. Folds run side by side. Each later stage takes, in order, all that have become ready while it was at work. So a
 * busy table's checkpoints keep up however slow the store is. One thread at a time.
 */
final class CheckpointPipeline {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointPipeline.class);
    private static final int MOST_UNDER_WAY = 48;
    private static final int FEWEST_FOLDS = 4;
    private static final int MOST_FOLDS = 16;
    private static final long BYTES_PER_FOLD = 4 << 20;
    private static final Duration POLL = Duration.ofMillis(2);

    private static final class Checkpoint {
        final Future<List<Relayout>> fold;

        /** At its version, with every finished fold up to its own applied. After its own, this is the root. */
        TableState state;

        Checkpoint(TableState state, Future<List<Relayout>> fold) {
            this.state = state;
            this.fold = fold;
        }
    }

    /** Works on one batch at a time. */
    private final class Stage {
        final List<Checkpoint> waiting = new ArrayList<>();
        private final Predicate<List<Checkpoint>> work;
        private List<Checkpoint> batch = List.of();
        private @Nullable Future<Boolean> running;

        Stage(Predicate<List<Checkpoint>> work) {
            this.work = work;
        }

        void startIfFree() {
            if (running == null && !waiting.isEmpty()) {
                List<Checkpoint> taken = List.copyOf(waiting);
                waiting.clear();
                batch = taken;
                running = cores.submitBlocking(() -> work.test(taken));
            }
        }

        boolean hasEnded() {
            return running != null && running.isDone();
        }

        /** Waits for the batch, and hands it to {@code next} if it went through. */
        boolean finish(List<Checkpoint> next) {
            Future<Boolean> outcome = running;
            List<Checkpoint> ended = batch;
            running = null;
            batch = List.of();
            boolean passed = outcome == null || Cores.await(outcome);
            next.addAll(passed ? ended : List.of());
            return passed;
        }

        int size() {
            return waiting.size() + batch.size();
        }
    }

    private final TableLog table;
    private final Storage storage;
    private final Cores cores;
    private final Previews previews;
    private final FailedRoot failedRoot;
    private final long mostFolds;
    private final Deque<Checkpoint> folding = new ArrayDeque<>();
    private final Stage adopting = new Stage(this::adopt);
    private final Stage publishing = new Stage(this::publish);

    /** The last one begun, from which the next is replayed. Null after a failure. */
    private @Nullable Checkpoint newest;

    private volatile long newestVersionUnderWay = -1;

    CheckpointPipeline(TableLog table, Previews previews) {
        this.previews = previews;
        this.table = table;
        this.storage = table.storage();
        this.failedRoot = new FailedRoot(table.roots(), storage.platform());
        this.cores = storage.resources().cores();
        long affordable = storage.resources().memory().shareBytes(MemoryBudget.Use.MAINTENANCE) / BYTES_PER_FOLD;
        this.mostFolds = Math.max(FEWEST_FOLDS, Math.min(MOST_FOLDS, affordable));
    }

    /** -1 if there is none. For any thread. */
    long newestVersionUnderWay() {
        return newestVersionUnderWay;
    }

    boolean isIdle() {
        return newestVersionUnderWay < 0;
    }

    /**
     * Returns once the oldest checkpoints that are due have been written. Later ones may still be under way then.
     *
     * @return false if one could not be replayed, or the log did not take its runs; the pipeline is then idle
     */
    boolean writeDue() {
        return drive(this::beginDue);
    }

    /** Like {@link #writeDue}, for one state of any version. The pipeline must be idle. */
    boolean write(TableState state) {
        return write(state, List.of());
    }

    /** The same, with {@code rewrites} of its stored runs, which enter the log together with its fold. */
    boolean write(TableState state, List<Relayout> rewrites) {
        return !state.upkeep().hasDiverged()
                && drive(() -> {
                    if (isIdle()) {
                        begin(state, rewrites);
                    }
                });
    }

    /** Ends those that are under way, and begins no other. */
    void drain() {
        drive(() -> {});
    }

    private boolean drive(Runnable feed) {
        if (isIdle()) {
            failedRoot.retry();
        }
        boolean written = false;
        try {
            feed.run();
            Checkpoint awaited = isIdle() ? null : newest;
            List<Checkpoint> published = new ArrayList<>();
            while (awaited != null && advance(published)) {
                written = published.contains(awaited);
                if (written) {
                    break;
                } else if (!adopting.hasEnded() && !publishing.hasEnded()) {
                    storage.platform().sleep(POLL);
                }
                feed.run();
            }
            return written;
        } finally {
            if (!written) {
                abandon();
            }
            if (size() == 0) {
                newestVersionUnderWay = -1;
            }
        }
    }

    private int size() {
        return folding.size() + adopting.size() + publishing.size();
    }

    private void beginDue() {
        TableState head = table.head().peek();
        while (head.exists() && folding.size() < mostFolds && size() < MOST_UNDER_WAY) {
            TableState next = nextDue(head);
            if (next == null || next.upkeep().hasDiverged()) {
                return;
            }
            begin(next, List.of());
        }
    }

    private @Nullable TableState nextDue(TableState head) {
        TableState before = newest == null ? null : newest.state;
        int interval = head.definition().checkpointInterval();
        long version = before == null || isIdle() ? head.nextCheckpoint() : before.version() + interval;
        if (version > head.version()) {
            return null;
        }
        try {
            TableState next = before == null ? null : table.history().replayOnFrom(before, head, version);
            // A replay from the store's roots would lack the folds that are done and have no root yet.
            return next != null || size() > folding.size()
                    ? next
                    : table.history().replayTo(head, version, Set.of());
        } catch (CorruptException e) {
            LOG.warn("{} Passing over a checkpoint of {}.", e.detail(), table.name());
            return null;
        }
    }

    private void begin(TableState state, List<Relayout> rewrites) {
        long bornSlot = table.head().peek().slot();
        TableState earlier = folding.isEmpty() ? null : folding.getLast().state;
        newest = new Checkpoint(state, cores.submitBlocking(() -> {
            List<Relayout> all = new ArrayList<>(rewrites);
            all.add(cores.inTurn(
                    Effort.awaited(),
                    () -> earlier == null
                            ? Relayout.foldingTail(storage, state, bornSlot)
                            : Relayout.foldingTailSince(storage, earlier, state, bornSlot)));
            return all;
        }));
        folding.add(newest);
        newestVersionUnderWay = state.version();
    }

    /** Moves on whatever is ready. Returns false if a checkpoint no longer fits the log. */
    private boolean advance(List<Checkpoint> published) {
        while (!folding.isEmpty() && folding.element().fold.isDone()) {
            List<Relayout> fold = Cores.await(folding.element().fold);
            // Its adoption will catch it up with later states, and it cannot come back from those.
            for (Checkpoint checkpoint : folding) {
                TableState folded = Relayout.applyAll(fold, checkpoint.state, storage);
                if (folded == null) {
                    return false;
                }
                checkpoint.state = folded;
            }
            adopting.waiting.add(folding.remove());
        }
        if (adopting.hasEnded() && !adopting.finish(publishing.waiting)) {
            return false;
        }
        adopting.startIfFree();
        if (publishing.hasEnded()) {
            publishing.finish(published);
        }
        publishing.startIfFree();
        return true;
    }

    private boolean adopt(List<Checkpoint> batch) {
        List<Relayout> folds = batch.stream()
                .flatMap(checkpoint -> Cores.await(checkpoint.fold).stream())
                .toList();
        return previews.showDuring(folds, () -> Adoption.submit(table, folds, state -> true));
    }

    private boolean publish(List<Checkpoint> batch) {
        cores.forEachBlocking(batch.size(), i -> failedRoot.write(batch.get(i).state));
        table.sequencer()
                .submit(Proposal.upkeep(batch.stream()
                        .<Entry>map(root -> new Entry.Checkpointed(root.state.version(), root.state.slot()))
                        .toList()));
        return true;
    }

    /** Gives up all that the log has not adopted. The others still get their roots, since their tails are gone. */
    void abandon() {
        newest = null;
        adopting.waiting.clear();
        List<Runnable> endings = Stream.concat(
                        folding.stream().<Runnable>map(checkpoint -> () -> Cores.await(checkpoint.fold)),
                        Stream.<Runnable>of(
                                () -> adopting.finish(publishing.waiting),
                                () -> publishing.finish(new ArrayList<>()),
                                publishing::startIfFree,
                                () -> publishing.finish(new ArrayList<>())))
                .toList();
        folding.clear();
        newestVersionUnderWay = -1;
        for (Runnable ending : endings) {
            try {
                ending.run();
            } catch (RuntimeException e) {
                LOG.debug("Giving up a checkpoint of {}: {}", table.name(), e.getMessage());
            }
        }
    }
}
