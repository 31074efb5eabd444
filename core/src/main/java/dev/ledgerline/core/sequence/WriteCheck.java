package dev.ledgerline.core.sequence;

import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.TermProof;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.proof.TermProof.Purpose;
import dev.ledgerline.core.proof.TermProof.Question;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Set;

/**
 * Tells whether a sequencer may answer. Its writes succeed even once it has been deposed, and nothing shows when one lands
 * but its reply. So its term is proven after it. The checks for damage run beside both. Thread-safe.
 */
final class WriteCheck {
    /** Longer than nearly any write. Only the detection of damage depends on it. */
    private static final Duration LONG_WRITE = Duration.ofMillis(500);

    private final boolean isRemote;
    private final Log log;
    private final Head head;
    private final LogCheck check;
    private final Liveness liveness;
    private final Entry.Fence term;
    private final SlotId fence;
    private final TermProof proof;
    private final Platform platform;

    WriteCheck(Storage storage, Log log, Head head, Entry.Fence term, SlotId fence) {
        this.platform = storage.platform();
        this.isRemote = storage.store().isRemote();
        this.log = log;
        this.head = head;
        this.check = head.check();
        this.liveness = head.liveness();
        this.term = term;
        this.fence = fence;
        this.proof = head.proof();
    }

    /**
     * Comes before a draft. In a directory it costs no round trip to keep a slot from landing behind a hole. A sequencer
     * whose term has ended leaves its successor the time to take over.
     */
    boolean mayFollow(SlotId confirmed) {
        check.requireRunning();
        if (liveness.isGone(term)) {
            TableState known = head.peek();
            if (known.termOrdinal() == term.ordinal()) {
                awaitVerdict(known);
            }
            return false;
        }
        return isRemote || check.requireBase(confirmed);
    }

    /**
     * Runs {@code write}, and returns whether the log has its slot. If not, it never will.
     *
     * @param result the state at the end of that slot
     * @throws CorruptException if the log lacks the slot that was {@code confirmed} when this one was sent
     */
    boolean isInLog(SlotId confirmed, TableState result, Runnable write) {
        return leadsAfter(confirmed, write) || awaitVerdict(result);
    }

    /** For an answer that wrote nothing. Whether no other term has begun. */
    boolean isEnd(SlotId confirmed) {
        return leadsAfter(confirmed, () -> {}) || mayFollow(confirmed);
    }

    private boolean leadsAfter(SlotId confirmed, Runnable write) {
        Claim claim = new Claim(term, confirmed);
        long startNanos = platform.nanoTime();
        check.together(
                () -> {
                    write.run();
                    stopIfDamaged(refuted(afterWrite(confirmed, startNanos), claim), confirmed);
                },
                () -> stopIfDamaged(refuted(Purpose.BESIDE_WRITE, claim), confirmed));
        check.requireRunning();
        if (log.binding().hasEnded()) {
            throw new TableEndedException(log.binding().name());
        }
        return !liveness.isGone(term);
    }

    /** A directory is checked for damage after each write. */
    private Purpose afterWrite(SlotId confirmed, long startNanos) {
        boolean isDoubtful = confirmed.equals(fence) || platform.nanoTime() - startNanos > LONG_WRITE.toNanos();
        return isRemote && term.tenure() != null && isDoubtful ? Purpose.AFTER_DOUBTFUL_WRITE : Purpose.AFTER_WRITE;
    }

    /** A shared read that fails does not say why, and may have been about a later slot. */
    private Set<Question> refuted(Purpose purpose, Claim claim) {
        return isRemote && proof.begin(purpose, claim).await() ? Set.of() : proof.refuted(purpose, claim);
    }

    /** The binding and the {@link Liveness} remember the other answers themselves. */
    private void stopIfDamaged(Set<Question> refuted, SlotId confirmed) {
        if (refuted.contains(Question.HAS_SLOT)) {
            check.requireBase(confirmed);
        }
        if (refuted.contains(Question.HAS_SLOT_BEFORE)) {
            check.requireBase(new SlotId(confirmed.number() - 1, null));
        }
        if (refuted.contains(Question.HAS_OWN_FENCE)) {
            check.require(fence);
        }
    }

    private boolean awaitVerdict(TableState result) {
        check.together(log.binding()::requireInForce, check::heedNotices);
        return head.fences().awaitVerdict(result);
    }
}
