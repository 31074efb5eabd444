package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.Callers;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last resort of a {@link Failover}: this process takes the table without a second member's word.
 * Only timing depends on it. Thread-safe.
 *
 * <p>A sequencer that is still writing is deposed only by a process that still reaches a third, and either used to
 * reach it or finds that nobody has. So coordinators that are cut off from each other do not take the table back and
 * forth, but send their clients elsewhere.
 */
final class LoneTakeover {
    static final Duration QUIET = Duration.ofMillis(250);
    /** Longer than a full collection of a small heap, or the pause with which a busy term begins. */
    private static final Duration LONG_QUIET = Duration.ofMillis(1500);

    private static final Duration LOOKS_APART = Duration.ofMillis(100);
    private static final Duration TIME_TO_BE_WITNESSED = Duration.ofSeconds(1);
    static final Duration FAILOVER = Duration.ofSeconds(3);
    private static final int FENCE_RACES = 3;
    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(2);
    private static final Duration COMPLAINT_ANSWERED_WITHIN = Duration.ofSeconds(1);

    static final String UNATTENDED = "nobody was sequencing it";
    private static final String CUT_OFF = "it does not answer, and another coordinator does";

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Peers peers;
    private final Members members;
    private final SequencerState state;
    private final Challenge challenge;
    private final TakeoverLog log;
    private final Failover.Line line;
    private final AtomicLong complainedNanos;
    private final Lock trying;
    private volatile @Nullable Trial lastTrial;
    private volatile @Nullable Long aloneNanos;

    /** One try at deposing a sequencer, whose outcome serves all the writes that waited while it ran. */
    private record Trial(long number, Entry.Fence silent, BooleanSupplier outcome) {}

