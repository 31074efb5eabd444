package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Witnesses;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this process takes a table from its sequencer. Only timing depends on it. Thread-safe.
 *
 * <p>A sequencer that is still writing is deposed only by a process that still reaches a third, and either used to
 * reach it or finds that nobody has. So coordinators that are cut off from each other do not take the table back and
 * forth, but send their clients elsewhere.
 */
final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final Duration QUIET = Duration.ofMillis(250);
    /** Longer than a full collection of a small heap, or the pause with which a busy term begins. */
    private static final Duration LONG_QUIET = Duration.ofMillis(1500);

    private static final Duration LOOKS_APART = Duration.ofMillis(100);
    private static final Duration TIME_TO_BE_WITNESSED = Duration.ofSeconds(1);
    private static final Duration FAILOVER = Duration.ofSeconds(3);
    private static final int FENCE_RACES = 3;

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Peers peers;
    private final SequencerHealth health;
    private final Muteness muteness;
    private final Challenge challenge;
    private final BooleanSupplier missesAll;
    private final Consumer<Entry.Fence> complain;
    private final Lock trying;
    private volatile @Nullable Trial lastTrial;
    private volatile @Nullable Long aloneNanos;

    /** One try at deposing a sequencer, whose outcome serves all the writes that waited while it ran. */
    private record Trial(long number, Entry.Fence silent, BooleanSupplier outcome) {}

    Succession(
            TableLog table,
            Peers peers,
            SequencerHealth health,
            Muteness muteness,
            Challenge challenge,
            BooleanSupplier missesAll,
            Consumer<Entry.Fence> complain) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.health = health;
        this.muteness = muteness;
        this.challenge = challenge;
        this.missesAll = missesAll;
        this.complain = complain;
        this.trying = platform.newLock();
    }

    void takeOver(TableState seen) {
        try {
            table.takeover().attempt(seen, peers.self());
            if (head.leads(head.peek())) {
                health.forgetLoss();
            }
        } catch (LedgerlineException e) {
            // A coordinator's trouble with the store is no answer to a client's request, which may be a repeat.
            throw e.code() == ErrorCode.BAD_REQUEST && !peers.self().isEmpty() ? new StoreException(e.detail(), e) : e;
        }
    }

    /** For a term that the process at its address has disowned. Usually the log has moved on already. */
    void replace(Entry.Fence disowned) {
        TableState state = lookIn(disowned);
        if (state != null) {
            LOG.info("{} does not sequence {} of this store.", disowned.address(), table.name());
            takeOver(state);
        }
    }

    boolean canCall(String address) {
        return !address.isEmpty() && !peers.self().isEmpty() && !address.equals(peers.self());
    }

    /** Puts a reader's question to a sequencer. Amid a failover it gets the time of a short ping, counts as one, and is not repeated. */
    byte[] ask(String address, Duration patience, Function<Duration, byte[]> question) {
        long startNanos = platform.nanoTime();
        boolean isAmidFailover = health.hasLostOneSince(startNanos - FAILOVER.toNanos());
        if (isAmidFailover && isSilent(address)) {
            return new byte[0];
        }
        byte[] answer = question.apply(isAmidFailover && patience.compareTo(QUIET) > 0 ? QUIET : patience);
        long nowNanos = platform.nanoTime();
        if (answer.length == 0 && nowNanos - startNanos >= QUIET.toNanos()) {
            health.leftUnanswered(address, nowNanos);
        }
        return answer;
    }

    /** Whether a question to that address has just timed out, so that another would only prolong a failover. */
    boolean isSilent(String address) {
        return health.hasLeftUnansweredSince(address, platform.nanoTime() - TIME_TO_BE_WITNESSED.toNanos());
    }

    /** For a write that has waited since {@code sinceNanos}. Returns whether {@code silent} is out of the way. */
    boolean depose(Entry.Fence silent, long sinceNanos) {
        health.missed(silent, platform.nanoTime());
        if (!head.peek().isSequencedBy(silent.term())) {
            return true;
        }
        if (muteness.isTimeToComplain()) {
            complain.accept(silent);
        }
        return joinTrial(silent, sinceNanos)
                || (health.isOf(silent) ? muteness.awaitEnd(silent) : lookIn(silent) == null);
    }

    private boolean joinTrial(Entry.Fence silent, long sinceNanos) {
        Trial before = lastTrial;
        LockWaits.await(trying, "replacing the sequencer");
        try {
            Trial trial = lastTrial;
            if (trial == null
                    || Objects.equals(trial, before)
                    || !trial.silent().equals(silent)) {
                trial = new Trial(trial == null ? 0 : trial.number() + 1, silent, outcomeOfTrial(silent, sinceNanos));
                lastTrial = trial;
            }
            return trial.outcome().getAsBoolean();
        } finally {
            trying.unlock();
        }
    }

    private BooleanSupplier outcomeOfTrial(Entry.Fence silent, long sinceNanos) {
        try {
            boolean mayJudge = !wasAloneLately();
            BooleanSupplier isPlainlyCutOff = () -> mayJudge
                    && health.hasHeard(silent)
                    && reachesWitnessOf(silent, this::answersPromptly)
                    && !isBack(silent);
            boolean isGone = depose(silent, sinceNanos, isPlainlyCutOff)
                    || (mayJudge && isCutOff(silent) && outrun(silent))
                    || outlastPause(silent);
            return () -> isGone;
        } catch (LedgerlineException e) {
            return () -> {
                throw e;
            };
        }
    }

    /**
     * Waits out the longer quiet that a process which reaches nobody allows. If the others are frozen, a client that it
     * refused would first wait for each of them. Returns whether the term has ended.
     */
    private boolean outlastPause(Entry.Fence silent) {
        if (!missesAll.getAsBoolean() || !mayServeOthers(silent)) {
            return false;
        }
        TableState last = lookIn(silent);
        while (last != null && mayServeOthers(silent)) {
            platform.sleep(LOOKS_APART);
            TableState next = lookIn(silent);
            if (next != null && (next.slot() != last.slot() || !missesAll.getAsBoolean())) {
                return false;
            }
            last = next;
        }
        if (last != null) {
            takeOver(last);
        }
        return lookIn(silent) == null;
    }

    /**
     * A third that answers may only mean that this process's own network has been mended, so it is asked again. One
     * that replies that it is stuck, while its log moves, is working off a backlog.
     */
    private boolean isCutOff(Entry.Fence silent) {
        return (health.hasHeard(silent) ? reachesWitnessOf(silent, peers::isAlive) : wasMuteFromTheStart(silent))
                && !isBack(silent)
                && !peers.hasJustReplied(silent.address());
    }

    /**
     * Returns false if {@code silent} is still writing slots. The time since {@code sinceNanos}, in which it did not
     * answer, counts towards the wait if the log stood still then too.
     */
    boolean deposeIfQuiet(Entry.Fence silent, long sinceNanos) {
        return depose(silent, sinceNanos, () -> false);
    }

    /** @param isCutOff asked during the wait for a quiet log, if the log has moved in the silence and so may go on */
    private boolean depose(Entry.Fence silent, long sinceNanos, BooleanSupplier isCutOff) {
        TableState before = lookIn(silent);
        if (before == null) {
            return true;
        }
        long lookedNanos = platform.nanoTime();
        TableState after = before;
        if (lookedNanos - sinceNanos < 2 * QUIET.toNanos()) {
            platform.sleep(QUIET);
            after = lookIn(silent);
        } else if (head.sinceLogGrew().compareTo(QUIET) < 0) {
            if (isCutOff.getAsBoolean()) {
                return outrun(silent);
            }
            platform.sleep(QUIET.minusNanos(Math.min(QUIET.toNanos(), platform.nanoTime() - lookedNanos)));
            after = lookIn(silent);
        }
        if (after != null && after.slot() != before.slot()) {
            health.wroteInSilence(silent);
        } else if (after != null && !mayServeOthers(silent)) {
            takeOver(after);
            return lookIn(silent) == null;
        }
        return after == null;
    }

    /** A process that is cut off tries again and again, and so would meet any short pause of a working sequencer. */
    private boolean mayServeOthers(Entry.Fence silent) {
        return (health.hasWrittenInSilence(silent) || !health.hasHeardItOrItsPredecessor(silent))
                && head.sinceLogGrew().compareTo(LONG_QUIET) < 0
                && wasAloneLately();
    }

    /** When its network is mended, one peer answers before the other, which says nothing against that one. */
    private boolean wasAloneLately() {
        if (missesAll.getAsBoolean()) {
            aloneNanos = platform.nanoTime();
        }
        Long alone = aloneNanos;
        return alone != null && platform.nanoTime() - alone < FAILOVER.toNanos();
    }

    /** The end of the log, or null if {@code term} has ended. */
    private @Nullable TableState lookIn(Entry.Fence term) {
        TableState end = head.peek().isSequencedBy(term.term()) ? head.look() : null;
        return end != null && end.isSequencedBy(term.term()) ? end : null;
    }

    /** Takes the table from a sequencer whose log moves. Returns whether its term has ended. */
    private boolean outrun(Entry.Fence silent) {
        for (int race = 0; race < FENCE_RACES; race++) {
            TableState state = lookIn(silent);
            if (state == null) {
                return true;
            }
            takeOver(state);
        }
        return false;
    }

    /**
     * Writes that have just waited out one sequencer give its successor two short pings instead of another second. That
     * happens once for each loss, and never to one that has led since, so the table does not go back and forth.
     */
    boolean deposeSilentSuccessor(Entry.Fence successor) {
        long nowNanos = platform.nanoTime();
        int pings =
                health.hasLeftUnansweredSince(successor.address(), nowNanos - TIME_TO_BE_WITNESSED.toNanos()) ? 1 : 2;
        if (!health.followsOneLostSince(successor, nowNanos - FAILOVER.toNanos())
                || IntStream.range(0, pings).anyMatch(ping -> isBack(successor))) {
            return false;
        }
        try {
            return Witnesses.of(table.storage(), successor).isEmpty() && outrun(successor);
        } finally {
            health.forgetLoss();
        }
    }

    /** Whether nobody has ever reached it, though there was time to, while this process reaches those it knew before. */
    private boolean wasMuteFromTheStart(Entry.Fence silent) {
        Entry.Fence before = health.lastHeard();
        return before != null
                && health.hasTriedSince(silent, platform.nanoTime() - TIME_TO_BE_WITNESSED.toNanos())
                && Witnesses.of(table.storage(), silent).isEmpty()
                && Stream.concat(Witnesses.of(table.storage(), before).stream(), Stream.of(before.address()))
                        .filter(address -> !address.equals(silent.address()))
                        .anyMatch(address -> canCall(address) && peers.isAlive(address));
    }

    private boolean isBack(Entry.Fence silent) {
        boolean answers = keepsPromptly(silent);
        if (answers) {
            health.heard(silent);
        }
        return answers;
    }

    /** Another write is probably deposing it this moment, so the long wait for a ping comes last. */
    boolean isAliveAfterAll(Entry.Fence silent) {
        return keepsPromptly(silent) || (lookIn(silent) != null && keeps(silent));
    }

    /** Whether it answers a ping, and any trouble that it reports would be this process's too. */
    boolean keeps(Entry.Fence sequencer) {
        return !challenge.awaitVerdict(sequencer.address(), peers.health(sequencer.address(), table.name()));
    }

    private boolean keepsPromptly(Entry.Fence sequencer) {
        return !challenge.awaitVerdict(sequencer.address(), peers.promptHealth(sequencer.address(), table.name()));
    }

    /** The same for a sequencer that has replied that the store failed a request. */
    boolean keepsAfterFailure(Entry.Fence sequencer) {
        challenge.noteFailure(sequencer.address());
        boolean isStoreless = peers.promptHealth(sequencer.address(), table.name()) == Health.STORELESS;
        return !challenge.awaitVerdict(sequencer.address(), isStoreless ? Health.STORELESS : Health.STUCK);
    }

    private boolean answersPromptly(String address) {
        return peers.promptHealth(address, table.name()) == Health.SOUND;
    }

    /** A process that reaches nobody must assume that the fault is its own. */
    private boolean reachesWitnessOf(Entry.Fence silent, Predicate<String> answers) {
        // A coordinator that has just come back is no witness yet.
        return Stream.concat(Witnesses.of(table.storage(), silent).stream(), Stream.ofNullable(health.formerAddress()))
                .distinct()
                .filter(address -> canCall(address) && !address.equals(silent.address()))
                .anyMatch(answers);
    }
}
