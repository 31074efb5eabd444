package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a table's sequencer stands with this process: the state machine that {@link Failover} drives. It asks nothing of the
 * store or a peer. Only timing depends on it. Thread-safe.
 *
 * <pre>
 * from                     to        when
 * (a term begins)          NEW
 * any                      SOUND     it carries a request out; or it answers a ping as sound, and has failed no request
 * NEW, SOUND, SILENT, MUTE TROUBLED  it answers, and reports trouble with the store
 * TROUBLED                 OUTDONE   this process's own write took a third of the time that it has waited
 * OUTDONE                  TROUBLED  it reports trouble after a long gap, so the count begins again
 * NEW, SOUND, TROUBLED     SILENT    a call or a ping goes unanswered
 * NEW, SOUND, SILENT       MUTE      its log grows while it does not answer
 *
 * state                    requests                   its term is ended
 * NEW                      are sent, after a ping     if it misses that ping, and a sequencer was just lost
 *                          if one was just lost
 * SOUND, TROUBLED          are sent, and keep waiting by the {@link Heirs} only, if two members miss it
 * SILENT, OUTDONE          wait for one more ping     by the heirs; else by a {@link LoneTakeover}, if its log stands still
 * MUTE                     likewise                   likewise; or if a third is reached; or by itself, on a complaint
 * </pre>
 */
final class SequencerState {
    /** A peer has waited about this long for the store before it says so. */
    static final Duration REPORTED_AFTER = Duration.ofSeconds(1);

    /** Reports that lie further apart are of different troubles. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofMillis(2500);

    private enum Phase {
        NEW,
        SOUND,
        TROUBLED,
        OUTDONE,
        SILENT,
        MUTE
    }

    private static final class Term {
        final Entry.Fence fence;
        final long seenNanos;
        Phase phase = Phase.NEW;

        @Nullable
        Long firstTriedNanos;

        long troubledNanos;
        long reportedNanos;
        boolean hasFailedRequest;

        Term(Entry.Fence fence, long seenNanos) {
            this.fence = fence;
            this.seenNanos = seenNanos;
        }

        boolean isTroubled() {
            return phase == Phase.TROUBLED || phase == Phase.OUTDONE;
        }
    }

    private final Platform platform;
    private final Map<String, Long> unansweredNanos = new HashMap<>();
    private @Nullable Term newest;
    private Entry.@Nullable Fence heard;
    private @Nullable String formerAddress;

    /** When the sequencer that used to answer last failed to, unless any has been heard or tried since. */
    private @Nullable Long lostNanos;

    SequencerState(Platform platform) {
        this.platform = platform;
    }

    /** Returns for how long this process has known of it. */
    synchronized Duration saw(Entry.Fence sequencer) {
        return since(termOf(sequencer).seenNanos);
    }

    /** A write is on its way to it. */
    synchronized void trying(Entry.Fence sequencer) {
        Term term = termOf(sequencer);
        if (term.firstTriedNanos == null) {
            term.firstTriedNanos = platform.nanoTime();
        }
    }

    /** It has carried a request out, or refused it for the request's own sake. */
    synchronized void served(Entry.Fence sequencer) {
        termOf(sequencer).phase = Phase.SOUND;
        noteHeard(sequencer);
    }

    synchronized void answeredAsSound(Entry.Fence sequencer) {
        Term term = termOf(sequencer);
        if (!term.isTroubled() || !term.hasFailedRequest || hasPassed(FORGOTTEN_AFTER, term.reportedNanos)) {
            term.phase = Phase.SOUND;
        }
        noteHeard(sequencer);
    }

    /** Returns for how long the store has kept it waiting, as far as this process knows. */
    synchronized Duration reportedTrouble(Entry.Fence sequencer, boolean hasFailedRequest) {
        Term term = termOf(sequencer);
        if (!term.isTroubled() || hasPassed(FORGOTTEN_AFTER, term.reportedNanos)) {
            term.phase = Phase.TROUBLED;
            term.troubledNanos = platform.nanoTime();
            term.hasFailedRequest = false;
        }
        term.reportedNanos = platform.nanoTime();
        term.hasFailedRequest |= hasFailedRequest;
        if (term.phase == Phase.TROUBLED) {
            noteHeard(sequencer);
        }
        return REPORTED_AFTER.plus(since(term.troubledNanos));
    }

