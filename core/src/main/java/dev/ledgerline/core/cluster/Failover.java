package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Callers;
import dev.ledgerline.core.proof.Fences;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes every event that concerns a table's sequencer, moves the {@link SequencerState}, and acts as that says: first
 * through the {@link Heirs}, then by a {@link LoneTakeover}. Only timing depends on it. Thread-safe.
 */
final class Failover {
    private static final Logger LOG = LoggerFactory.getLogger(Failover.class);
    private static final Duration IN_USE_FOR = Duration.ofSeconds(10);
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(5);
    private static final Duration ABSTAIN_FOR = Duration.ofSeconds(2);

    /** One that was never reached may be working behind a partition, and would only take the table back. */
    private static final Duration STRANGERS_GRACE = Duration.ofMinutes(5);

    /** Reaches the same table in another process. */
    interface Line {
        /** Has it {@link #consider} the motion, and throws unless it agrees. */
        long call(String address, Heirs.Motion motion);

        void tell(String address, Heirs.Motion motion);

        /** Asks the sequencer as of {@code known} to write the next fence. Tells nothing of the outcome. */
        void askForFence(TableState known, Entry.Fence next);

        /** Has it run {@link #onComplaint}. */
        void complain(Entry.Fence sequencer);

        /** Whether the process at its address says that it is not that sequencer. */
        boolean disowns(Entry.Fence sequencer);
    }

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Peers peers;
    private final Line line;
    private final SequencerState state;
    private final Challenge challenge;
    private final Heirs heirs;
    private final LoneTakeover alone;

    // Only the thread that watches uses these.
    private Entry.@Nullable Fence firstWatched;
    private Entry.@Nullable Fence witnessed;
    private Entry.@Nullable Fence questioned;
    private long version = -1;
    private long changedNanos;
    private long lookedNanos;

