package dev.ledgerline.core.sequence;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.platform.Trace;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts proposals in order and writes them to the log, as many to a slot as are waiting.
 *
 * <p>It has no thread: one of the waiting proposers writes a slot for them all. Being the sequencer is only a way to
 * avoid losing races: each slot is created if absent, so a process that wrongly believes it leads finds out before it
 * has answered anyone.
 */
public final class Sequencer {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
    private static final int PREPARATIONS = 6;
    private static final int MAX_SLOT_PROPOSALS = 256;
    private static final long MAX_SLOT_BYTES = 512 << 10;
    private static final Duration RESEND_FOR = Duration.ofSeconds(2);
    private static final Duration RESEND_PAUSE = Duration.ofMillis(50);

    private final Storage storage;
    private final Log log;
    private final Head head;
    private final Transitions transitions;
    private final Platform platform;
    private final Combiner<Ticket> queue;
    private final AtomicLong takeovers = new AtomicLong();
    private final RecentSlots recent = new RecentSlots();
    /** A slot whose creation may still land. Written by whoever has the turn. */
    private volatile @Nullable Slot inDoubt;

    private volatile long sentNanos;

    private volatile boolean resigned;

    /** Set while a thread is {@linkplain #inTerm confined to a term}. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<@Nullable Long> confinement = new ThreadLocal<>();

    /** A proposal on its way. */
    private static final class Ticket extends Combiner.Waiter {
        final Proposal proposal;
        final boolean mayBounce;
        final @Nullable Long onlyInTerm;
        boolean bounced;
        long writeNanos;
        /** For a rider: the log's last slot at some moment after it came. */
        long lastSlot;

        Ticket(Proposal proposal, boolean mayBounce, @Nullable Long onlyInTerm) {
            this.proposal = proposal;
            this.mayBounce = mayBounce;
            this.onlyInTerm = onlyInTerm;
        }
    }

    public Sequencer(Storage storage, Log log, Head head) {
        this.storage = storage;
        this.log = log;
        this.head = head;
        this.transitions = Transitions.trusting(storage);
        this.platform = storage.platform();
        this.queue = new Combiner<>(platform, this::writeSlot);
    }

    /**
     * Returns once the proposal's entries are durable.
     *
     * @throws LedgerlineException the proposal's refusal, {@link NotSequencerException}, {@code busy} or
     *     {@code outcome_unknown}
     */
    public void submit(Proposal proposal) {
        for (int attempt = 1; ; attempt++) {
            proposal.prepare(head.peek());
            Ticket ticket = new Ticket(proposal, attempt < PREPARATIONS, confinement.get());
            if (!Trace.get(Phase.TURN, () -> queue.await(ticket, proposal.isUpkeep()))) {
                throw queue.withdraw(ticket)
                        ? LedgerlineException.busy(
                                "The store is too slow to take more writes. Nothing was written. Try again.")
                        : outcomeUnknown("it is too slow");
            }
            Trace.explain(Phase.TURN, Phase.WRITE, ticket.writeNanos);
            if (!ticket.bounced) {
                return;
            }
        }
    }

    /**
     * Runs {@code work}, whose proposals are refused once {@code term} has ended, even if this process leads again by
     * then.
     */
    public <T> T inTerm(long term, Supplier<T> work) {
        confinement.set(term);
        try {
            return work.get();
        } finally {
            confinement.remove();
        }
    }

    /**
     * A durable slot that was the log's last at some moment during this call. The proof is the next write, or a read
     * between two writes, so it never races with one.
     *
     * @return empty if this process does not lead, or has no proof in time
     */
    OptionalLong lastSlot(Duration patience) {
        Ticket rider = new Ticket(draft -> List.of(), false, null);
        try {
            return queue.ride(rider, patience, this::checkLead)
                    ? OptionalLong.of(rider.lastSlot)
                    : OptionalLong.empty();
        } catch (LedgerlineException e) {
            return OptionalLong.empty();
        }
    }

    RecentSlots recent() {
        return recent;
    }

    /** Tries to become the sequencer, unless that has changed since {@code seen}. */
    public void takeOver(TableState seen, String address) {
        if (resigned) {
            throw LedgerlineException.busy("This coordinator is shutting down. Nothing was written. Try another.");
        }
        // Every write that was waiting comes here at once, and only the first need ask the store.
        if (isSettled(seen)) {
            return;
        }
        queue.alone("writing to the log", () -> {
            TableState state = isSettled(seen) ? null : head.probe();
            if (state == null || head.leads(state) || !Objects.equals(state.sequencer(), seen.sequencer())) {
                return;
            }
            long term = platform.randomLong();
            List<Entry> fence = List.of(new Entry.Fence(term, address));
            // The fence may have gone into a slot that cleanup freed. Only following the log to it tells.
            if (log.fill(new Slot(state.slot() + 1, term, state.version(), state.version(), state.timeMillis(), fence))
                    && head.probe().isSequencedBy(term)) {
                inDoubt = null;
                head.lead(term);
                takeovers.incrementAndGet();
                LOG.info("Sequencing {} from version {}", storage.store().location(), state.version());
            }
        });
    }

    private boolean isSettled(TableState seen) {
        TableState known = head.peek();
        return known.slot() >= seen.slot()
                && (head.leads(known) || !Objects.equals(known.sequencer(), seen.sequencer()));
    }

    /** Tells the other coordinators not to wait for this one, which never takes over again. */
    public void resign() {
        resigned = true;
        if (head.leads(head.peek())) {
            submit(draft -> List.of(new Entry.Resigned()));
        }
    }

