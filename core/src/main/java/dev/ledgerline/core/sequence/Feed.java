package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.replay.Replay;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a remote log by asking its sequencer, and answers that question for others. Whenever it gets no
 * answer in several times the usual wait, the store is probed instead. Thread-safe.
 */
public final class Feed {
    /** Well below what a message between coordinators may hold. */
    private static final long MAX_RECENT_BYTES = 2 << 20;

    /** A read that waited for the question before its own would wait for up to four writes instead of two. */
    private static final int QUESTIONS_AT_ONCE = 3;
    /** What a question asks for while an earlier one is still to bring the slots before. */
    private static final int SLOTS_AFTER_ANOTHER = 2;

    private static final Duration LEAST_PATIENCE = Duration.ofMillis(30);
    /** The proof takes up to two writes, and a write is slower than a read. */
    private static final int PATIENCE_IN_ROUND_TRIPS = 6;
    /** The slowest sound answers take about twice the mean, and giving up costs a probe on top of the wait. */
    private static final int PATIENCE_IN_ANSWERS = 4;

    private static final Duration MOST_PATIENCE = Duration.ofMillis(500);

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Line line;
    private final LongSupplier spareBytes;
    private final List<Combiner<Reader>> groups;
    private final AtomicInteger asked = new AtomicInteger();
    /** Gets a permit when the latest question has been dealt with. */
    private final AtomicReference<Semaphore> latest = new AtomicReference<>(new Semaphore(1));

    /** The sequencer that last gave no answer in time. Reads do not wait for it again until it has given one. */
    private volatile Entry.@Nullable Fence missed;

    /** A running mean, which only patience rests on. */
    private volatile long answerNanos;

    /** Reaches {@link #answer} in another process. */
    public interface Line {
        /** Returns no bytes if there is no answer in time. */
        byte[] ask(String address, Question question, Duration patience);
    }

    /** To the sequencer of {@code term}: where the log ends, and the last {@code most} of the slots {@code after}. */
    public record Question(long term, long after, int most) {}

    private static final class Reader extends Combiner.Waiter {
        OptionalLong last = OptionalLong.empty();
    }

