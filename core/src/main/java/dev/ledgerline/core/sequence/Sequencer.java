package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.Proving;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.proof.TermProof.Purpose;
import dev.ledgerline.core.proof.WitnessProof;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.tenure.Panel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts proposals in order and writes them to the log, for one term. Thread-safe.
 *
 * <p>Drafting, writing and acknowledging are separate stages. One thread at a time drafts a slot from all that is
 * waiting, and then sends it while another drafts the next. The {@link Pipeline} does the rest.
 */
public final class Sequencer {
    /** For how long after sending a slot a sequencer may still tell readers that the log ends before it. */
    static final Duration WORD_LASTS = Duration.ofSeconds(1);

    private static final int PREPARATIONS = 6;

    private static final int PREPARATIONS_IF_LARGE = 16;

    private static final int WORTH_A_SLOT = 48;

    /** Enough to fill the next few slots. */
    private static final int MOST_PREPARED = 512;

    private static final Duration DRAIN_POLL = Duration.ofMillis(2);

    private static final Duration ROOM_POLL = Duration.ofMillis(10);

    private final Log log;
    private final Head head;
    private final WriteCheck check;
    private final Leadership leadership;
    private final Entry.Fence fence;
    private final Transitions transitions;
    private final Platform platform;
    private final Cores cores;
    private final LayoutHold layout;
    private final @Nullable WitnessProof witnesses;
    private final RecentSlots recent = new RecentSlots();
    private final AtomicInteger beginningSeveral = new AtomicInteger();

    // Guarded by this, which is never held across a call to the store or to a proposal.
    private final Deque<Ticket> queue = new ArrayDeque<>();
    private final Pipeline pipeline;
    private boolean drafting = true;
    private boolean ended;
    private boolean isDraining;
    private boolean hasSentItsEnd;
    private Forgetting forgetting = Forgetting.NONE;

    /** @param start the state that the takeover ended with */
    Sequencer(Storage storage, Log log, Head head, Leadership leadership, Entry.Fence fence, TableState start) {
        this.log = log;
        this.head = head;
        this.check = new WriteCheck(storage, log, head, fence, LogCheck.lastOf(start));
        this.leadership = leadership;
        this.fence = fence;
        this.transitions = Transitions.trusting(storage);
        this.platform = storage.platform();
        this.cores = storage.resources().cores();
        this.layout = new LayoutHold(platform);
        Panel panel = head.liveness().panelOf(fence);
        this.witnesses = panel == null
                ? null
                : new WitnessProof(panel, head.proof(), storage.resources().io(), platform);
        this.pipeline = new Pipeline(head, log.milestones(), platform, recent, start, this::end);
    }

    /** Drafts and encodes a slot behind {@code state}, only so that the JVM compiles that code. Returns whether it had entries. */
    public static boolean rehearse(Storage storage, TableState state, Proposal proposal) {
        Draft draft = new Draft(Transitions.trusting(storage), state, 0);
        draft.decide(new Ticket(proposal, true, 0));
        if (!draft.isEmpty()) {
            Envelope.SLOT.seal(draft.toSlot(0, state.slot()));
        }
        return !draft.isEmpty();
    }

    /** Until this is called, proposals only wait. */
    void open() {
        synchronized (this) {
            drafting = false;
        }
        goOn();
    }

    public long term() {
        return fence.term();
    }

    /**
     * Returns once the proposal's entries are durable.
     *
     * @throws LedgerlineException the proposal's refusal, {@link NotSequencerException}, {@code busy} or
     *     {@code outcome_unknown}
     */
    public void submit(Proposal proposal) {
        begin(proposal).finish();
    }

    /** Like {@link #submit}, but leaves the wait to the caller. */
    public Pending<Proposal> begin(Proposal proposal) {
        return begin(proposal, 1);
    }

    private Pending<Proposal> begin(Proposal proposal, int attempt) {
        proposal.prepare(head.peek());
        Ticket ticket = enqueue(proposal, attempt < PREPARATIONS);
        return Pending.after(
                ticket.smooth, () -> await(ticket) ? Pending.done(proposal) : begin(proposal, attempt + 1));
    }

