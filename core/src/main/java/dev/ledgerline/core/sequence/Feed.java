package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.replay.Replay;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a table's sequencer for its last confirmed slots, and answers that question for others. Thread-safe. */
public final class Feed {
    /** In the place of a word: the sequencer answers, but has had a slot in flight for too long to know where the log ends. */
    static final long STALLED = -2;

    /** No batch of slots is this short. */
    private static final byte[] SAYS_STALLED = {0};

    /** A little below what a message between coordinators may hold. */
    private static final long MAX_RECENT_BYTES = 4 << 20;

    /** Longer than a full collection of a small heap, since a reader that gives up may cost the sequencer its term. */
    private static final Duration PATIENCE = Duration.ofMillis(600);

    /** In a directory the answer only spares a listing. */
    private static final Duration LOCAL_PATIENCE = Duration.ofMillis(50);

    /** A question that is given up so soon stays on its connection, so frequent ones would pile up at a slow sequencer. */
    private static final Duration LOCAL_RETRIES_APART = Duration.ofSeconds(10);

    private final TableLog table;
    private final Head head;
    private final StoreProof proof;
    private final Line line;
    private final LongSupplier spareBytes;
    private final Combiner<Reader> readers;

    /** The sequencer that last gave no answer in time. Reads do not wait for it again until it has given one. */
    private volatile Entry.@Nullable Fence missed;

    private volatile Entry.@Nullable Fence askedBefore;
    private volatile long askedNanos;

    /** Reaches {@link #answer} in another process. */
    public interface Line {
        /** Returns no bytes if there is no answer in time. A process that calls nobody does not make the question. */
        byte[] ask(String address, Supplier<Question> question, Duration patience);
    }

    /**
     * To the sequencer of {@code term}: its last confirmed slot, and the slots {@code after} up to that.
     *
     * @param proof see {@link StoreProof}
     * @param isForProof asks instead for a {@link SequencerProof} of the slot {@code after}
     * @param takesWitnesses whether that proof may rest on them
     */
    public record Question(long term, long after, long proof, boolean isForProof, boolean takesWitnesses) {
        public Question(long term, long after, long proof, boolean isForProof) {
            this(term, after, proof, isForProof, false);
        }

        public Question(long term, long after, long proof) {
            this(term, after, proof, false);
        }

        /** The question of a {@link RollCall}, which wants no slots, and names a process in the place of a term. */
        static Question rollCall(long asked, long asker) {
            return new Question(asked, Long.MAX_VALUE, asker);
        }

        public boolean isRollCall() {
            return after == Long.MAX_VALUE && !isForProof;
        }
    }

    private static final class Reader extends Combiner.Waiter {
        Entry.@Nullable Fence asked;
        long last = -1;
    }

    private Feed(TableLog table, StoreProof proof, Line line, LongSupplier spareBytes) {
        this.table = table;
        this.head = table.head();
        this.proof = proof;
        this.line = line;
        this.spareBytes = spareBytes;
        this.readers = new Combiner<>(table.storage().platform(), this::askForAll);
    }

    /** Puts a feed in front of the probes of {@code table}. It may keep {@code spareBytes} of slots for followers. */
    public static Feed attach(TableLog table, StoreProof proof, Line line, LongSupplier spareBytes) {
        Feed feed = new Feed(table, proof, line, spareBytes);
        table.head().askSequencerWith(feed::lastSlot);
        return feed;
    }

    /**
     * Tells a follower what comes after its slot, from memory. Returns no bytes unless this process leads in that term,
     * on the follower's store.
     */
    public byte[] answer(Question question) {
        Sequencer sequencer = table.leadership().sequencer();
        if (sequencer == null
                || sequencer.term() != question.term()
                || !isFromThisStore(question)
                || head.isStopped()) {
            return new byte[0];
        } else if (question.isForProof()) {
            return SequencerProof.answer(head, sequencer, question);
        } else if (!sequencer.knowsEnd()) {
            // A follower in format 4 may be of 0.4.0.
            return head.peek().hasTenure() ? SAYS_STALLED.clone() : new byte[0];
        }
        RecentSlots recent = sequencer.recent();
        recent.keepAtMost(Math.min(MAX_RECENT_BYTES, spareBytes.getAsLong()));
        if (!isRemote()) {
            // A follower may serve a slot in flight, which the others must then not go without.
            head.noteServed(question.after());
        }
        long last = head.lastSlot();
        if (table.log().terms().newest() > sequencer.ordinal()) {
            // That slot may be a later term's, and the follower would take one of this term for it.
            return new byte[0];
        }
        return new SlotBatch(last, recent.endingAt(last, question.after())).encode();
    }

