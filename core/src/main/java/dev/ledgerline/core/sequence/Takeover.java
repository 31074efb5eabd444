package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.replay.VacuumWitnesses;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins and ends this process's terms as a table's sequencer, by writing to the log. Thread-safe. */
public final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
    private static final int WORTH_PRUNING = 32;

    /** Before a quiet table falls asleep, since a listing of all tables passes over what it leaves. */
    private static final Duration PRUNE_AFTER = Duration.ofSeconds(5);

    private final Storage storage;
    private final Log log;
    private final Head head;
    private final Leadership leadership;
    private final Liveness liveness;
    private final EndOfTerm endOfTerm;
    private final Platform platform;
    private final Lock turn;
    private final Lock inheriting;
    private volatile Predicate<Entry.Fence> hasFailed = term -> false;
    private volatile long abstainUntilNanos;
    private volatile @Nullable Long writingSinceNanos;

    // Only the thread that renews uses these.
    private Entry.@Nullable Fence ended;
    private long endedNanos;

    Takeover(Storage storage, Log log, Head head, Leadership leadership) {
        this.storage = storage;
        this.log = log;
        this.head = head;
        this.leadership = leadership;
        this.liveness = head.liveness();
        this.endOfTerm = new EndOfTerm(storage, log, head);
        this.platform = storage.platform();
        this.turn = platform.newLock();
        this.inheriting = platform.newLock();
        this.abstainUntilNanos = platform.nanoTime();
    }

    /** Has a takeover end the whole tenure of a sequencer whose process {@code hasFailed}, and not only its term. Only speed depends on it. */
    public void endTenuresOf(Predicate<Entry.Fence> hasFailed) {
        this.hasFailed = hasFailed;
    }

    /**
     * Tells the address of this process. If it finds an earlier one's term there when it first reads the log, it is the successor
     * that the others wait for, and must not wait for one itself.
     */
    public void succeedAt(Supplier<String> address) {
        head.fences()
                .expectNoHeirOf(term -> head.peek().slot() < 0
                        && !term.address().isEmpty()
                        && term.address().equals(address.get()));
    }

    /** Tries to become the sequencer, unless that has changed since {@code seen}. */
    public void attempt(TableState seen, String address) {
        unlessSettled(seen, () -> succeed(seen.sequencer(), address, head.look(), Runnable::run));
    }

    /** The same for a term's one chosen heir, who expects no rival, and so reads the log only once. */
    public void inherit(TableState seen, String address) {
        asHeir(seen, () -> succeed(seen.sequencer(), address, seen, platform::start));
    }

    /**
     * The same if the sequencer, which has a tenure, wants to go. It is {@code asked} to {@link #abdicate}, so that its term needs
     * no record and serves reads to the last. Nobody but this call knows the new term as its own, so that is led once.
     */
    public void accept(TableState seen, String address, Consumer<Entry.Fence> asked) {
        asHeir(seen, () -> {
            head.check().requireRunning();
            seen.features().requireWritable();
            head.check().together(liveness::lookAtOwnTenure, log.copyWatch()::look);
            Entry.Fence fence = fenceAfter(seen, liveness.newTenuredTerm(), address);
            asked.accept(fence);
            head.passEndOf(Objects.requireNonNull(seen.sequencer()));
            TableState known = log.terms().newest() > head.peek().termOrdinal() ? head.probe() : head.peek();
            if (fence.equals(known.sequencer())) {
                lead(new Sequencer(storage, log, head, leadership, fence, known), known, platform::start);
            } else {
                succeed(seen.sequencer(), address, known, platform::start);
            }
        });
    }

    private void asHeir(TableState seen, Runnable takeover) {
        LockWaits.await(inheriting, "taking the table over");
        try {
            unlessSettled(seen, takeover);
        } finally {
            inheriting.unlock();
        }
    }

    /** Makes an heir's fence the last write of this process's term, which knows where its log ends. */
    public void abdicate(Sequencer own, Entry.Fence next) {
        // A fence must not hide a loss.
        if (next.ordinal() == own.ordinal() + 1 && head.check().requireBase(LogCheck.lastOf(head.peek()))) {
            own.finishWith(end -> IoClass.LOG.run(() -> {
                if (head.fences().write(end, next)) {
                    head.passFence(end);
                }
            }));
        }
    }

    /** Begins an empty log with a term that writes no more, unless another process has begun it. */
    public void beginVacant() {
        head.fences().writeVacant(TableState.BLANK, 0);
    }

    /** Waits for an {@link #inherit} that is under way. */
    public void awaitInheritance() {
        LockWaits.await(inheriting, "taking the table over");
        inheriting.unlock();
    }

    /** Whether a takeover has waited this long for its first write. Reads nothing. */
    public boolean hasBeenStuckFor(Duration period) {
        Long sinceNanos = writingSinceNanos;
        return sinceNanos != null && platform.nanoTime() - sinceNanos >= period.toNanos();
    }

    private void unlessSettled(TableState seen, Runnable takeover) {
        yieldToSealIn(seen);
        if (leadership.isResigning()) {
            throw LedgerlineException.busy("This coordinator is shutting down. Nothing was written. Try another.");
        }
        if (platform.nanoTime() - abstainUntilNanos < 0) {
            throw LedgerlineException.busy(
                    "The other coordinators do not hear this one. Nothing was written. Try another.");
        }
        // Every write that was waiting comes here at once, and only the first need ask the store.
        if (!isSettled(seen)) {
            inTurn(() -> {
                if (!isSettled(seen)) {
                    takeover.run();
                }
            });
        }
    }

    /** Begins a new term if this one has long been ended, before a write has to, or if the store has been switched. One thread at a time. */
    public void renewIfDue() {
        TableState state = head.peek();
        Entry.Fence own = state.sequencer();
        if (own == null
                || !leadership.leads(state)
                || leadership.isResigning()
                || own.address().isEmpty()) {
            return;
        }
        if (!liveness.isGone(own)) {
            if (liveness.isOutdated(own)) {
                renew(own);
            }
        } else if (!own.equals(ended)) {
            ended = own;
            endedNanos = platform.nanoTime();
        } else if (platform.nanoTime() - endedNanos
                >= liveness.fencedWithin(own.asTerm()).toNanos()) {
            renew(own);
        }
    }

    private void renew(Entry.Fence own) {
        inTurn(() -> succeed(own, own.address(), head.look(), Runnable::run));
    }

    /** Records how far the log has reached, if this process leads and the log has moved. The first copy of a term states its fence. */
    public void recordMilestone() {
        if (addMilestone()) {
            head.check().pruneMilestones();
        }
    }

    private boolean addMilestone() {
        TableState state = head.peek();
        boolean isDue = leadership.leads(state) && !(state.hasTenure() && state.endsWithFence());
        if (isDue) {
            head.check().addMilestone(state);
        }
        return isDue;
    }

    /** The same for background work, which spares a busy log the requests. */
    public void tendMilestones() {
        Duration quiet = head.sinceLastMove();
        if (SecondRecord.after(head.peek(), log).wantsMilestone(quiet)) {
            addMilestone();
        }
        if (log.milestones().unpruned() >= WORTH_PRUNING || quiet.compareTo(PRUNE_AFTER) >= 0) {
            head.check().pruneMilestones();
        }
    }

    /** Logs that this process leads, unless the log is still being prepared, and may never be a table's. */
    public void announce() {
        if (log.binding().record() != null) {
            LOG.info(
                    "Sequencing {} from version {}",
                    storage.store().location(),
                    head.peek().version());
        }
    }

    /** Tells the other coordinators not to wait for this one, which never takes over again. */
    public void resign() {
        leadership.resign();
        endTerm();
    }

    /** Ends this process's term, and leaves the table to the others for {@code pause}. */
    public void standDown(Duration pause) {
        abstainUntilNanos = platform.nanoTime() + pause.toNanos();
        inTurn(this::endTerm);
    }

    /** It stores no record of the end, so a reader still sees that the last slot is in the log. */
    private void endTerm() {
        TableState state = head.peek();
        Sequencer sequencer = leadership.sequencer();
        if (sequencer != null && state.isSequencedBy(sequencer.term())) {
            sequencer.submit(new Proposal() {
                @Override
                public List<Entry> decide(TableState draft) {
                    return List.of(new Entry.Resigned());
                }

                /** Whoever finds it then has no commit to serve that this process has yet to confirm. */
                @Override
                public boolean opensSlot() {
                    return true;
                }
            });
            head.check().recordMilestone(head.peek());
        }
    }

    private void inTurn(Runnable work) {
        LockWaits.await(turn, "taking the table over");
        try {
            IoClass.LOG.run(work);
        } finally {
            turn.unlock();
        }
    }

    private boolean isSettled(TableState seen) {
        TableState known = head.peek();
        return known.slot() >= seen.slot()
                && (leadership.leads(known) || !Objects.equals(known.sequencer(), seen.sequencer()));
    }

    /** A seal counts only once it is sure to be in the log. */
    private void yieldToSealIn(TableState found) {
        if (endOfTerm.isSealed(found)) {
            yieldToSeal();
        }
    }

    private void yieldToSeal() {
        TableState newest = head.probe();
        log.binding().yieldToRename(newest.naming().departure());
        log.binding().yieldTo(newest.successor());
    }

    private void succeed(Entry.@Nullable Fence predecessor, String address, TableState seen, Executor lastStep) {
        head.check().requireRunning();
        yieldToSealIn(seen);
        seen.features().requireWritable();
        if (!Objects.equals(seen.sequencer(), predecessor)) {
            head.probe();
            return;
        }
        AtomicReference<@Nullable Term> marked = new AtomicReference<>();
        AtomicReference<@Nullable TableState> found = new AtomicReference<>();
        head.check()
                .together(
                        () -> {
                            marked.set(makeWay(seen, address));
                            found.set(endOfTerm.find(seen));
                        },
                        () -> new VacuumWitnesses(storage.store()).ensureOne(seen),
                        liveness::lookAtOwnTenure,
                        log.copyWatch()::look);
        TableState end = found.get();
        Entry.Fence fence = end == null
                ? null
                : fenceAfter(end, Objects.requireNonNullElseGet(marked.get(), liveness::newTenuredTerm), address);
        if (end == null || fence == null || !head.fences().write(end, fence)) {
            Optional.ofNullable(marked.get()).ifPresent(liveness::withdraw);
            yieldToSeal();
            return;
        }
        TableState fenced = head.passFence(end);
        if (fenced.slot() == 0) {
            log.copyWatch().look();
        }
        lead(new Sequencer(storage, log, head, leadership, fence, fenced), fenced, lastStep);
    }

    /** Ends the last term. In format 4 it returns the new one, whose marker comes first: a store that takes no write then costs the old term nothing. */
    private @Nullable Term makeWay(TableState seen, String address) {
        if (liveness.goesOnInTenure(seen)) {
            writeFirst(() -> end(seen, address, 0));
            return null;
        }
        AtomicLong marked = new AtomicLong();
        writeFirst(() -> marked.set(liveness.newMarker()));
        end(seen, address, marked.get());
        return new Term(marked.get(), null);
    }

    private void writeFirst(Runnable write) {
        writingSinceNanos = platform.nanoTime();
        try {
            write.run();
        } finally {
            writingSinceNanos = null;
        }
    }

    /**
     * Only writes must wait for the last step. Whoever found a loss before the fence could not end this term, and has only left a
     * notice. In format 4 it has ended the marker, but there the fence needs a milestone.
     */
    private void lead(Sequencer sequencer, TableState fenced, Executor lastStep) {
        leadership.begin(sequencer);
        announce();
        try {
            lastStep.execute(() -> {
                try {
                    IoClass.LOG.run(() -> {
                        if (fenced.hasTenure()) {
                            head.check().tryToHeedLosses();
                        } else {
                            head.check().addMilestone(fenced);
                        }
                    });
                } finally {
                    sequencer.open();
                }
            });
        } catch (RuntimeException | Error e) {
            leadership.end(sequencer.term());
            throw e;
        }
    }

    /** Ends the term of {@code seen}. One of a tenure that has resigned writes no more, and needs no record. */
    private void end(TableState seen, String address, long ownMarker) {
        Entry.Fence predecessor = seen.sequencer();
        Term last = seen.lastTerm();
        if (predecessor != null && predecessor.isStray()) {
            // The term that it ended still has its marker.
            liveness.endMarkedTermsBut(ownMarker);
        } else if (predecessor != null) {
            if (isOfFailedProcess(predecessor, address)) {
                liveness.endWithTenure(predecessor.asTerm());
            } else {
                liveness.end(predecessor.asTerm());
            }
            liveness.noteGone(predecessor);
            leadership.end(predecessor.term());
        } else if (last != null && last.tenure() == null) {
            liveness.end(last);
        }
    }

    /** An earlier process at this one's address is gone for sure. */
    private boolean isOfFailedProcess(Entry.Fence term, String address) {
        return !term.address().isEmpty()
                && !liveness.isOwn(term.asTerm())
                && (term.address().equals(address) || hasFailed.test(term));
    }

    private Entry.Fence fenceAfter(TableState last, Term term, String address) {
        boolean givesWord = storage.store().isRemote() && !address.isEmpty();
        return Entry.Fence.of(term, address, givesWord, last.slot() < 0 ? 0 : last.termOrdinal() + 1);
    }
}