    Failover(TableLog table, Peers peers, Members members, StoreProbe probe, StoreProof proof, Line line) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.line = line;
        this.state = new SequencerState(platform);
        this.challenge = new Challenge(table, peers, probe, state);
        TakeoverLog log = new TakeoverLog(table);
        this.heirs = new Heirs(table, peers, members, proof, state, log, line);
        this.alone = new LoneTakeover(table, peers, members, state, challenge, log, line);
        this.lookedNanos = platform.nanoTime();
    }

    /** Throws unless a write is to be sent to it. */
    void beforeWrite(Entry.Fence sequencer, long startNanos) {
        state.trying(sequencer);
        if ((peers.suspicion(sequencer.address()) >= 1 && heirs.outlast(sequencer))
                || alone.deposeSilentSuccessor(sequencer)) {
            throw new NotSequencerException();
        }
        if (state.isSuspect(sequencer) && !alone.isAliveAfterAll(sequencer)) {
            // It may hear this process without being heard, and each request sent would keep its log moving.
            throw alone.depose(sequencer, startNanos) || !state.isSuspect(sequencer)
                    ? new NotSequencerException()
                    : LedgerlineException.busy(
                            "The table's sequencer does not answer this coordinator. Nothing was written. Try another.");
        }
    }

    /** When a call that waits for it is to end. */
    Predicate<Health> givingUp(Entry.Fence sequencer) {
        return health -> challenge.givesUp(sequencer, health);
    }

    /** The same for a call about a motion. */
    Predicate<Health> givingUpHeir() {
        return challenge.ofHeir();
    }

    void onAnswer(Entry.Fence sequencer) {
        state.served(sequencer);
    }

    void onDisowned(Entry.Fence sequencer) {
        alone.replace(sequencer);
    }

    /** It has replied that the store failed a write. Returns whether its term has ended. */
    boolean onStoreFailure(Entry.Fence sequencer, long sinceNanos) {
        boolean isKept = head.peek().isSequencedBy(sequencer.term()) && challenge.keepsAfterFailure(sequencer);
        return isKept ? heirs.outlast(sequencer) : onNoAnswer(sequencer, sinceNanos);
    }

    /** Returns whether its term has ended. */
    boolean onNoAnswer(Entry.Fence sequencer, long sinceNanos) {
        return heirs.outlast(sequencer) || alone.depose(sequencer, sinceNanos);
    }

    /** For a read that got no word. See {@link Heirs#outlast}. */
    boolean outlast(Entry.Fence sequencer) {
        return heirs.outlast(sequencer);
    }

    /** See {@link LoneTakeover#deposeIfQuiet}. */
    boolean deposeIfQuiet(Entry.Fence silent, long sinceNanos) {
        return heirs.outlast(silent) || alone.deposeIfQuiet(silent, sinceNanos);
    }

    void takeOver(TableState seen, String reason) {
        alone.takeVacant(seen, reason);
    }

    long consider(Heirs.Motion motion) {
        return heirs.consider(motion);
    }

    /**
     * Where no third coordinator can tell which side is at fault, a complaint that arrives shows which direction still
     * works. So this process stands down if it reaches neither the one that complains, in two tries, nor any other.
     */
    void onComplaint(Entry.Fence own, String complainer) {
        Stream<String> others = Callers.of(table.storage(), own).stream()
                .filter(address -> !address.equals(complainer) && !address.equals(peers.self()));
        boolean isHeard = Stream.concat(Stream.of(complainer, complainer), others)
                .anyMatch(address ->
                        peers.promptHealth(address, table.name()) == Health.SOUND || peers.hasJustReplied(address));
        // One that was deposed unawares has nothing to give up, and may be the next to be needed.
        if (!isHeard && head.look().isSequencedBy(own.term())) {
            LOG.warn("Giving {} up: {} reaches this coordinator, which reaches no other.", table.name(), complainer);
            table.takeover().standDown(ABSTAIN_FOR);
        }
    }

    boolean handOver() {
        TableState known = head.peek();
        return head.leads(known) && heirs.handOver(Objects.requireNonNull(known.sequencer()));
    }

    boolean isHeirOf(Entry.Fence sequencer) {
        return heirs.of(sequencer).indexOf(peers.self()) == 0;
    }

    /** See {@link LoneTakeover#hasFailed}. */
    boolean hasFailed(Entry.Fence sequencer) {
        return alone.hasFailed(sequencer);
    }

    boolean isSuspect(Entry.Fence sequencer) {
        return state.isSuspect(sequencer);
    }

    /** Puts a reader's question to a sequencer. Amid a failover it gets the time of a short ping, counts as one, and is not repeated. */
    byte[] ask(String address, Duration patience, Function<Duration, byte[]> question) {
        Duration shortPing = LoneTakeover.QUIET;
        long startNanos = platform.nanoTime();
        boolean isAmidFailover = state.hasLostOneWithin(LoneTakeover.FAILOVER);
        if (isAmidFailover && isSilent(address)) {
            return new byte[0];
        }
        byte[] answer = question.apply(isAmidFailover && patience.compareTo(shortPing) > 0 ? shortPing : patience);
        if (answer.length == 0 && hasPassed(shortPing, startNanos)) {
            state.leftUnanswered(address);
        }
        return answer;
    }

    /** Whether a question to that address has just timed out, so that another would only prolong a failover. */
    boolean isSilent(String address) {
        return alone.isSilent(address);
    }

    /**
     * Replaces a sequencer that has gone before any write has to find that out, and so that background work goes on while
     * nobody writes. One thread at a time.
     */
    void watch() {
        TableState known = head.peek();
        Entry.Fence sequencer = known.sequencer();
        Duration age = sequencer == null ? Duration.ZERO : state.saw(sequencer);
        if (peers.self().isEmpty() || known.identity() == null || head.leads(known) || !isTimeToLook(known)) {
            return;
        }
        if (sequencer == null || sequencer.address().equals(peers.self()) || isLeftBehind(sequencer)) {
            takeOver(known, LoneTakeover.UNATTENDED);
            return;
        }
        firstWatched = Objects.requireNonNullElse(firstWatched, sequencer);
        boolean isGraceOver = age.compareTo(STRANGERS_GRACE) >= 0;
        long askedNanos = platform.nanoTime();
        if (!sequencer.address().isEmpty() && challenge.keeps(sequencer)) {
            if (!sequencer.equals(witnessed)) {
                Callers.join(table.storage(), sequencer, peers.self());
                witnessed = sequencer;
            }
            // A ping tells only that something lives at the address. A write finds out at once what that is.
            if (isGraceOver && !sequencer.equals(questioned)) {
                deposeIfImpostor(sequencer);
                questioned = sequencer;
            }
            return;
        }
        state.missed(sequencer);
        if (state.hasHeard(sequencer) || isOfEarlierCluster(sequencer) || isGraceOver) {
            deposeIfQuiet(sequencer, askedNanos);
        }
    }

    /** A process that has outlived its tenure begins new terms only in the tables that are awake there. */
    private boolean isLeftBehind(Entry.Fence sequencer) {
        return head.liveness().sinceEndOfTenure(sequencer.asTerm()).compareTo(Fences.WRITTEN_WITHIN.multipliedBy(2))
                        >= 0
                && peers.suspicion(sequencer.address()) < 1;
    }

    private void deposeIfImpostor(Entry.Fence sequencer) {
        try {
            if (line.disowns(sequencer)) {
                onDisowned(sequencer);
            }
        } catch (PeerRefusalException | PeerUnreachableException e) {
            deposeIfQuiet(sequencer, platform.nanoTime());
        }
    }

    /** Reads are ten times as slow without a sequencer. Only the first is taken for dead, so no table goes back and forth. */
    private boolean isOfEarlierCluster(Entry.Fence sequencer) {
        return sequencer.equals(firstWatched) && peers.suspicion(sequencer.address()) >= 1;
    }

    private boolean isTimeToLook(TableState known) {
        // Until a distant table has a sequencer, each of its reads takes ten requests in turn.
        boolean isUrgent = version < 0 && table.storage().store().isRemote();
        if (known.version() != version) {
            // A table that has only just been opened has not been seen to change.
            changedNanos = platform.nanoTime() - (version < 0 ? IN_USE_FOR.toNanos() : 0);
            version = known.version();
        }
        boolean due = isUrgent || !hasPassed(IN_USE_FOR, changedNanos) || hasPassed(IDLE_PERIOD, lookedNanos);
        lookedNanos = due ? platform.nanoTime() : lookedNanos;
        return due;
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos >= period.toNanos();
    }
}