    LoneTakeover(
            TableLog table,
            Peers peers,
            Members members,
            SequencerState state,
            Challenge challenge,
            TakeoverLog log,
            Failover.Line line) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.members = members;
        this.state = state;
        this.challenge = challenge;
        this.log = log;
        this.line = line;
        this.complainedNanos = new AtomicLong(platform.nanoTime() - COMPLAIN_EVERY.toNanos());
        this.trying = platform.newLock();
    }

    /**
     * For a table that nobody sequences. A process that was deposed for being cut off is the first to notice that, and leaves the
     * others time to take the table.
     */
    void takeVacant(TableState seen, String reason) {
        while (seen.termOrdinal() > 0
                && head.peek().termOrdinal() == seen.termOrdinal()
                && missesAll()
                && head.sinceLogGrew().compareTo(LONG_QUIET) < 0) {
            platform.sleep(LOOKS_APART);
        }
        takeOver(seen, reason);
    }

    private void takeOver(TableState seen, String reason) {
        try {
            table.takeover().attempt(seen, peers.self());
            if (head.leads(head.peek())) {
                state.forgetLoss();
                log.note(seen, reason);
            }
        } catch (LedgerlineException e) {
            // A coordinator's trouble with the store is no answer to a client's request, which may be a repeat.
            throw e.code() == ErrorCode.BAD_REQUEST && !peers.self().isEmpty() ? new StoreException(e.detail(), e) : e;
        }
    }

    /** For a term that the process at its address has disowned. Usually the log has moved on already. */
    void replace(Entry.Fence disowned) {
        TableState end = lookIn(disowned);
        if (end != null) {
            takeOver(end, "the process at that address does not sequence this table of this store");
        }
    }

    /**
     * Whether to end its terms in all tables. A process that is cut off finds every idle log standing still, and must not stop
     * the busy ones for that.
     */
    boolean hasFailed(Entry.Fence sequencer) {
        return peers.suspicion(sequencer.address()) >= 1 && !wasAloneLately();
    }

    boolean isSilent(String address) {
        return state.hasLeftUnansweredWithin(address, TIME_TO_BE_WITNESSED);
    }

    /** For a write that has waited since {@code sinceNanos}. Returns whether {@code silent} is out of the way. */
    boolean depose(Entry.Fence silent, long sinceNanos) {
        state.missed(silent);
        if (!head.peek().isSequencedBy(silent.term())) {
            return true;
        }
        complainIfDue(silent);
        return joinTrial(silent, sinceNanos)
                || (state.isSuspect(silent) ? awaitComplaint(silent) : lookIn(silent) == null);
    }

    /** See {@link Failover#onComplaint}. */
    private void complainIfDue(Entry.Fence silent) {
        long last = complainedNanos.get();
        long now = platform.nanoTime();
        if (now - last >= COMPLAIN_EVERY.toNanos() && complainedNanos.compareAndSet(last, now)) {
            line.complain(silent);
        }
    }

    /** Gives the last complaint its time. Returns whether the term has ended. */
    private boolean awaitComplaint(Entry.Fence silent) {
        while (head.look().isSequencedBy(silent.term())) {
            if (platform.nanoTime() - complainedNanos.get() >= COMPLAINT_ANSWERED_WITHIN.toNanos()) {
                return false;
            }
            platform.sleep(LOOKS_APART);
        }
        return true;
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
                    && state.hasHeard(silent)
                    && reachesWitnessOf(silent, this::answersPromptly)
                    && !challenge.keepsPromptly(silent);
            boolean isGone = depose(silent, sinceNanos, isPlainlyCutOff)
                    || (mayJudge && isCutOff(silent) && outrun(silent, CUT_OFF))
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
        if (!missesAll() || !mayServeOthers(silent)) {
            return false;
        }
        TableState last = lookIn(silent);
        while (last != null && mayServeOthers(silent)) {
            platform.sleep(LOOKS_APART);
            TableState next = lookIn(silent);
            if (next != null && (next.slot() != last.slot() || !missesAll())) {
                return false;
            }
            last = next;
        }
        if (last != null) {
            takeOver(last, "no other coordinator answers, and its log has long stood still");
        }
        return lookIn(silent) == null;
    }

    /**
     * A third that answers may only mean that this process's own network has been mended, so it is asked again. One
     * that replies that it is stuck, while its log moves, is working off a backlog.
     */
    private boolean isCutOff(Entry.Fence silent) {
        return (state.hasHeard(silent) ? reachesWitnessOf(silent, peers::isAlive) : wasMuteFromTheStart(silent))
                && !challenge.keepsPromptly(silent)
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
                return outrun(silent, CUT_OFF);
            }
            platform.sleep(QUIET.minusNanos(Math.min(QUIET.toNanos(), platform.nanoTime() - lookedNanos)));
            after = lookIn(silent);
        }
        if (after != null && after.slot() != before.slot()) {
            state.wroteInSilence(silent);
        } else if (after != null && !mayServeOthers(silent)) {
            takeOver(
                    after,
                    state.isOutdone(silent)
                            ? "the store keeps it waiting, and is quick for this coordinator"
                            : "it does not answer, and its log stands still");
            return lookIn(silent) == null;
        }
        return after == null;
    }

    /**
     * A process that is cut off tries again and again, and so would meet any short pause of a working sequencer. Its calls also go
     * on failing for a while after it hears that one again.
     */
    private boolean mayServeOthers(Entry.Fence silent) {
        return (state.isMute(silent)
                        || !state.hasHeardItOrItsPredecessor(silent)
                        || peers.hasJustReplied(silent.address()))
                && head.sinceLogGrew().compareTo(LONG_QUIET) < 0
                && wasAloneLately();
    }

    /** Whether this process misses all of several others, so that the fault is more likely its own. Reads nothing. */
    private boolean missesAll() {
        List<String> others = members.all().stream()
                .map(Member::address)
                .filter(address -> !address.equals(peers.self()))
                .toList();
        return others.size() > 1 && others.stream().allMatch(address -> peers.suspicion(address) >= 1);
    }

    /** When its network is mended, one peer answers before the other, which says nothing against that one. */
    private boolean wasAloneLately() {
        if (missesAll()) {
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
    private boolean outrun(Entry.Fence silent, String reason) {
        for (int race = 0; race < FENCE_RACES; race++) {
            TableState end = lookIn(silent);
            if (end == null) {
                return true;
            }
            takeOver(end, reason);
        }
        return false;
    }

    /**
     * Writes that have just waited out one sequencer give its successor two short pings instead of another second. That
     * happens once for each loss, and never to one that has led since, so the table does not go back and forth.
     */
    boolean deposeSilentSuccessor(Entry.Fence successor) {
        if (!state.hasLostOneWithin(FAILOVER)
                || state.hasHeard(successor)
                || IntStream.range(0, isSilent(successor.address()) ? 1 : 2)
                        .anyMatch(ping -> challenge.keepsPromptly(successor))) {
            return false;
        }
        try {
            return Callers.of(table.storage(), successor).isEmpty()
                    && outrun(successor, "it has not answered since it followed a sequencer that was lost");
        } finally {
            state.forgetLoss();
        }
    }

    /** Whether nobody has ever reached it, though there was time to, while this process reaches those it knew before. */
    private boolean wasMuteFromTheStart(Entry.Fence silent) {
        Entry.Fence before = state.lastHeard();
        return before != null
                && state.hasBeenTriedFor(silent, TIME_TO_BE_WITNESSED)
                && Callers.of(table.storage(), silent).isEmpty()
                && Stream.concat(Callers.of(table.storage(), before).stream(), Stream.of(before.address()))
                        .filter(address -> !address.equals(silent.address()))
                        .anyMatch(address -> peers.canCall(address) && peers.isAlive(address));
    }

    /** Another write is probably deposing it this moment, so the long wait for a ping comes last. */
    boolean isAliveAfterAll(Entry.Fence silent) {
        return challenge.allowsTry(silent, peers.promptHealth(silent.address(), table.name()))
                || (lookIn(silent) != null
                        && challenge.allowsTry(silent, peers.health(silent.address(), table.name())));
    }

    private boolean answersPromptly(String address) {
        return peers.promptHealth(address, table.name()) == Health.SOUND;
    }

    /** A process that reaches nobody must assume that the fault is its own. */
    private boolean reachesWitnessOf(Entry.Fence silent, Predicate<String> answers) {
        // A coordinator that has just come back is no witness yet.
        return Stream.concat(Callers.of(table.storage(), silent).stream(), Stream.ofNullable(state.formerAddress()))
                .distinct()
                .filter(address -> peers.canCall(address) && !address.equals(silent.address()))
                .anyMatch(answers);
    }
}
