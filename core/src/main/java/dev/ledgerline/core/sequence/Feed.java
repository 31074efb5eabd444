package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a table's sequencer for its last confirmed slots, and answers that question for others. Thread-safe. */
public final class Feed {
    /** A little below what a message between coordinators may hold. */
    private static final long MAX_RECENT_BYTES = 4 << 20;

    /** Several seconds of a busy log. Across more slots, a root is the shorter way even on a slow store. */
    private static final int MOST_SLOTS_BEHIND = 256;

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
        final boolean insists;
        Entry.@Nullable Fence asked;
        LogEnd end = LogEnd.UNKNOWN;

        Reader(boolean insists) {
            this.insists = insists;
        }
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
        table.head().askSequencerWith(feed::logEnd);
        return feed;
    }

    /**
     * Tells a follower what comes after its slot, from memory or the local disk. Returns no bytes unless this process leads in that term,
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
        }
        RecentSlots recent = sequencer.recent();
        long limitBytes = Math.min(MAX_RECENT_BYTES, spareBytes.getAsLong());
        recent.keepAtMost(limitBytes);
        if (!isRemote()) {
            // A follower may serve a slot in flight, which the others must then not go without.
            head.noteServed(question.after());
        }
        LogEnd end = sequencer.logEnd();
        if (table.log().terms().newest() > sequencer.ordinal()) {
            // That slot may be a later term's, and the follower would take one of this term for it.
            return new byte[0];
        }
        long after = question.after();
        SlotBatch batch = new SlotBatch(end, end.confirmed(), recent.endingAt(end.confirmed(), after));
        if (!head.peek().hasTenure()) {
            // A follower in format 4 may be of 0.4.0.
            return batch.isPlain() ? batch.encode() : new byte[0];
        }
        List<byte[]> oldest = batch.first() > after + 1 && batch.last() - after <= MOST_SLOTS_BEHIND
                ? table.log().localCopies(after + 1, batch.last(), limitBytes)
                : List.of();
        return (oldest.isEmpty() ? batch : new SlotBatch(end, after + oldest.size(), oldest)).encode();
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

    /** The word that the sequencer as of {@code at} gave at some moment during this call. */
    private LogEnd logEnd(TableState at, boolean insists) {
        Entry.Fence sequencer = Objects.requireNonNull(at.sequencer());
        if (sequencer.equals(missed) && !insists) {
            return LogEnd.UNKNOWN;
        } else if (!sequencer.equals(head.peek().sequencer())) {
            // A probe has run ahead of this process's state, and wants only the number.
            return ask(at);
        }
        Reader reader = new Reader(insists);
        if (!readers.await(reader)) {
            throw LockWaits.tooLong("catching up with the log");
        }
        return sequencer.equals(reader.asked) ? reader.end : LogEnd.UNKNOWN;
    }

    private void askForAll() {
        List<Reader> waiting = readers.takeAll();
        readers.serve(waiting, Head::failedToRead, () -> {
            TableState known = head.peek();
            boolean isAsked = known.sequencer() != null
                    && (!known.sequencer().equals(missed) || waiting.stream().anyMatch(reader -> reader.insists));
            LogEnd end = isAsked ? ask(known) : LogEnd.UNKNOWN;
            for (Reader reader : waiting) {
                reader.asked = known.sequencer();
                reader.end = end;
            }
        });
    }

    /** Asks again for what one answer could not hold, as long as that brings it nearer to the end that it was first told. */
    private LogEnd ask(TableState known) {
        Entry.Fence sequencer = Objects.requireNonNull(known.sequencer());
        SlotBatch batch = fetch(sequencer, known.slot());
        LogEnd end = batch == null ? LogEnd.UNKNOWN : batch.end();
        while (batch != null && batch.last() < end.confirmed() && head.peek().slot() >= batch.last()) {
            batch = fetch(sequencer, batch.last());
        }
        // The first question also proves the store and opens a connection, often in two cold processes.
        missed = !end.isKnown() && (!isRemote() || sequencer.equals(askedBefore)) ? sequencer : null;
        askedBefore = sequencer;
        askedNanos = nanoTime();
        return end;
    }

    /** Takes in the slots of one answer. Null if there is none, or it is damaged. */
    private @Nullable SlotBatch fetch(Entry.Fence sequencer, long after) {
        try {
            SlotBatch batch = SlotBatch.decode(answerOf(sequencer, after));
            return head.takeIn(sequencer, batch.last(), batch.slots()) ? batch : null;
        } catch (CorruptException e) {
            return null;
        }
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
}
