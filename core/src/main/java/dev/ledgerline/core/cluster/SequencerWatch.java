package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Witnesses;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a sequencer that has gone before any write has to find that out, and so that background work goes on while
 * nobody writes. One thread at a time.
 */
public final class SequencerWatch {
    private static final Duration IN_USE_FOR = Duration.ofSeconds(10);
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(5);
    /** One that was never reached may be working behind a partition, and would only take the table back. */
    private static final Duration STRANGERS_GRACE = Duration.ofMinutes(5);

    private final Storage storage;
    private final Head head;
    private final Platform platform;
    private final Router router;
    private final Peers peers;
    private Entry.@Nullable Fence watched;
    private Entry.@Nullable Fence witnessed;
    private Entry.@Nullable Fence questioned;
    private boolean isFirstWatched;
    private long watchedSinceNanos;
    private long version = -1;
    private long changedNanos;
    private long lookedNanos;

    public SequencerWatch(TableLog table, Router router, Peers peers) {
        this.storage = table.storage();
        this.head = table.head();
        this.platform = table.storage().platform();
        this.router = router;
        this.peers = peers;
        this.lookedNanos = platform.nanoTime();
    }

    public void look() {
        router.noteTerm();
        TableState state = head.peek();
        if (peers.self().isEmpty() || state.identity() == null || head.leads(state) || !isTimeToLook(state)) {
            return;
        }
        Entry.Fence sequencer = state.sequencer();
        if (sequencer == null || sequencer.address().equals(peers.self())) {
            router.takeOver(state);
            return;
        }
        if (!sequencer.equals(watched)) {
            isFirstWatched = watched == null;
            watched = sequencer;
            watchedSinceNanos = platform.nanoTime();
        }
        long askedNanos = platform.nanoTime();
        if (!sequencer.address().isEmpty() && router.keeps(sequencer)) {
            router.health().heard(sequencer);
            if (!sequencer.equals(witnessed)) {
                Witnesses.join(storage, sequencer, peers.self());
                witnessed = sequencer;
            }
            // A ping tells only that something lives at the address. A write finds out at once what that is.
            if (!sequencer.equals(questioned) && hasPassed(STRANGERS_GRACE, watchedSinceNanos)) {
                router.deposeIfImpostor(sequencer);
                questioned = sequencer;
            }
            return;
        }
        router.health().missed(sequencer, platform.nanoTime());
        if (router.health().hasHeard(sequencer)
                || isOfEarlierCluster(sequencer)
                || hasPassed(STRANGERS_GRACE, watchedSinceNanos)) {
            router.deposeIfQuiet(sequencer, askedNanos);
        }
    }

    /** Reads are ten times as slow without a sequencer. Only the first is taken for dead, so no table goes back and forth. */
    private boolean isOfEarlierCluster(Entry.Fence sequencer) {
        return isFirstWatched && peers.suspicion(sequencer.address()) >= 1;
    }

    private boolean isTimeToLook(TableState state) {
        // Until a distant table has a sequencer, each of its reads takes ten requests in turn.
        boolean isUrgent = version < 0 && storage.store().isRemote();
        if (state.version() != version) {
            // A table that has only just been opened has not been seen to change.
            changedNanos = platform.nanoTime() - (version < 0 ? IN_USE_FOR.toNanos() : 0);
            version = state.version();
        }
        boolean due = isUrgent || !hasPassed(IN_USE_FOR, changedNanos) || hasPassed(IDLE_PERIOD, lookedNanos);
        lookedNanos = due ? platform.nanoTime() : lookedNanos;
        return due;
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos >= period.toNanos();
    }
}