    synchronized void outdone(Entry.Fence sequencer) {
        Term term = termOf(sequencer);
        if (term.phase == Phase.TROUBLED) {
            term.phase = Phase.OUTDONE;
        }
    }

    synchronized void missed(Entry.Fence sequencer) {
        Term term = termOf(sequencer);
        if (term.phase != Phase.OUTDONE && term.phase != Phase.MUTE) {
            term.phase = Phase.SILENT;
        }
        if (hasHeard(sequencer)) {
            lostNanos = platform.nanoTime();
        }
    }

    synchronized void wroteInSilence(Entry.Fence sequencer) {
        Term term = termOf(sequencer);
        if (!term.isTroubled()) {
            term.phase = Phase.MUTE;
        }
    }

    /** For any peer. */
    synchronized void leftUnanswered(String address) {
        unansweredNanos.put(address, platform.nanoTime());
    }

    /** This process has led since, or has had its one try at the successor. */
    synchronized void forgetLoss() {
        lostNanos = null;
    }

    /** Whether it is silent, mute or outdone. */
    synchronized boolean isSuspect(Entry.Fence sequencer) {
        Phase phase = termOf(sequencer).phase;
        return phase == Phase.SILENT || phase == Phase.MUTE || phase == Phase.OUTDONE;
    }

    synchronized boolean isMute(Entry.Fence sequencer) {
        return termOf(sequencer).phase == Phase.MUTE;
    }

    synchronized boolean isOutdone(Entry.Fence sequencer) {
        return termOf(sequencer).phase == Phase.OUTDONE;
    }

    /** Whether the first write for it was at least so long ago. */
    synchronized boolean hasBeenTriedFor(Entry.Fence sequencer, Duration period) {
        Long first = termOf(sequencer).firstTriedNanos;
        return first != null && hasPassed(period, first);
    }

    /** Whether it has answered at any time in its term. */
    synchronized boolean hasHeard(Entry.Fence sequencer) {
        return sequencer.equals(heard);
    }

    /** A term of this process's own was never heard. */
    synchronized boolean hasHeardItOrItsPredecessor(Entry.Fence sequencer) {
        Entry.Fence last = heard;
        return last != null && (last.equals(sequencer) || last.ordinal() + 1 == sequencer.ordinal());
    }

    /** The last sequencer that answered. */
    synchronized Entry.@Nullable Fence lastHeard() {
        return heard;
    }

    /** Where the sequencer before that one answered, if that was another coordinator. */
    synchronized @Nullable String formerAddress() {
        return formerAddress;
    }

    synchronized boolean hasLeftUnansweredWithin(String address, Duration period) {
        Long last = unansweredNanos.get(address);
        return last != null && since(last).compareTo(period) <= 0;
    }

    /** Whether this process has lost a sequencer so lately, and has heard none since. */
    synchronized boolean hasLostOneWithin(Duration period) {
        Long lost = lostNanos;
        return lost != null && since(lost).compareTo(period) <= 0;
    }

    /** Late news of a term that has been followed goes to a record that nobody keeps. */
    private Term termOf(Entry.Fence sequencer) {
        Term known = newest;
        if (known != null && known.fence.equals(sequencer)) {
            return known;
        }
        Term term = new Term(sequencer, platform.nanoTime());
        if (known == null || sequencer.ordinal() >= known.fence.ordinal()) {
            newest = term;
        }
        return term;
    }

    private void noteHeard(Entry.Fence sequencer) {
        Entry.Fence before = heard;
        if (before != null && !before.address().equals(sequencer.address())) {
            formerAddress = before.address();
        }
        heard = sequencer;
        lostNanos = null;
    }

    private Duration since(long nanos) {
        return Duration.ofNanos(platform.nanoTime() - nanos);
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return since(sinceNanos).compareTo(period) >= 0;
    }
}