    /** Runs {@code work}, which begins several proposals. None of them then makes it wait by writing a slot. */
    public void beginSeveral(Runnable work) {
        beginningSeveral.incrementAndGet();
        try {
            work.run();
        } finally {
            beginningSeveral.decrementAndGet();
        }
    }

    /** For a client's write before it is prepared, so that those come only as fast as the drafts take them. */
    public void awaitRoom() {
        for (long sinceNanos = platform.nanoTime(); isCrowded(); ) {
            if (platform.nanoTime() - sinceNanos > LockWaits.PATIENCE.toNanos()) {
                throw tooSlow();
            }
            Trace.run(Phase.TURN, () -> platform.sleep(ROOM_POLL));
        }
    }

    private synchronized boolean isCrowded() {
        return queue.size() >= MOST_PREPARED;
    }

    private static LedgerlineException tooSlow() {
        return LedgerlineException.busy("The store is too slow to take more writes. Nothing was written. Try again.");
    }

    /**
     * Like {@link #submit}, for a proposal that would hold all others up if it were decided unprepared, so that it never
     * is. After its first preparation it {@linkplain LayoutHold holds the layout} until it is in.
     */
    public void submitLarge(Proposal proposal) {
        proposal.prepare(head.peek());
        layout.during(() -> {
            // A try may empty the pipeline, so none is made that is bound to fail.
            for (int attempt = 2; !(proposal.isPreparedFor(head.peek()) && await(enqueue(proposal, true))); attempt++) {
                if (attempt > PREPARATIONS_IF_LARGE) {
                    throw LedgerlineException.busy(
                            "Other writes kept overtaking this large commit. Nothing was written. Try again.");
                }
                proposal.prepare(head.peek());
            }
        });
    }

    /** For a compaction, before it is submitted. Waits for the large commits that are catching up now. */
    public void awaitLargeCommits() {
        layout.pass();
    }

    /**
     * For a proposal that has not found its key, which may only just have been forgotten. Sends it back, to have its age
     * checked again, if keys were forgotten after {@code checkedSlot}. That must be a slot of this term, or null.
     */
    public synchronized void requireKeysKeptSince(@Nullable Long checkedSlot) {
        if (checkedSlot != null && forgetting.slot() > checkedSlot) {
            throw new NotSequencerException();
        }
    }

    /** In this term, with the slots in flight. */
    public synchronized Forgetting forgetting() {
        return forgetting;
    }

    /**
     * Lets the slots in flight be confirmed while proposals wait, runs {@code lastStep} on the final state, and ends the term.
     * Reads get its word until then. If those slots take too long, the term goes on instead.
     */
    void finishWith(Consumer<TableState> lastStep) {
        synchronized (this) {
            if (isDraining) {
                return;
            }
            isDraining = true;
        }
        try {
            long deadlineNanos = platform.nanoTime() + WORD_LASTS.toNanos();
            while (!isDrained()) {
                if (platform.nanoTime() - deadlineNanos > 0) {
                    return;
                }
                platform.sleep(DRAIN_POLL);
            }
            TableState last = head.peek();
            try {
                if (!hasEnded() && hasSentNothingAfter(last)) {
                    lastStep.accept(last);
                }
            } finally {
                end();
            }
        } finally {
            synchronized (this) {
                isDraining = false;
            }
            goOn();
        }
    }

    private synchronized boolean isDrained() {
        return !drafting && pipeline.isEmpty();
    }

    private synchronized boolean hasEnded() {
        return ended;
    }

    long ordinal() {
        return fence.ordinal();
    }

    RecentSlots recent() {
        return recent;
    }

    synchronized List<SlotId> storedInFlight() {
        return pipeline.stored();
    }

    synchronized boolean hasSentNothingAfter(TableState state) {
        return state.isSequencedBy(term()) && state.slot() >= pipeline.lastSent();
    }

    synchronized boolean hasSent(long slot) {
        return slot <= pipeline.lastSent();
    }

    synchronized long lastConfirmed() {
        return pipeline.confirmed().number();
    }

    synchronized LogEnd logEnd() {
        long served = head.lastSlot();
        long overdue = pipeline.lastOverdue();
        return overdue > lastConfirmed() ? new LogEnd(lastConfirmed(), Math.max(served, overdue)) : LogEnd.at(served);
    }

