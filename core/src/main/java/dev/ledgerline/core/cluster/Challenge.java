package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Turns what a ping shows into a verdict. A peer that answers, but reports trouble with the store, would be followed by a
 * cold one on the same store. So it is given up only once the store has served this process three times as fast. Only
 * timing depends on it. Thread-safe.
 */
final class Challenge {
    private static final int TIMES_FASTER = 3;
    private static final Duration QUICK = SequencerState.REPORTED_AFTER.dividedBy(TIMES_FASTER);
    private static final Duration LOOKS_APART = Duration.ofMillis(10);

    private final TableLog table;
    private final Platform platform;
    private final Peers peers;
    private final StoreProbe probe;
    private final SequencerState state;

    Challenge(TableLog table, Peers peers, StoreProbe probe, SequencerState state) {
        this.table = table;
        this.platform = table.storage().platform();
        this.peers = peers;
        this.probe = probe;
        this.state = state;
    }

    /** Whether to give it up, by what is known now. Does not wait. */
    boolean givesUp(Entry.Fence sequencer, Health health) {
        if (health == Health.SILENT) {
            return true;
        } else if (!table.head().peek().isSequencedBy(sequencer.term())) {
            // Its term has ended, which one without its store cannot find out.
            return health != Health.SOUND;
        } else if (health == Health.SOUND) {
            state.answeredAsSound(sequencer);
            return false;
        }
        Duration waited = state.reportedTrouble(sequencer, false);
        if (isFaster(health, waited)) {
            state.outdone(sequencer);
        }
        return state.isOutdone(sequencer);
    }

    /** The same for an heir that is asked from now on. */
    Predicate<Health> ofHeir() {
        long askedNanos = platform.nanoTime();
        return health -> {
            Duration waited = Collections.max(
                    List.of(SequencerState.REPORTED_AFTER, Duration.ofNanos(platform.nanoTime() - askedNanos)));
            return health == Health.SILENT || (health != Health.SOUND && isFaster(health, waited));
        };
    }

    /** Whether it answers a ping, and any trouble that it reports would be this process's too. */
    boolean keeps(Entry.Fence sequencer) {
        return keeps(sequencer, peers.health(sequencer.address(), table.name()));
    }

    /** The same with a short ping. */
    boolean keepsPromptly(Entry.Fence sequencer) {
        return keeps(sequencer, peers.promptHealth(sequencer.address(), table.name()));
    }

    /** The same for one that has replied that the store failed a request. */
    boolean keepsAfterFailure(Entry.Fence sequencer) {
        boolean isStoreless = peers.promptHealth(sequencer.address(), table.name()) == Health.STORELESS;
        state.reportedTrouble(sequencer, true);
        return keeps(sequencer, isStoreless ? Health.STORELESS : Health.STUCK);
    }

    /** Whether to send a write to a suspect. Only its answer to that clears it, since a mended network passes pings first. */
    boolean allowsTry(Entry.Fence suspect, Health health) {
        return health == Health.SOUND || keeps(suspect, health);
    }

    /** Waits for a probe that may yet turn out quick. */
    private boolean keeps(Entry.Fence sequencer, Health health) {
        boolean givesUp = givesUp(sequencer, health);
        boolean isProbing = health != Health.SOUND;
        while (isProbing && !givesUp) {
            isProbing = probe.mayFinishWithin(QUICK);
            if (isProbing) {
                platform.sleep(LOOKS_APART);
            }
            givesUp = givesUp(sequencer, health);
        }
        return !givesUp;
    }

    /** Amid SlowDowns, or while its own calls queue, a quick write is luck. But a peer that gets no answer at all is cut off. */
    private boolean isFaster(Health health, Duration waited) {
        if (health == Health.STUCK
                && (table.storage().store().isThrottled()
                        || table.storage().resources().io().wasShortLately())) {
            return false;
        }
        Duration own = probe.measure(table, health == Health.STORELESS);
        return own != null && own.multipliedBy(TIMES_FASTER).compareTo(waited) <= 0;
    }
}