    /** Whether this process leads, but has been unable to write its slot for longer than {@code period}. */
    public boolean hasBeenStuckFor(Duration period) {
        return inDoubt != null && platform.nanoTime() - sentNanos > period.toNanos() && head.leads(head.peek());
    }

    public long takeovers() {
        return takeovers.get();
    }

    private void writeSlot() {
        List<Ticket> group = new ArrayList<>();
        queue.serve(group, () -> outcomeUnknown("the coordinator failed"), () -> {
            TableState base;
            try {
                base = settleDoubt();
            } catch (RuntimeException e) {
                group.addAll(queue.takeAll());
                throw e;
            }
            List<Entry> entries = new ArrayList<>();
            TableState draft = draft(base, group, entries);
            group.addAll(board(entries.isEmpty() ? base : draft));
            long startNanos = platform.nanoTime();
            publish(base, draft, entries);
            long writeNanos = platform.nanoTime() - startNanos;
            group.forEach(ticket -> ticket.writeNanos = writeNanos);
        });
    }

    /** A round for riders alone. It writes nothing, so that no reader is held up by a slot in doubt. */
    private void checkLead() {
        TableState base = head.peek();
        queue.serve(board(base), NotSequencerException::new, () -> {
            if (!head.isOwnLastSlot(base)) {
                throw new NotSequencerException();
            }
            requireLast(base);
        });
    }

    /** Must come before the call to the store that is to prove {@code last} the log's end. */
    private List<Ticket> board(TableState last) {
        List<Ticket> riders = queue.takeRiders();
        riders.forEach(rider -> rider.lastSlot = last.slot());
        return riders;
    }

    /** The slot after a sequencer's own last is unwritten or a fence, so the floor does not matter. */
    private void requireLast(TableState own) {
        if (log.read(own.slot() + 1) != null) {
            head.probe();
            throw new NotSequencerException();
        }
    }

    /** Nothing can be decided while an earlier slot may or may not land. Returns the state to build on. */
    private TableState settleDoubt() {
        if (inDoubt != null) {
            log.fill(inDoubt);
            inDoubt = null;
        }
        TableState known = head.peek();
        TableState base = head.isOwnLastSlot(known) ? known : head.probe();
        if (!head.isOwnLastSlot(base)) {
            throw new NotSequencerException();
        }
        return base;
    }

    private TableState draft(TableState base, List<Ticket> group, List<Entry> entries) {
        TableState draft = base.inNextSlot();
        long bytes = 0;
        while (group.size() < MAX_SLOT_PROPOSALS && bytes < MAX_SLOT_BYTES && !mustEndSlot(base, draft)) {
            Ticket ticket = queue.poll();
            if (ticket == null) {
                break;
            }
            if (ticket.proposal.opensSlot() && !entries.isEmpty()) {
                queue.putBack(ticket);
                break;
            }
            group.add(ticket);
            try {
                if (ticket.onlyInTerm != null && !draft.isSequencedBy(ticket.onlyInTerm)) {
                    throw new NotSequencerException();
                }
                ticket.bounced = ticket.mayBounce && !ticket.proposal.isPreparedFor(draft);
                List<Entry> decided = ticket.bounced ? List.of() : ticket.proposal.decide(draft);
                TableState next = draft;
                for (Entry entry : decided) {
                    next = transitions.apply(next, entry);
                    bytes += entry instanceof Entry.Commit commit ? commit.inlineBytes() : 0;
                }
                entries.addAll(decided);
                draft = next;
            } catch (RuntimeException e) {
                ticket.fail(e);
            }
        }
        return draft;
    }

    /** A root is the state at the end of a slot, so a version that gets one ends its slot. */
    private boolean mustEndSlot(TableState base, TableState draft) {
        return !head.leads(draft)
                || draft.exists() != base.exists()
                || (draft.version() != base.version()
                        && draft.version() % draft.definition().checkpointInterval() == 0);
    }

    private void publish(TableState base, TableState draft, List<Entry> entries) {
        if (entries.isEmpty()) {
            // A refusal, or "nothing to do", is an answer too, and must not come from old state.
            requireLast(base);
            return;
        }
        long term = Objects.requireNonNull(base.sequencer()).term();
        Slot slot = new Slot(draft.slot(), term, base.version(), draft.version(), draft.timeMillis(), entries);
        head.sending(slot.number());
        sentNanos = platform.nanoTime();
        inDoubt = slot;
        byte[] bytes = Envelope.SLOT.seal(slot);
        boolean won = fill(slot, bytes);
        inDoubt = null;
        if (!won) {
            head.probe();
            throw new NotSequencerException();
        }
        recent.add(slot.number(), bytes);
        head.install(base, draft);
    }

    /** Resends the same bytes until the slot is known to be filled, by them or by others. */
    private boolean fill(Slot slot, byte[] bytes) {
        long deadline = platform.nanoTime() + RESEND_FOR.toNanos();
        while (true) {
            try {
                boolean won = log.fill(slot, bytes);
                if (!won && log.floor() > slot.number()) {
                    // An earlier send may have won the slot before cleanup freed it.
                    throw outcomeUnknown("the coordinator was paused past a cleanup");
                }
                return won;
            } catch (StoreException e) {
                if (platform.nanoTime() - deadline > 0) {
                    throw outcomeUnknown(e.detail());
                }
                pauseBeforeResend();
            }
        }
    }

    private void pauseBeforeResend() {
        try {
            platform.sleep(RESEND_PAUSE);
        } catch (LedgerlineException interrupted) {
            throw outcomeUnknown("the coordinator is stopping");
        }
    }

    private static LedgerlineException outcomeUnknown(String cause) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The store did not confirm the write (" + cause
                        + "). Repeat the request with the same Idempotency-Key to find out.");
    }
}