    /** For a read of this term that has arrived, here or at a follower. */
    Proving beginProof(Claim claim, boolean takesWitnesses) {
        boolean goesOn;
        boolean isAmidWrites;
        synchronized (this) {
            // A term that ends itself leaves no record.
            goesOn = fence.tenure() != null && !ended && !isDraining && !hasSentItsEnd;
            isAmidWrites = goesOn && !pipeline.isEmpty();
        }
        return goesOn && takesWitnesses && witnesses != null
                ? witnesses.begin(claim)
                : new Proving(head.proof().begin(isAmidWrites ? Purpose.READ_AMID_WRITES : Purpose.READ, claim));
    }

    /** Pings ask this, and must not queue behind a crowd of commits. */
    boolean hasBeenStuckFor(Duration period) {
        return pipeline.hasBeenWritingFor(period) && head.leads(head.peek());
    }

    private Ticket enqueue(Proposal proposal, boolean mayBounce) {
        Ticket ticket = new Ticket(proposal, mayBounce, platform.nanoTime());
        boolean isIdle;
        synchronized (this) {
            if (proposal.isUpkeep()) {
                queue.addFirst(ticket);
            } else {
                queue.addLast(ticket);
            }
            isIdle = pipeline.isEmpty() && beginningSeveral.get() == 0;
        }
        // On an idle log the proposer writes its own slot, which saves waking two threads.
        if (!isIdle) {
            goOn();
        } else if (takeTurn()) {
            Trace.run(Phase.TURN, this::writeSlot);
        }
        return ticket;
    }

    /** Returns false if the proposal was sent back for more preparation. */
    private boolean await(Ticket ticket) {
        Duration left = LockWaits.PATIENCE.minusNanos(platform.nanoTime() - ticket.sinceNanos);
        if (!ticket.settled.tryAcquire()
                && (left.isNegative() || !Trace.get(Phase.TURN, () -> platform.acquire(ticket.settled, left)))) {
            throw withdraw(ticket) ? tooSlow() : LogCheck.outcomeUnknown("it is too slow");
        }
        // The commits of a batch share their trace.
        Trace.explainLongest(Phase.TURN, Phase.WRITE, ticket.writeNanos);
        if (ticket.failure != null) {
            throw ticket.failure;
        }
        return !ticket.bounced;
    }

    private boolean withdraw(Ticket ticket) {
        boolean withdrawn;
        synchronized (this) {
            withdrawn = queue.remove(ticket);
        }
        goOn();
        return withdrawn;
    }

    /** Must follow every change that could let the next draft begin. */
    private void goOn() {
        if (takeTurn()) {
            platform.start(this::writeSlot);
        }
    }

    private synchronized boolean takeTurn() {
        Ticket next = queue.peek();
        boolean taken = next != null
                && !drafting
                && !isDraining
                && (ended || pipeline.isEmpty() || inDoubt() != null || mayOverlap(next));
        drafting |= taken;
        return taken;
    }

    /** A sequencer whose term has ended may have a successor, which would never catch up with a full pipeline. */
    private boolean mayOverlap(Ticket next) {
        return pipeline.takesAnother() && head.liveness().isInForce(fence) && !next.proposal.opensSlot();
    }

    private synchronized @Nullable InFlightSlot inDoubt() {
        return pipeline.inDoubt();
    }

    /** For the thread that has taken the turn, which it gives up before it waits for the store. */
    private void writeSlot() {
        InFlightSlot flight = null;
        try {
            flight = draft();
        } catch (RuntimeException e) {
            refuseWaiting(e);
        } finally {
            synchronized (this) {
                drafting = false;
            }
        }
        goOn();
        if (flight != null) {
            send(flight);
        }
    }

    private @Nullable InFlightSlot draft() {
        settleDoubts();
        pace();
        TableState base = base();
        if (base == null) {
            return null;
        }
        if (!mayFollow()) {
            end();
            throw new NotSequencerException();
        }
        Draft draft = new Draft(transitions, base, term());
        try {
            cores.inTurn(Effort.awaited(), () -> fill(draft));
        } catch (Error e) {
            draft.tickets()
                    .forEach(ticket ->
                            ticket.settle(LedgerlineException.busy("The coordinator failed. Nothing was written.")));
            throw e;
        }
        return draft.tickets().isEmpty() ? null : launch(draft);
    }

