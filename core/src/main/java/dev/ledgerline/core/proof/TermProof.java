package dev.ledgerline.core.proof;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.io.SharedRead.Haste;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.snapshot.Storage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the store must show for an answer to rest on a term. Each question is one small request. A directory is asked them
 * in turn. A remote store is asked side by side, by reads that all of the table's requests share. Thread-safe.
 */
public final class TermProof {
    /** The first three say that nobody has set out to end the term. Most others find damage, and copies by hand. */
    public enum Question {
        /** One look, at both series of its records, answers it for all tables. */
        HAS_TENURE,
        /** These two take its place in format 4. */
        HAS_MARKER,
        HAS_NO_END,
        /** The store has not been emptied. */
        HAS_OWN_RECORD,
        /** A restore by hand can undo slots and spare the term. */
        HAS_SLOT,
        /** It also spares a slot that lands between its listing and its deletes. */
        HAS_SLOT_BEFORE,
        /** A copy that overwrites the fence spares the term's slots, but hides them from a replay. */
        HAS_OWN_FENCE,
        /** A term that has resigned gets no record, and a copy by hand can undo one. */
        HAS_NO_LATER_FENCE,
        /** A damaged log is replaced without a seal, and a paused heir may put its fence into a folder that was removed. */
        HAS_NO_LATER_RECORD;

        boolean concerns(Entry.Fence term) {
            return switch (this) {
                case HAS_TENURE -> term.tenure() != null;
                case HAS_MARKER, HAS_NO_END -> term.tenure() == null;
                default -> true;
            };
        }
    }

    /** Who asks which questions. */
    public enum Purpose {
        /** Begins after the read has arrived. */
        READ(
                Haste.USUAL,
                Question.HAS_TENURE,
                Question.HAS_MARKER,
                Question.HAS_NO_END,
                Question.HAS_SLOT,
                Question.HAS_NO_LATER_FENCE,
                Question.HAS_NO_LATER_RECORD),
        /**
         * The same at a sequencer with slots in flight, none of which ends its term. Only a takeover can have done that, which
         * leaves two records. The next fence is looked for beside those slots.
         */
        READ_AMID_WRITES(Haste.USUAL, Question.HAS_TENURE, Question.HAS_SLOT, Question.HAS_NO_LATER_RECORD),
        /** Is about the last confirmed slot. */
        BESIDE_WRITE(
                Haste.RELAXED,
                Question.HAS_OWN_RECORD,
                Question.HAS_SLOT,
                Question.HAS_SLOT_BEFORE,
                Question.HAS_OWN_FENCE,
                Question.HAS_NO_LATER_FENCE,
                Question.HAS_NO_LATER_RECORD),
        /** Begins once the slot is durable. */
        AFTER_WRITE(Haste.URGENT, Question.HAS_TENURE, Question.HAS_MARKER, Question.HAS_NO_END),
        /**
         * The same where the checks beside the write may not do. A term's first copy is all that shows the loss of its fence.
         * And what was seen at the start of a long write says little of its end.
         */
        AFTER_DOUBTFUL_WRITE(
                Haste.URGENT,
                Question.HAS_TENURE,
                Question.HAS_SLOT,
                Question.HAS_NO_LATER_FENCE,
                Question.HAS_NO_LATER_RECORD);

        private final Haste haste;

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<Question> questions;

        Purpose(Haste haste, Question... questions) {
            this.haste = haste;
            this.questions = List.of(questions);
        }

        private Stream<Question> about(Claim claim) {
            return questions.stream().filter(question -> question.concerns(claim.term()));
        }
    }

    /** That a term is the log's last, and that the log has this slot of it, which is confirmed or served. */
    public record Claim(Entry.Fence term, SlotId slot) {
        /** An answer about a later slot is the one that its asker would have got a moment later. */
        public boolean covers(Claim other) {
            return term.equals(other.term) && slot.number() >= other.slot.number();
        }
    }

    /** A read's proof that was made in turn, and held. They are numbered as they begin. */
    private record Held(long number, Claim claim) {}

    private final IoScheduler io;
    private final Log log;
    private final Liveness liveness;
    private final LogCheck check;
    private final Map<Question, SharedRead<Claim>> reads = new EnumMap<>(Question.class);
    private final AtomicLong begunInTurn = new AtomicLong();
    private volatile @Nullable Held lastHeld;

    public TermProof(Storage storage, Log log, Liveness liveness, LogCheck check) {
        this.io = storage.resources().io();
        this.log = log;
        this.liveness = liveness;
        this.check = check;
        for (Question question : Question.values()) {
            reads.put(question, io.share(claim -> ask(question, claim), Claim::covers));
        }
    }

    private boolean ask(Question question, Claim claim) {
        Entry.Fence term = claim.term();
        long number = claim.slot().number();
        return switch (question) {
            case HAS_TENURE -> liveness.lasts(term);
            case HAS_MARKER -> liveness.hasMarker(term);
            case HAS_NO_END -> liveness.hasNoEndRecord(term);
            case HAS_OWN_RECORD -> log.binding().isKept();
            case HAS_SLOT -> log.holds(claim.slot());
            case HAS_SLOT_BEFORE -> number <= log.terms().firstSlotOf(term.ordinal()) || log.isStored(number - 1);
            case HAS_OWN_FENCE -> !log.terms().isReplaced(term.ordinal());
            case HAS_NO_LATER_FENCE -> liveness.isOfLastTerm(term);
            case HAS_NO_LATER_RECORD -> !log.binding().hasSuccessor();
        };
    }

    /** Asks by shared reads, which begin after this call has. Their wait ends with false if the store does not tell. */
    public SharedRead.Wait begin(Purpose purpose, Claim claim) {
        SharedRead.Wait wait = io.newWait(purpose.haste);
        purpose.about(claim).forEach(question -> {
            if (question == Question.HAS_TENURE) {
                liveness.prove(claim.term(), wait);
            } else {
                wait.require(Objects.requireNonNull(reads.get(question)), claim);
            }
        });
        return wait;
    }

    /** Asks by requests of the caller's own, and throws if the store does not tell. Returns the questions that got a no. */
    public Set<Question> refuted(Purpose purpose, Claim claim) {
        Set<Question> refuted = ConcurrentHashMap.newKeySet();
        check.together(purpose.about(claim)
                .<Runnable>map(question -> () -> {
                    if (!ask(question, claim)) {
                        refuted.add(question);
                    }
                })
                .toArray(Runnable[]::new));
        return refuted;
    }

    /** Call it when a read arrives, for {@link #holdsInTurn}. */
    public long begunInTurn() {
        return begunInTurn.get();
    }

    /** A read's proof for a store that has no round trips. Another read's will do, if that began after this one had arrived. */
    public boolean holdsInTurn(long begunBefore, Claim claim) {
        Held other = lastHeld;
        if (other != null && other.number > begunBefore && other.claim.covers(claim)) {
            return true;
        }
        long number = begunInTurn.incrementAndGet();
        boolean holds = Purpose.READ.about(claim).allMatch(question -> ask(question, claim));
        if (holds) {
            lastHeld = new Held(number, claim);
        }
        return holds;
    }
}
