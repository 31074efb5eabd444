package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.InFlightSlot.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one term that are in flight. They land in any order and are confirmed in order, and only then are their
 * proposals answered, so no answer rests on a draft whose earlier slots never land. Guarded by its sequencer.
 */
final class Pipeline {
    /** Slots that are not full are spread over the time of one write, or they would all leave together and then none. */
    private static final int MOST_SLOTS_PER_WRITE = 14;

    /** Each slot costs several requests and waits for all before it, so a busy table is quicker with fewer (journal/the-serial-step-comes-first.md). */
    private static final int FEWEST_SLOTS_PER_WRITE = 3;

    /** With so many proposals in flight, a table counts as wholly busy. */
    private static final int BUSY_PROPOSALS = 27;

    /** Writes that seem slow may only be waiting for a core, and a longer gap would add to that. */
    private static final Duration LONGEST_GAP = Duration.ofMillis(50);

    /** As they do in a process without background work. */
    private static final int PILE_OF_MILESTONES = 500;

    private final Head head;
    private final Milestones milestones;
    private final Platform platform;
    private final RecentSlots recent;
    private final Runnable endTerm;
    private final Deque<InFlightSlot> flights = new ConcurrentLinkedDeque<>();
    private long lastSent;
    private long lastOverdue = -1;
    private SlotId confirmed;
    private volatile Milestones.Milestone reached;
    private long usualWriteNanos;

    Pipeline(
            Head head,
            Milestones milestones,
            Platform platform,
            RecentSlots recent,
            TableState start,
            Runnable endTerm) {
        this.head = head;
        this.milestones = milestones;
        this.platform = platform;
        this.recent = recent;
        this.endTerm = endTerm;
        this.lastSent = start.slot();
        this.confirmed = LogCheck.lastOf(start);
        this.reached = LogCheck.milestoneOf(start);
    }

    boolean isEmpty() {
        return flights.isEmpty();
    }

    SlotId confirmed() {
        return confirmed;
    }

    Milestones.Milestone reached() {
        return reached;
    }

    long lastSent() {
        return lastSent;
    }

    /** The state behind the last slot in flight, of which there must be one. */
    TableState tip() {
        return flights.getLast().draft.result();
    }

    /** Whether a draft may build on the {@link #tip}. Not so after a rebuild, whose way around damage it must take. */
    @SuppressWarnings("ReferenceEquality")
    boolean takesAnother() {
        return flights.size() < Log.MAX_IN_FLIGHT && flights.element().draft.base() == head.peek();
    }

    /** Until a slot that is not full is due. Not positive if it is. */
    long nanosUntilNext() {
        int proposals = flights.stream()
                .mapToInt(flight -> flight.draft.tickets().size())
                .sum();
        if (proposals == 0) {
            return 0;
        }
        int slotsPerWrite = Math.max(
                FEWEST_SLOTS_PER_WRITE,
                Math.min(MOST_SLOTS_PER_WRITE, FEWEST_SLOTS_PER_WRITE * BUSY_PROPOSALS / proposals));
        long gapNanos = Math.min(LONGEST_GAP.toNanos(), usualWriteNanos / slotsPerWrite);
        return flights.getLast().sentNanos + gapNanos - platform.nanoTime();
    }

    @Nullable
    InFlightSlot inDoubt() {
        return flights.stream()
                .filter(flight -> flight.outcome == Outcome.IN_DOUBT)
                .findFirst()
                .orElse(null);
    }

    List<SlotId> stored() {
        return flights.stream()
                .filter(flight -> flight.isStored)
                .map(flight -> LogCheck.lastOf(flight.draft.result()))
                .toList();
    }

    /** The last slot that has been found in flight for {@link Sequencer#WORD_LASTS}, or -1. It never falls, whatever the clocks do. */
    long lastOverdue() {
        for (InFlightSlot flight : flights) {
            if (!flight.isYoungerThan(Sequencer.WORD_LASTS)) {
                lastOverdue = Math.max(lastOverdue, flight.draft.result().slot());
            }
        }
        return lastOverdue;
    }