    private boolean isFromThisStore(Question question) {
        try {
            return proof.accepts(question.term(), question.proof());
        } catch (StoreException e) {
            return false;
        }
    }

    /** For background work: asks a sequencer that reads have given up on. */
    public void retry() {
        TableState known = head.peek();
        Entry.Fence sequencer = known.sequencer();
        boolean isDue = isRemote() || nanoTime() - askedNanos >= LOCAL_RETRIES_APART.toNanos();
        if (isDue
                && sequencer != null
                && sequencer.equals(missed)
                && !head.liveness().isGone(sequencer)) {
            ask(known);
        }
    }

    /** The last slot that the sequencer as of {@code at} had confirmed at some moment during this call, or a negative number. */
    private long lastSlot(TableState at) {
        Entry.Fence sequencer = Objects.requireNonNull(at.sequencer());
        if (sequencer.equals(missed)) {
            return -1;
        } else if (!sequencer.equals(head.peek().sequencer())) {
            // A probe has run ahead of this process's state, and wants only the number.
            return ask(at);
        }
        Reader reader = new Reader();
        if (!readers.await(reader)) {
            throw LockWaits.tooLong("catching up with the log");
        }
        return sequencer.equals(reader.asked) ? reader.last : -1;
    }

    private void askForAll() {
        List<Reader> waiting = readers.takeAll();
        readers.serve(waiting, Head::failedToRead, () -> {
            TableState known = head.peek();
            long last = known.sequencer() == null || known.sequencer().equals(missed) ? -1 : ask(known);
            for (Reader reader : waiting) {
                reader.asked = known.sequencer();
                reader.last = last;
            }
        });
    }

    private long ask(TableState known) {
        Entry.Fence sequencer = Objects.requireNonNull(known.sequencer());
        byte[] answer = answerOf(sequencer, known.slot());
        long last = answer.length == 0 ? -1 : Arrays.equals(answer, SAYS_STALLED) ? STALLED : follow(sequencer, answer);
        // The first question also proves the store and opens a connection, often in two cold processes.
        missed = last == -1 && (!isRemote() || sequencer.equals(askedBefore)) ? sequencer : null;
        askedBefore = sequencer;
        askedNanos = nanoTime();
        return last;
    }

    private boolean isRemote() {
        return table.storage().store().isRemote();
    }

    private long nanoTime() {
        return table.storage().platform().nanoTime();
    }

    private byte[] answerOf(Entry.Fence sequencer, long after) {
        try {
            long term = sequencer.term();
            return line.ask(
                    sequencer.address(),
                    () -> new Question(term, after, proof.present(term)),
                    isRemote() ? PATIENCE : LOCAL_PATIENCE);
        } catch (StoreException e) {
            // A store that takes no write can still be probed.
            return new byte[0];
        }
    }

    private long follow(Entry.Fence sequencer, byte[] answer) {
        try {
            SlotBatch batch = SlotBatch.decode(answer);
            TableState known = head.peek();
            // A probe crosses a long gap by a root, and holds up no question meanwhile.
            boolean isNear = batch.first() - known.slot() <= TailReader.FAR;
            TableState next = isNear && sequencer.equals(known.sequencer()) ? replay(known, batch) : known;
            // Once cleanup is to pass this process, it starts again from a root, as it would after a probe.
            if (next.slot() > known.slot() && next.upkeep().cleanup().floorSlot() <= known.slot()) {
                head.offer(known, next);
            }
            return batch.last();
        } catch (CorruptException e) {
            return -1;
        }
    }

    /**
     * What the batch lacks comes from the store. That needs no look at the floor: a slot of this term is the true one
     * even in a gap that cleanup left, since nobody else writes its name.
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
}