    private Feed(TableLog table, Line line, LongSupplier spareBytes) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.line = line;
        this.spareBytes = spareBytes;
        this.groups = IntStream.range(0, QUESTIONS_AT_ONCE)
                .mapToObj(group -> new Combiner<Reader>(platform, () -> askForAll(group)))
                .toList();
    }

    /** Puts a feed in front of the probes of {@code table}. It may keep {@code spareBytes} of slots for followers. */
    public static Feed attach(TableLog table, Line line, LongSupplier spareBytes) {
        Feed feed = new Feed(table, line, spareBytes);
        table.head().prefer(feed::lastSlot);
        return feed;
    }

    /** Tells a follower what comes after its slot. Returns no bytes unless this process leads in that term. */
    public byte[] answer(Question question) {
        TableState known = head.peek();
        if (!head.leads(known) || !known.isSequencedBy(question.term())) {
            return new byte[0];
        }
        RecentSlots recent = table.sequencer().recent();
        recent.keepAtMost(Math.min(MAX_RECENT_BYTES, spareBytes.getAsLong()));
        OptionalLong last = table.sequencer().lastSlot(MOST_PATIENCE);
        if (last.isEmpty()) {
            return new byte[0];
        }
        long after = Math.max(question.after(), last.getAsLong() - question.most());
        return new SlotBatch(last.getAsLong(), recent.endingAt(last.getAsLong(), after)).encode();
    }

    /** For background work: asks a sequencer that reads have given up on. */
    public void retry() {
        TableState known = head.peek();
        if (known.sequencer() != null && !isWorthAsking(known)) {
            find(known, MOST_PATIENCE);
        }
    }

    private OptionalLong lastSlot() {
        TableState known = head.peek();
        if (!table.storage().store().isRemote() || !isWorthAsking(known)) {
            return OptionalLong.empty();
        } else if (head.leads(known)) {
            return find(known, patience());
        }
        Reader reader = new Reader();
        // The group that is next in turn is free, or else has the oldest question.
        Combiner<Reader> readers = groups.get(Math.floorMod(asked.get(), QUESTIONS_AT_ONCE));
        if (!readers.await(reader, false)) {
            readers.withdraw(reader);
            throw Turns.tooLong("catching up with the log");
        }
        return reader.last;
    }

    private void askForAll(int group) {
        asked.incrementAndGet();
        Combiner<Reader> readers = groups.get(group);
        List<Reader> waiting = readers.takeAll();
        readers.serve(waiting, Head::failedToRead, () -> {
            TableState known = head.peek();
            OptionalLong last = isWorthAsking(known) ? find(known, patience()) : OptionalLong.empty();
            waiting.forEach(reader -> reader.last = last);
        });
    }

    /** Answers are applied in the order of their questions, so that each slot is sent and applied about once. */
    private OptionalLong ask(TableState known, Duration patience) {
        Entry.Fence sequencer = Objects.requireNonNull(known.sequencer());
        Semaphore done = new Semaphore(0);
        try {
            Semaphore earlier = Objects.requireNonNull(latest.getAndSet(done));
            boolean alone = earlier.tryAcquire();
            Question question =
                    new Question(sequencer.term(), head.peek().slot(), alone ? Integer.MAX_VALUE : SLOTS_AFTER_ANOTHER);
            byte[] answer = line.ask(sequencer.address(), question, patience);
            if (!alone && answer.length > 0) {
                platform.acquire(earlier, MOST_PATIENCE);
            }
            return follow(head.peek(), answer);
        } finally {
            done.release();
        }
    }

    private OptionalLong follow(TableState known, byte[] answer) {
        if (answer.length == 0) {
            return OptionalLong.empty();
        }
        try {
            SlotBatch batch = SlotBatch.decode(answer);
            TableState next = replay(known, batch);
            // Once cleanup is to pass this process, it starts again from a root, as it would after a probe.
            if (next.upkeep().cleanup().floorSlot() <= known.slot()) {
                head.install(known, next);
            }
            return OptionalLong.of(batch.last());
        } catch (CorruptException e) {
            return OptionalLong.empty();
        }
    }

    /**
     * What the batch lacks comes from the store. That needs no look at the floor: a slot of this term is the true one
     * even in a gap that cleanup left, since its writer could only have lost it to a fence, which is never deleted.
     */
    private TableState replay(TableState known, SlotBatch batch) {
        Replay replay = new Replay(table.storage(), table.log(), Transitions.trusting(table.storage()), known);
        Predicate<Slot> step = slot -> known.isSequencedBy(slot.term()) && replay.tryNext(slot);
        table.log().readFrom(known.slot() + 1, batch.first() - 1, step);
        long number = batch.first();
        for (byte[] bytes : batch.slots()) {
            if (number > known.slot() && !step.test(table.log().open(number, bytes))) {
                break;
            }
            number++;
        }
        return replay.state();
    }

    private Duration patience() {
        long nanos = Math.max(
                PATIENCE_IN_ROUND_TRIPS * table.log().roundTrip().toNanos(), PATIENCE_IN_ANSWERS * answerNanos);
        return Collections.min(List.of(MOST_PATIENCE, LEAST_PATIENCE.plusNanos(nanos)));
    }

    private boolean isWorthAsking(TableState known) {
        return known.sequencer() != null && !known.sequencer().equals(missed);
    }

    private OptionalLong find(TableState known, Duration patience) {
        long startNanos = platform.nanoTime();
        OptionalLong last = head.leads(known) ? table.sequencer().lastSlot(patience) : ask(known, patience);
        if (last.isPresent()) {
            long tookNanos = Math.min(platform.nanoTime() - startNanos, MOST_PATIENCE.toNanos());
            long meanNanos = answerNanos;
            answerNanos = meanNanos + (tookNanos - meanNanos) / 8;
        }
        missed = last.isPresent() ? null : known.sequencer();
        return last;
    }
}
