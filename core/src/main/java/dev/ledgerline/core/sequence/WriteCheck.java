package dev.ledgerline.core.sequence;

import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.Marker;
import dev.ledgerline.core.proof.SharedChecks;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Tells whether a sequencer may answer. Its writes succeed even once it has been deposed, and nothing shows when one lands
 * but its reply. So the marker is read after it. The checks for damage run beside both. Thread-safe.
 */
final class WriteCheck {
    private final boolean isRemote;
    private final Log log;
    private final Head head;
    private final LogCheck check;
    private final Marker marker;
    private final Entry.Fence term;
    private final SlotId fence;
    private final boolean isCondemned;
    private final SharedChecks<Entry.Fence> shared;

    /** The checks ask about this slot, so that one read serves all writes in flight. */
    private final AtomicReference<SlotId> newestConfirmed;

    /** What {@link #lookForDamage} asks, hedged so that the slowest of them seldom outlasts the write. */
    private final List<SharedChecks<Entry.Fence>.Check> soundness;

    WriteCheck(Storage storage, Log log, Head head, Entry.Fence term, SlotId fence, boolean isCondemned) {
        this.isCondemned = isCondemned;
        this.isRemote = storage.store().isRemote();
        this.log = log;
        this.head = head;
        this.check = head.check();
        this.marker = head.marker();
        this.term = term;
        this.fence = fence;
        this.newestConfirmed = new AtomicReference<>(fence);
        this.shared = new SharedChecks<>(storage.platform(), storage.resources().io()::isScarce);
        this.soundness = List.of(
                shared.newCheck(same -> log.binding().isKept()),
                shared.newCheck(same -> log.holds(newestConfirmed())),
                shared.newCheck(same ->
                        log.isStored(Math.max(fence.number(), newestConfirmed().number() - 1))),
                shared.newCheck(same -> !log.terms().isReplaced(term.ordinal())),
                shared.newCheck(same -> marker.isOfLastTerm(term)));
    }

    /**
     * Comes before a draft. In a directory it costs no round trip to keep a slot from landing behind a hole. A sequencer
     * without its marker leaves its successor the time to take over.
     */
    boolean mayFollow(SlotId confirmed) {
        check.requireRunning();
        if (marker.isGone(term)) {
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
        AtomicBoolean isMarked = new AtomicBoolean();
        check.together(
                () -> {
                    write.run();
                    isMarked.set(isMarked());
                },
                () -> {
                    if (!isRemote || !seemsSound(confirmed)) {
                        lookForDamage(confirmed);
                    }
                });
        check.requireRunning();
        if (log.binding().hasEnded()) {
            throw new TableEndedException(log.binding().name());
        }
        return isMarked.get() && !marker.isGone(term);
    }

    private SlotId newestConfirmed() {
        return Objects.requireNonNull(newestConfirmed.get());
    }

    private boolean seemsSound(SlotId confirmed) {
        newestConfirmed.accumulateAndGet(confirmed, (known, own) -> own.number() > known.number() ? own : known);
        SharedChecks<Entry.Fence>.Proof proof = shared.newProof(term, SharedChecks.Haste.BESIDE_WRITE);
        soundness.forEach(proof::require);
        return proof.await();
    }

    private void lookForDamage(SlotId confirmed) {
        check.together(
                // Whatever this finds, the binding remembers.
                log.binding()::isKept,
                () -> check.requireBase(confirmed),
                () -> {
                    // A restore by hand spares a slot that lands between its listing and its deletes.
                    if (confirmed.number() > fence.number()) {
                        check.requireBase(new SlotId(confirmed.number() - 1, null));
                    }
                },
                () -> {
                    // A copy by hand that overwrites the fence spares this term's slots, but hides them from a replay.
                    if (log.terms().isReplaced(term.ordinal())) {
                        check.require(fence);
                    }
                },
                () -> marker.isOfLastTerm(term));
    }

    private boolean isMarked() {
        if (isCondemned) {
            return check.allOf(() -> marker.exists(term), () -> !log.binding().hasSuccessor());
        }
        return (isRemote
                        && marker.beginProof(term, SharedChecks.Haste.AFTER_WRITE)
                                .await())
                || marker.exists(term);
    }

    private boolean awaitVerdict(TableState result) {
        check.together(log.binding()::requireInForce, check::heedNotices);
        return head.fences().awaitVerdict(result);
    }
}