    /** Needs no lock. */
    boolean hasBeenWritingFor(Duration period) {
        InFlightSlot oldest = flights.peek();
        return oldest != null && oldest.slot != null && platform.nanoTime() - oldest.sentNanos > period.toNanos();
    }

    void add(InFlightSlot flight) {
        flights.add(flight);
        lastSent = flight.draft.result().slot();
    }

    /** Returns the answers that are now due, for the caller to give outside its lock. */
    List<Runnable> land(InFlightSlot flight, Outcome outcome, @Nullable RuntimeException failure) {
        List<Runnable> answers = new ArrayList<>();
        long tookNanos = platform.nanoTime() - flight.sentNanos;
        flight.outcome = outcome;
        if (outcome == Outcome.IN_DOUBT && flight.slot == null) {
            answers.add(answer(flight, Objects.requireNonNullElseGet(failure, Head::failedToRead)));
            flights.remove(flight);
        } else if (outcome == Outcome.IN_DOUBT) {
            String cause = failure == null ? "the coordinator failed" : String.valueOf(failure.getMessage());
            flights.stream()
                    .dropWhile(earlier -> !earlier.equals(flight))
                    .forEach(later -> answers.add(answer(later, LogCheck.outcomeUnknown(cause))));
        } else if (flight.slot != null) {
            usualWriteNanos += (Math.min(tookNanos, 2 * usualWriteNanos + 10_000_000) - usualWriteNanos) / 16;
        }
        List<Runnable> chores = new ArrayList<>();
        confirmInOrder(answers, chores);
        answers.addAll(chores);
        return answers;
    }

    /** @param chores what no answer should wait for */
    private void confirmInOrder(List<Runnable> answers, List<Runnable> chores) {
        while (!flights.isEmpty()) {
            InFlightSlot first = flights.element();
            switch (first.outcome) {
                case PENDING, IN_DOUBT -> {
                    return;
                }
                case WON -> confirm(flights.remove(), answers, chores);
                case LOST, OVERTAKEN -> {
                    // The slots behind a lost one are left out too. Behind a mere check, each has its own outcome.
                    for (int left = first.slot == null ? 1 : flights.size(); left > 0; left--) {
                        answers.add(answer(
                                flights.remove(),
                                first.outcome == Outcome.LOST
                                        ? new NotSequencerException()
                                        : LogCheck.outcomeUnknown(first.doubt)));
                    }
                    endTerm.run();
                }
            }
        }
    }

    private void confirm(InFlightSlot flight, List<Runnable> answers, List<Runnable> chores) {
        if (flight.slot != null) {
            confirmed = LogCheck.lastOf(flight.draft.result());
            reached = LogCheck.milestoneOf(flight.draft.result());
            if (flight.copy != null) {
                milestones.noteConfirmed(flight.copy);
            }
            recent.add(confirmed.number(), flight.bytes());
            head.offer(flight.draft.base(), flight.draft.result());
        }
        long slot = confirmed.number();
        answers.add(answerWhen(flight, () -> record(slot)));
        // No background work follows the last slot of a table that is dropped.
        boolean isLast = flight.copy != null && flight.draft.result().sequencer() == null;
        if (isLast || milestones.unpruned() >= PILE_OF_MILESTONES) {
            chores.add(head.check()::pruneMilestones);
        }
    }

    /** Has nothing to do for a slot with a copy. Runs outside the lock, and covers all that is confirmed by then. Returns what to answer if it fails. */
    private @Nullable RuntimeException record(long slot) {
        try {
            head.check().requireMilestone(slot, reached);
            return null;
        } catch (RuntimeException e) {
            return LogCheck.outcomeUnknown(String.valueOf(e.getMessage()));
        }
    }

    private Runnable answer(InFlightSlot flight, @Nullable RuntimeException instead) {
        return answerWhen(flight, () -> instead);
    }

    private Runnable answerWhen(InFlightSlot flight, Supplier<@Nullable RuntimeException> lastStep) {
        List<Ticket> tickets = flight.takeTickets();
        return () -> {
            RuntimeException instead = lastStep.get();
            long writeNanos = platform.nanoTime() - flight.sentNanos;
            tickets.forEach(ticket -> {
                ticket.writeNanos = writeNanos;
                ticket.settle(instead);
            });
        };
    }
}
