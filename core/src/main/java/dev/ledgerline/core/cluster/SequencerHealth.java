package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What this process has lately heard from a table's sequencer. Only timing depends on it. Thread-safe. */
final class SequencerHealth {
    private volatile Entry.@Nullable Fence heard;
    private volatile Entry.@Nullable Fence silent;
    private volatile Entry.@Nullable Fence silentWriter;
    private volatile @Nullable FirstTry firstTry;

    /** When the sequencer that used to answer last failed to, unless any has been heard or tried since. */
    private volatile @Nullable Long lostNanos;

    private volatile @Nullable String formerAddress;
    private final Map<String, Long> unansweredNanos = new ConcurrentHashMap<>();

    private record FirstTry(Entry.Fence sequencer, long nanos) {}

    void trying(Entry.Fence sequencer, long nowNanos) {
        if (!hasTriedSince(sequencer, nowNanos)) {
            firstTry = new FirstTry(sequencer, nowNanos);
        }
    }

    /** Whether the first write for it was at {@code nanos} or before. */
    boolean hasTriedSince(Entry.Fence sequencer, long nanos) {
        FirstTry first = firstTry;
        return first != null && first.sequencer().equals(sequencer) && nanos - first.nanos() >= 0;
    }

    /** The last sequencer that answered. */
    Entry.@Nullable Fence lastHeard() {
        return heard;
    }

    /** Where the sequencer before that one answered, if that was another coordinator. */
    @Nullable
    String formerAddress() {
        return formerAddress;
    }

    void leftUnanswered(String address, long nowNanos) {
        unansweredNanos.put(address, nowNanos);
    }

    /** Whether a question to that address timed out at {@code nanos} or later. */
    boolean hasLeftUnansweredSince(String address, long nanos) {
        Long last = unansweredNanos.get(address);
        return last != null && last - nanos >= 0;
    }

    /** Whether this process lost a sequencer at {@code nanos} or later, and has heard none since. */
    boolean hasLostOneSince(long nanos) {
        Long lost = lostNanos;
        return lost != null && lost - nanos >= 0;
    }

    void heard(Entry.Fence sequencer) {
        Entry.Fence before = heard;
        if (before != null && !before.address().equals(sequencer.address())) {
            formerAddress = before.address();
        }
        heard = sequencer;
        silent = null;
        silentWriter = null;
        lostNanos = null;
    }

    void missed(Entry.Fence sequencer, long nowNanos) {
        silent = sequencer;
        if (hasHeard(sequencer)) {
            lostNanos = nowNanos;
        }
    }

    void wroteInSilence(Entry.Fence sequencer) {
        silentWriter = sequencer;
    }

    /** Whether its log was seen to grow while it did not answer, and it has not answered since. */
    boolean hasWrittenInSilence(Entry.Fence sequencer) {
        return sequencer.equals(silentWriter);
    }

    /** Whether {@code sequencer} is new, and this process lost the one before it at {@code nanos} or later. */
    boolean followsOneLostSince(Entry.Fence sequencer, long nanos) {
        return hasLostOneSince(nanos) && !hasHeard(sequencer);
    }

    /** This process has led since, or has had its one try at the successor. */
    void forgetLoss() {
        lostNanos = null;
    }

    /** Whether it has answered at any time in its term. */
    boolean hasHeard(Entry.Fence sequencer) {
        return sequencer.equals(heard);
    }

    /** A term of this process's own was never heard. */
    boolean hasHeardItOrItsPredecessor(Entry.Fence sequencer) {
        Entry.Fence last = heard;
        return last != null && (last.equals(sequencer) || last.ordinal() + 1 == sequencer.ordinal());
    }

    /** Whether it failed to answer the last time. */
    boolean isOf(Entry.Fence sequencer) {
        return sequencer.equals(silent);
    }
}
