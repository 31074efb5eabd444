package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.StoreProof;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.Witnesses;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a request carried out by the table's sequencer: here, by the coordinator that the log names, or here after a
 * takeover. Thread-safe.
 *
 * <p>A sequencer that is still writing is deposed only by a process that still reaches a third, and either used to
 * reach it or finds that nobody has. So coordinators that are cut off from each other do not take the table back and forth, but send their clients elsewhere.
 */
public final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration QUIET = Duration.ofMillis(250);
    private static final Duration TIME_TO_BE_WITNESSED = Duration.ofSeconds(1);
    private static final Duration FAILOVER = Duration.ofSeconds(3);
    private static final int MAX_PAUSE_MILLIS = 50;
    private static final int FENCE_RACES = 3;

    private final TableLog table;
    private final Head head;
    private final Platform platform;
    private final Peers peers;
    private final StoreProof proof;
    private final CurrentLeader currentLeader;
    private final Recovery recovery;
    private final Muteness muteness;
    private final SequencerHealth health = new SequencerHealth();

    /**
     * A request for the sequencer of one term, which the next fence makes void.
     *
     * @param request null only asks whether the receiver is that sequencer
     * @param complainer the address of a sender that does not hear the receiver
     */
    private record Forwarded(
            long term,
            Long proof,
            @Nullable Request request,
            @Nullable String complainer) {
        private Forwarded {
            Objects.requireNonNull(proof, "it is from a release that does not prove its store");
        }
    }

    public Router(TableLog table, Peers peers, StoreProof proof, CurrentLeader currentLeader, Recovery recovery) {
        this.table = table;
        this.head = table.head();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.proof = proof;
        this.currentLeader = currentLeader;
        this.recovery = recovery;
        this.muteness = new Muteness(table, peers);
    }

    public long send(Request request) {
        return ask(request).number();
    }

    public Request.Answer ask(Request request) {
        return begin(request).finish();
    }

    /** Like {@link #ask}, but leaves the wait to the caller. */
    public Pending<Request.Answer> begin(Request request) {
        return begin(request, () -> {});
    }

    /** The same with a {@code check} that runs before each attempt, and may refuse it. */
    public Pending<Request.Answer> begin(Request request, Runnable check) {
        Delivery delivery = new Delivery(request, check);
        return Pending.begin(() -> delivery.deliver(head.peek()))
                .recovering(NotSequencerException.class, moved -> delivery.repeat())
                .recovering(LedgerlineException.class, e -> {
                    // "Nothing was written" would be true only of the last attempt. A conflict alone is sure to have
                    // come
                    // after the look for its key.
                    boolean tellsNothing = e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.OUTCOME_UNKNOWN;
                    throw delivery.inDoubt && tellsNothing ? outcomeUnknown(e.detail()) : e;
                });
    }

    /** For a request that can be done without: one call, and no takeover. Null unless another process answered it. */
    public Request.@Nullable Answer tryAsk(TableState state, Request request) {
        Entry.Fence sequencer = state.sequencer();
        try {
            return sequencer == null || !canCall(sequencer.address()) || health.isOf(sequencer)
                    ? null
                    : call(sequencer, request).finish().value();
        } catch (PeerUnreachableException | LedgerlineException e) {
            return null;
        }
    }

    private Pending<Reply> call(Entry.Fence sequencer, @Nullable Request request) {
        byte[] sealed = seal(sequencer, request, null);
        Pending<Reply> reply = Pending.begin(() -> peers.call(sequencer.address(), table.name(), sealed))
                .map(message -> replyOf(sequencer.address(), message));
        // A refusal may lead to a takeover, which needs a thread.
        return reply.smoothOnlyIf(arrived -> arrived.error() == null);
    }

    private byte[] seal(Entry.Fence sequencer, @Nullable Request request, @Nullable String complainer) {
        return Envelope.MESSAGE.seal(
                new Forwarded(sequencer.term(), proof.present(sequencer.term()), request, complainer));
    }

    private static Reply replyOf(String address, byte[] message) {
        try {
            return Envelope.MESSAGE.open("the reply of " + address, message, Reply.class);
        } catch (CorruptException e) {
            throw new PeerUnreachableException(address + " does not answer as a coordinator does", e);
        }
    }

    /** A request is passed on once only, so that no copy of it outlives its sender's takeover. */
    public Pending<byte[]> receive(byte[] message) {
        Forwarded forwarded = Envelope.MESSAGE.open("a forwarded request", message, Forwarded.class);
        return Reply.of(() -> serve(forwarded)).map(Envelope.MESSAGE::seal);
    }

    private Pending<Reply> serve(Forwarded forwarded) {
        if (!proof.accepts(forwarded.term(), forwarded.proof())) {
            return Pending.done(Reply.DISOWNED);
        }
        if (!head.leads(head.peek())) {
            TableState state = head.current();
            if (state.sequencer() != null && state.sequencer().address().equals(peers.self())) {
                takeOver(state);
            }
        }
        Leader leader = currentLeader.current();
        if (leader == null || leader.term() != forwarded.term()) {
            return Pending.done(Reply.DISOWNED);
        }
        Entry.Fence own = head.peek().sequencer();
        if (forwarded.complainer() != null && own != null && own.term() == forwarded.term()) {
            muteness.consider(own, forwarded.complainer());
        }
        Request request = forwarded.request();
        return request == null
                ? Pending.done(Reply.answering(Request.Answer.of(Request.NOTHING)))
                : carryOut(request, leader).map(Reply::answering);
    }

    /** Takes the table over if what answers at the sequencer's address is not the sequencer. */
    void deposeIfImpostor(Entry.Fence sequencer) {
        try {
            if (call(sequencer, null).finish().disowned()) {
                replace(sequencer);
            }
        } catch (PeerRefusalException | PeerUnreachableException e) {
            deposeIfQuiet(sequencer, platform.nanoTime());
        }
    }

    /** For a term that the process at its address has disowned. Usually the log has moved on already. */
    private void replace(Entry.Fence disowned) {
        TableState state = head.look();
        if (state.isSequencedBy(disowned.term())) {
            LOG.info("{} does not sequence {} of this store.", disowned.address(), table.name());
            takeOver(state);
        }
    }

    public byte[] slotsAfter(String address, Supplier<Feed.Question> question, Duration patience) {
        return canCall(address) ? peers.slotsAfter(address, table.name(), question.get(), patience) : new byte[0];
    }

    public void takeOver(TableState seen) {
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

    private Pending<Request.Answer> carryOut(Request request, @Nullable Leader leader) {
        if (leader == null) {
            throw new NotSequencerException();
        }
        return recovery.around(() -> request.begin(leader))
                .recovering(CorruptException.class, damage -> recovery.around(() -> request.answer(leader)));
    }

    private boolean canCall(String address) {
        return !address.isEmpty() && !peers.self().isEmpty() && !address.equals(peers.self());
    }

    SequencerHealth health() {
        return health;
    }

    /** For a write that has waited since {@code sinceNanos}. Returns whether {@code silent} is out of the way. */
    private boolean depose(Entry.Fence silent, long sinceNanos) {
        health.missed(silent, platform.nanoTime());
        if (head.peek().isSequencedBy(silent.term()) && muteness.isTimeToComplain()) {
            peers.tell(silent.address(), table.name(), seal(silent, null, peers.self()));
        }
        if (deposeIfQuiet(silent, sinceNanos)) {
            return true;
        }
        // A third that answers may only mean that this process's own network has been mended, so it is asked again.
        boolean isTheOneCutOff =
                (health.hasHeard(silent) ? reachesWitnessOf(silent) : wasMuteFromTheStart(silent)) && !isBack(silent);
        if (isTheOneCutOff && outrun(silent)) {
            return true;
        }
        return health.isOf(silent) ? muteness.awaitEnd(silent) : !head.look().isSequencedBy(silent.term());
    }

    /** Takes the table from a sequencer whose log moves. Returns whether its term has ended. */
    private boolean outrun(Entry.Fence silent) {
        for (int race = 0; race < FENCE_RACES; race++) {
            TableState state = head.look();
            if (!state.isSequencedBy(silent.term())) {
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
    private boolean deposeSilentSuccessor(Entry.Fence successor) {
        if (!health.followsOneLostSince(successor, platform.nanoTime() - FAILOVER.toNanos())
                || IntStream.range(0, 2).anyMatch(ping -> isBack(successor))) {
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
                        .anyMatch(this::reaches);
    }

    private boolean isBack(Entry.Fence silent) {
        boolean answers = peers.answersPromptly(silent.address(), table.name());
        if (answers) {
            health.heard(silent);
        }
        return answers;
    }

    /** Another write is probably deposing it this moment, so the long wait for a ping comes last. */
    private boolean isAliveAfterAll(Entry.Fence silent) {
        return peers.answersPromptly(silent.address(), table.name())
                || (head.look().isSequencedBy(silent.term()) && peers.canSequence(silent.address(), table.name()));
    }

    /** A process that reaches nobody must assume that the fault is its own. */
    private boolean reachesWitnessOf(Entry.Fence silent) {
        return Witnesses.of(table.storage(), silent).stream().anyMatch(this::reaches);
    }

    private boolean reaches(String address) {
        return canCall(address) && peers.isAlive(address);
    }

    /**
     * Returns false if {@code silent} is still writing slots. The time since {@code sinceNanos}, in which it did not
     * answer, counts towards the wait if the log stood still then too.
     */
    public boolean deposeIfQuiet(Entry.Fence silent, long sinceNanos) {
        TableState before = head.peek().isSequencedBy(silent.term()) ? head.look() : null;
        if (before == null || !before.isSequencedBy(silent.term())) {
            return true;
        }
        TableState after = before;
        if (Math.min(platform.nanoTime() - sinceNanos, head.sinceLastMove().toNanos()) < 2 * QUIET.toNanos()) {
            platform.sleep(QUIET);
            after = head.look();
        }
        if (after.slot() == before.slot()) {
            takeOver(after);
        }
        return !head.peek().isSequencedBy(silent.term()) || !head.look().isSequencedBy(silent.term());
    }

    private static LedgerlineException outcomeUnknown(String cause) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The table's sequencer did not answer (" + cause + "). Repeat the request with the same "
                        + "Idempotency-Key, at any coordinator, to find out.");
    }

    private final class Delivery {
        private final Request request;
        private final Runnable check;
        private final long deadline = platform.nanoTime() + PATIENCE.toNanos();
        private boolean inDoubt;

        Delivery(Request request, Runnable check) {
            this.check = check;
            this.request = request;
        }

        /** After the first attempt has met no sequencer. */
        Request.Answer repeat() {
            for (int attempt = 1; ; attempt++) {
                try {
                    return deliver(head.current()).finish();
                } catch (NotSequencerException e) {
                    if (attempt > 2 && platform.nanoTime() - deadline > 0) {
                        throw e;
                    }
                    long limitMillis = Math.min(MAX_PAUSE_MILLIS, 5L * attempt);
                    platform.sleep(Duration.ofMillis(Math.floorMod(platform.randomLong(), limitMillis + 1)));
                }
            }
        }

        Pending<Request.Answer> deliver(TableState state) {
            check.run();
            Entry.Fence sequencer = state.sequencer();
            if (!head.leads(state)) {
                // One of an older format could not read the request, and the fence shuts it out for good.
                if (sequencer != null
                        && canCall(sequencer.address())
                        && sequencer.format() >= Envelope.FORMAT_VERSION) {
                    return forward(sequencer);
                }
                takeOver(state);
            }
            return carryOut(request, currentLeader.current());
        }

        private Pending<Request.Answer> forward(Entry.Fence sequencer) {
            long startNanos = platform.nanoTime();
            health.trying(sequencer, startNanos);
            if (deposeSilentSuccessor(sequencer)) {
                throw new NotSequencerException();
            }
            if (health.isOf(sequencer) && !isAliveAfterAll(sequencer)) {
                // It may hear this process without being heard, and each request sent would keep its log moving.
                throw depose(sequencer, startNanos) || !health.isOf(sequencer)
                        ? new NotSequencerException()
                        : LedgerlineException.busy(
                                "The table's sequencer does not answer this coordinator. Nothing was written. Try another.");
            }
            Pending<Reply> reply = call(sequencer, request);
            return new Pending<>(reply.smooth(), () -> answerFrom(reply, sequencer, startNanos));
        }

        private Request.Answer answerFrom(Pending<Reply> pending, Entry.Fence sequencer, long startNanos) {
            String problem;
            try {
                Reply reply = pending.finish();
                if (reply.disowned()) {
                    replace(sequencer);
                    throw new NotSequencerException();
                } else if (!reply.isStoreTrouble()) {
                    health.heard(sequencer);
                    return reply.valueOrThrow();
                }
                problem = reply.detail();
            } catch (PeerRefusalException e) {
                if (!deposeIfQuiet(sequencer, startNanos)) {
                    throw e;
                }
                LOG.warn("{} It was replaced as the sequencer of {}.", e.detail(), table.name());
                throw new NotSequencerException();
            } catch (PeerUnreachableException e) {
                problem = String.valueOf(e.getMessage());
            }
            inDoubt = true;
            // Behind a fence, the copy that it may hold can do nothing more, and sending another is safe.
            throw depose(sequencer, startNanos) ? new NotSequencerException() : outcomeUnknown(problem);
        }
    }
}