    private Draft fill(Draft draft) {
        for (Ticket ticket = next(draft); ticket != null; ticket = next(draft)) {
            draft.decide(ticket);
        }
        return draft;
    }

    /** A request goes back to its sender, which finds out for itself what has become of a table that has ended. */
    private boolean mayFollow() {
        SlotId last;
        synchronized (this) {
            last = pipeline.confirmed();
        }
        try {
            return check.mayFollow(last);
        } catch (TableEndedException e) {
            return false;
        }
    }

    /** Nothing is drafted on a slot that may or may not land. */
    private void settleDoubts() {
        for (InFlightSlot flight = inDoubt(); flight != null; flight = inDoubt()) {
            land(flight, flight.sendOnce(), null);
        }
    }

    private void pace() {
        long leftNanos;
        synchronized (this) {
            leftNanos = queue.size() >= WORTH_A_SLOT ? 0 : pipeline.nanosUntilNext();
        }
        if (leftNanos > 0) {
            platform.sleep(Duration.ofNanos(leftNanos));
        }
    }

    /** The state to build on, or null if the slots in flight must land first. */
    private @Nullable TableState base() {
        synchronized (this) {
            Ticket next = queue.peek();
            if (ended || !Objects.equals(leadership.sequencer(), this)) {
                throw new NotSequencerException();
            }
            if (!pipeline.isEmpty()) {
                return next != null && mayOverlap(next) ? requireOwn(pipeline.tip()) : null;
            }
        }
        head.takeIn(fence, lastConfirmed(), List.of());
        TableState known = head.peek();
        return requireOwn(hasSentNothingAfter(known) ? known : head.probe());
    }

    private TableState requireOwn(TableState state) {
        if (!hasSentNothingAfter(state)) {
            end();
            throw new NotSequencerException();
        }
        return state;
    }

    private synchronized @Nullable Ticket next(Draft draft) {
        Ticket next = queue.peek();
        boolean mustWait = next != null
                && next.proposal.opensSlot()
                && (!draft.isEmpty()
                        || draft.base().slot() > pipeline.confirmed().number());
        return mustWait || draft.isFull() ? null : queue.poll();
    }

    private synchronized @Nullable InFlightSlot launch(Draft draft) {
        if (ended) {
            draft.tickets().forEach(ticket -> ticket.settle(new NotSequencerException()));
            return null;
        }
        if (inDoubt() != null) {
            // It fell into doubt during this draft. The next turn settles it first.
            draft.tickets()
                    .forEach(ticket -> ticket.settle(LedgerlineException.busy(
                            "The store has not confirmed an earlier write. Nothing was written. Try again.")));
            return null;
        }
        Forgetting more = draft.forgetting();
        if (more != null) {
            forgetting = more.after(forgetting);
        }
        InFlightSlot flight = new InFlightSlot(draft, fence, pipeline.reached(), log, check, head.check(), platform);
        pipeline.add(flight);
        hasSentItsEnd |= !fence.equals(draft.result().sequencer());
        return flight;
    }

    private void send(InFlightSlot flight) {
        InFlightSlot.Outcome outcome = InFlightSlot.Outcome.IN_DOUBT;
        RuntimeException failure = null;
        try {
            outcome = flight.send();
        } catch (RuntimeException e) {
            failure = e;
        } finally {
            land(flight, outcome, failure);
        }
    }

    private void land(InFlightSlot flight, InFlightSlot.Outcome outcome, @Nullable RuntimeException failure) {
        List<Runnable> answers;
        synchronized (this) {
            answers = pipeline.land(flight, outcome, failure);
        }
        // The next slot first: a woken thread may take this one's core.
        goOn();
        answers.forEach(Runnable::run);
    }

    private synchronized void end() {
        ended = true;
        leadership.end(term());
    }

    private void refuseWaiting(RuntimeException cause) {
        List<Ticket> waiting;
        synchronized (this) {
            waiting = List.copyOf(queue);
            queue.clear();
        }
        waiting.forEach(ticket -> ticket.settle(cause));
    }
}
