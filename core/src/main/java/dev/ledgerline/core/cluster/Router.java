package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.StoreProof;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.RequestContext;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Positions;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.compaction.Errand;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a request carried out by the table's sequencer: here, by the coordinator that the log names, or here after a
 * takeover. Thread-safe.
 */
public final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int MAX_PAUSE_MILLIS = 50;

    private final TableLog table;
    private final Head head;
    private final Positions positions;
    private final Platform platform;
    private final Peers peers;
    private final StoreProof proof;
    private final CurrentLeader currentLeader;
    private final Compactor compactor;
    private final Batches batches;
    private final Recovery recovery;
    private final Failover failover;
    private final HeirRehearsal rehearsal;

    /**
     * A request for the sequencer of one term, which the next fence makes void.
     *
     * @param request null only asks whether the receiver is that sequencer
     * @param stated the position of the request's client
     * @param complainer the address of a sender that does not hear the receiver
     * @param motion for a receiver that is not that sequencer
     * @param batch sealed requests of this kind, in the place of one
     * @param errand from the sequencer of that term, for a receiver that follows it
     * @param leftMillis for how much longer the request's client will wait, if it has said
     */
    private record Forwarded(
            long term,
            long proof,
            @Nullable Request request,
            @Nullable Position stated,
            @Nullable String complainer,
            Heirs.@Nullable Motion motion,
            @Nullable List<byte[]> batch,
            @Nullable Errand errand,
            @Nullable Long leftMillis) {}

    public Router(
            TableLog table,
            Peers peers,
            Members members,
            StoreProbe probe,
            StoreProof proof,
            CurrentLeader currentLeader,
            Compactor compactor,
            HeirRehearsal rehearsal,
            Recovery recovery) {
        this.table = table;
        this.head = table.head();
        this.positions = table.positions();
        this.platform = table.storage().platform();
        this.peers = peers;
        this.proof = proof;
        this.batches = new Batches(
                table, (sequencer, message) -> deliver(sequencer, message, CallOrigin.BATCH), this::sealBatch);
        this.currentLeader = currentLeader;
        this.compactor = compactor;
        this.rehearsal = rehearsal;
        this.recovery = recovery;
        this.failover = new Failover(table, peers, members, probe, proof, new PeerLine());
        compactor.delegateTo(new Deputies(peers, members, this::sendErrand));
        head.outlastTermsWith(failover::outlast);
        table.takeover().endTenuresOf(failover::hasFailed);
        table.takeover().succeedAt(peers::self);
    }

    public long send(Request request) {
        return ask(request).number();
    }

    public Request.Answer ask(Request request) {
        return begin(request).finish();
    }

    /** Like {@link #ask}, but leaves the wait to the caller. */
    public Pending<Request.Answer> begin(Request request) {
        return begin(request, AgeCheck.NONE, null);
    }

    /** For a client's request, whose {@code pin} states a position and is told the one that was reached. */
    public Pending<Request.Answer> begin(Request request, AgeCheck check, @Nullable TablePin pin) {
        Delivery delivery = new Delivery(request, check, pin);
        return delivery.attempt(head.peek()).recovering(LedgerlineException.class, e -> {
            // "Nothing was written" would be true only of the last attempt. A conflict alone is sure to have
            // come
            // after the look for its key.
            boolean tellsNothing = e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.OUTCOME_UNKNOWN;
            throw delivery.unansweredNanos != null && tellsNothing ? outcomeUnknown(e.detail()) : e;
        });
    }

    /** For a request that can be done without: one call, and no takeover. Null unless another process answered it. */
    public Request.@Nullable Answer tryAsk(TableState state, Request request) {
        Entry.Fence sequencer = state.sequencer();
        try {
            return sequencer == null || !peers.canCall(sequencer.address()) || failover.isSuspect(sequencer)
                    ? null
                    : call(sequencer, request, null).finish().value();
        } catch (PeerUnreachableException | LedgerlineException e) {
            return null;
        }
    }

    private Pending<Reply> call(Entry.Fence sequencer, @Nullable Request request, @Nullable TablePin pin) {
        byte[] sealed = seal(sequencer, request, pin, null);
        Pending<Reply> reply = request != null && request.isQuick()
                ? batches.send(sequencer, sealed)
                : deliver(sequencer, sealed, CallOrigin.of(contextOf(pin)));
        if (request != null && request.isQuick()) {
            rehearsal.offer(() -> rehearseReceiving(sealed));
        }
        // A refusal may lead to a takeover, which needs a thread.
        return reply.smoothOnlyIf(arrived -> arrived.error() == null);
    }

    private static Request.Commit rehearseReceiving(byte[] message) {
        Envelope.MESSAGE.seal(Reply.ofBatch(List.of(Reply.answering(Request.Answer.of(Request.NOTHING), null))));
        return (Request.Commit) Objects.requireNonNull(open(message).request());
    }

    /** The reply is decoded once, however many finish the call. */
    private Pending<Reply> deliver(Entry.Fence sequencer, byte[] sealed, CallOrigin origin) {
        AtomicReference<@Nullable Reply> decoded = new AtomicReference<>();
        return Pending.begin(() ->
                        peers.call(sequencer.address(), table.name(), sealed, failover.givingUp(sequencer), origin))
                .map(message -> Objects.requireNonNull(
                        decoded.updateAndGet(known -> known == null ? replyOf(sequencer.address(), message) : known)));
    }

    private byte[] sealBatch(Entry.Fence sequencer, List<byte[]> batch) {
        long term = sequencer.term();
        return Envelope.MESSAGE.seal(
                new Forwarded(term, proof.present(term), null, null, null, null, batch, null, null));
    }

    private Reply sendErrand(String address, Errand errand) {
        long term = table.sequencer().term();
        byte[] sealed = Envelope.MESSAGE.seal(
                new Forwarded(term, proof.present(term), null, null, null, null, null, errand, null));
        return replyOf(
                address,
                peers.call(address, table.name(), sealed, health -> health != Health.SOUND)
                        .finish());
    }

    private byte[] seal(
            Entry.Fence sequencer, @Nullable Request request, @Nullable TablePin pin, @Nullable String complainer) {
        long term = sequencer.term();
        Position stated = pin == null ? null : pin.stated();
        Duration left = contextOf(pin).timeLeft();
        return Envelope.MESSAGE.seal(new Forwarded(
                term,
                proof.present(term),
                request,
                stated,
                complainer,
                null,
                null,
                null,
                left == null ? null : left.toMillis()));
    }

    private static Reply replyOf(String address, byte[] message) {
        try {
            return Envelope.MESSAGE.open("the reply of " + address, message, Reply.class);
        } catch (CorruptException e) {
            throw new PeerUnreachableException(address + " does not answer as a coordinator does", e);
        }
    }

    /** A request is passed on once only, so that no copy of it outlives its sender's takeover. */
    public Pending<byte[]> receive(byte[] message, Duration waited) {
        Forwarded forwarded = open(message);
        List<byte[]> batch = forwarded.batch();
        Pending<Reply> reply = batch == null
                ? Reply.of(() -> serve(forwarded, waited))
                : batches.serve(batch, each -> Reply.of(() -> serve(open(each), waited)));
        return reply.map(Envelope.MESSAGE::seal);
    }

    /** What a process answers to whom the name stands for no table. */
    public static Pending<byte[]> disown() {
        return Pending.done(Envelope.MESSAGE.seal(Reply.DISOWNED));
    }

    /** Answers an heir that asks whether this process misses the sequencer too, which takes no table. Null for any other message. */
    public static byte @Nullable [] secondOpinion(Peers peers, String table, byte[] message) {
        Heirs.Motion motion = Envelope.MESSAGE.isIntact(message) ? open(message).motion() : null;
        if (motion == null || !motion.asksOnlyOpinionOf(peers.self())) {
            return null;
        }
        return Envelope.MESSAGE.seal(Reply.of(() -> {
                    Heirs.requireMissed(peers, table, motion);
                    return Pending.done(Reply.answering(Request.Answer.of(Request.NOTHING), null));
                })
                .finish());
    }

    private static Forwarded open(byte[] message) {
        return Envelope.MESSAGE.open("a forwarded request", message, Forwarded.class);
    }

    private Pending<Reply> serve(Forwarded forwarded, Duration waited) {
        if (forwarded.leftMillis() != null && waited.toMillis() > forwarded.leftMillis()) {
            throw abandoned("its time limit had passed");
        }
        Heirs.Motion motion = forwarded.motion();
        // An opinion is of a process, whatever its store, and a takeover waits for it.
        boolean isOpinion = motion != null && motion.asksOnlyOpinionOf(peers.self());
        if (!isOpinion && !proof.accepts(forwarded.term(), forwarded.proof())) {
            return Pending.done(Reply.DISOWNED);
        }
        if (motion != null) {
            return Pending.done(Reply.answering(Request.Answer.of(failover.consider(motion)), null));
        }
        if (forwarded.errand() != null) {
            return Pending.done(
                    head.peek().isSequencedBy(forwarded.term())
                            ? Reply.answering(
                                    new Request.Answer(0, null, compactor.perform(forwarded.errand()), false), null)
                            : Reply.DISOWNED);
        }
        if (!head.leads(head.peek())) {
            // A takeover reads the log itself.
            TableState state = namesThisAddress(head.peek()) ? head.peek() : head.current();
            if (namesThisAddress(state)) {
                takeOver(state);
            }
        }
        Leader leader = currentLeader.current();
        if (leader == null || leader.term() != forwarded.term()) {
            return Pending.done(Reply.DISOWNED);
        }
        Entry.Fence own = head.peek().sequencer();
        if (forwarded.complainer() != null && own != null && own.term() == forwarded.term()) {
            failover.onComplaint(own, forwarded.complainer());
        }
        Request request = forwarded.request();
        if (!positions.isInLog(forwarded.stated())) {
            // The sender looks for itself, and tells its client.
            throw new NotSequencerException();
        }
        return (request == null ? Pending.done(Request.Answer.of(Request.NOTHING)) : carryOut(request, leader))
                .map(answer -> Reply.answering(answer, positions.of(head.peek())));
    }

    private boolean namesThisAddress(TableState state) {
        return state.sequencer() != null && state.sequencer().address().equals(peers.self());
    }

    /** See {@link Failover#watch}. */
    public void watch() {
        failover.watch();
    }

    public byte[] slotsAfter(String address, Supplier<Feed.Question> question, Duration patience) {
        if (!peers.canCall(address)) {
            return new byte[0];
        }
        Feed.Question asked = question.get();
        return failover.ask(address, patience, allowed -> peers.slotsAfter(address, table.name(), asked, allowed));
    }

    public byte[] callRoll(String address, Supplier<Feed.Question> question, Duration patience) {
        return failover.isSilent(address) ? new byte[0] : slotsAfter(address, question, patience);
    }

    public void takeOver(TableState seen) {
        takeOver(seen, LoneTakeover.UNATTENDED);
    }

    /** The same, with a reason for the log. */
    public void takeOver(TableState seen, String reason) {
        failover.takeOver(seen, reason);
    }

    /** Whether this process would be given the table if its sequencer went. Reads nothing. */
    public boolean isHeir(TableState state) {
        return state.sequencer() != null && failover.isHeirOf(state.sequencer());
    }

    /** If this process leads, has the first ready member in the table's order take over. Returns whether one has. */
    public boolean handOver() {
        return failover.handOver();
    }

    private Pending<Request.Answer> carryOut(Request request, @Nullable Leader leader) {
        if (leader == null) {
            throw new NotSequencerException();
        }
        return recovery.around(() -> request.begin(leader))
                .recovering(CorruptException.class, damage -> recovery.around(() -> request.answer(leader)));
    }

    /** See {@link Failover#deposeIfQuiet}. */
    public boolean deposeIfQuiet(Entry.Fence silent, long sinceNanos) {
        return failover.deposeIfQuiet(silent, sinceNanos);
    }

    private static LedgerlineException abandoned(String cause) {
        return LedgerlineException.busy(
                "Before the table's sequencer took this write, " + cause + ". Nothing was written. Try again.");
    }

    private static RequestContext contextOf(@Nullable TablePin pin) {
        return pin == null ? RequestContext.PATIENT : pin.context();
    }

    private static LedgerlineException outcomeUnknown(String cause) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The table's sequencer did not answer (" + cause + "). Repeat the request with the same "
                        + "Idempotency-Key, at any coordinator, to find out.");
    }

    private final class PeerLine implements Failover.Line {
        @Override
        public long call(String address, Heirs.Motion motion) {
            return replyOf(
                            address,
                            peers.call(address, table.name(), seal(motion), failover.givingUpHeir())
                                    .finish())
                    .valueOrThrow()
                    .number();
        }

        @Override
        public void askForFence(TableState known, Entry.Fence next) {
            tryAsk(known, new Request.Abdicate(next));
        }

        @Override
        public void tell(String address, Heirs.Motion motion) {
            peers.tell(address, table.name(), seal(motion));
        }

        @Override
        public void complain(Entry.Fence sequencer) {
            peers.tell(sequencer.address(), table.name(), Router.this.seal(sequencer, null, null, peers.self()));
        }

        @Override
        public boolean disowns(Entry.Fence sequencer) {
            return Router.this.call(sequencer, null, null).finish().disowned();
        }

        private byte[] seal(Heirs.Motion motion) {
            long term = motion.sequencer().term();
            return Envelope.MESSAGE.seal(
                    new Forwarded(term, proof.present(term), null, null, null, motion, null, null, null));
        }
    }

    private final class Delivery {
        private final Request request;
        private final AgeCheck check;
        private final @Nullable TablePin pin;
        private final @Nullable Position stated;
        private final long deadline = platform.nanoTime() + PATIENCE.toNanos();
        private @Nullable Long unansweredNanos;
        private int repeats;

        Delivery(Request request, AgeCheck check, @Nullable TablePin pin) {
            this.check = check;
            this.pin = pin;
            this.stated = pin == null ? null : pin.stated();
            this.request = request;
        }

        /** A repeat waits without a thread too, since a takeover leaves far more writes to repeat than there are threads. */
        Pending<Request.Answer> attempt(TableState state) {
            return Pending.begin(() -> deliver(state))
                    .retrying(NotSequencerException.class, moved -> repeat(state, moved));
        }

        private Pending<Request.Answer> repeat(TableState tried, NotSequencerException moved) {
            if (repeats > 2 && platform.nanoTime() - deadline > 0) {
                throw moved;
            }
            if (repeats > 0) {
                long limitMillis = Math.min(MAX_PAUSE_MILLIS, 5L * repeats);
                platform.sleep(Duration.ofMillis(Math.floorMod(platform.randomLong(), limitMillis + 1)));
            }
            repeats++;
            TableState known = head.peek();
            return attempt(Objects.equals(known.sequencer(), tried.sequencer()) ? head.current() : known);
        }

        private Pending<Request.Answer> deliver(TableState state) {
            state.features().requireWritable();
            requireAwaited();
            check.run(unansweredNanos);
            Entry.Fence sequencer = state.sequencer();
            boolean leads = head.leads(state);
            // One of an older format could not read the request, and the fence shuts it out for good.
            if (!leads
                    && sequencer != null
                    && peers.canCall(sequencer.address())
                    && sequencer.format() >= Envelope.FORMAT_VERSION) {
                // A follower may lag behind its client, so at first it leaves the position to the sequencer.
                positions.require(repeats == 0 ? null : stated);
                // The network may deliver any call twice.
                return forward(sequencer, request.repeatedAt(state.slot()));
            }
            // Before any fence, which would take the place of a lost slot.
            positions.require(stated);
            if (!leads) {
                takeOver(state, "a write came, and there was no sequencer to pass it on to");
            }
            // The check must be as of a slot of the leader's term.
            Leader leader = currentLeader.current();
            long slot = head.peek().slot();
            check.run(unansweredNanos);
            return carryOut(checkedAt(slot), leader).map(answer -> reaching(positions.of(head.peek()), answer));
        }

        /** A takeover leaves a backlog of repeats, many of whose clients have been served elsewhere. */
        private void requireAwaited() {
            Duration left = contextOf(pin).timeLeft();
            if (left != null && left.isNegative()) {
                throw abandoned("its time limit had passed");
            } else if (repeats > 0 && contextOf(pin).hasClientLeft()) {
                throw abandoned("the client had closed its side of the connection");
            }
        }

        private Request.Answer reaching(@Nullable Position position, Request.Answer answer) {
            if (pin != null && position != null) {
                pin.noteReached(position);
            }
            return answer;
        }

        private Request checkedAt(long slot) {
            return unansweredNanos == null ? request.checkedAt(slot) : request.repeatedAt(slot);
        }

        private Pending<Request.Answer> forward(Entry.Fence sequencer, Request checked) {
            long startNanos = platform.nanoTime();
            failover.beforeWrite(sequencer, startNanos);
            Pending<Reply> reply = call(sequencer, checked, pin);
            return new Pending<>(reply.smooth(), () -> answerFrom(reply, sequencer, startNanos));
        }

        private Request.Answer answerFrom(Pending<Reply> pending, Entry.Fence sequencer, long startNanos) {
            String problem;
            boolean hasReplied = false;
            try {
                Reply reply = pending.finish();
                if (reply.disowned()) {
                    failover.onDisowned(sequencer);
                    throw new NotSequencerException();
                } else if (!reply.isStoreTrouble()) {
                    failover.onAnswer(sequencer);
                    return reaching(reply.position(), reply.valueOrThrow());
                }
                problem = reply.detail();
                hasReplied = true;
            } catch (PeerRefusalException e) {
                if (!deposeIfQuiet(sequencer, startNanos)) {
                    throw e;
                }
                LOG.warn("{} It was replaced as the sequencer of {}.", e.detail(), table.name());
                throw new NotSequencerException();
            } catch (PeerUnreachableException e) {
                problem = String.valueOf(e.getMessage());
            }
            unansweredNanos = Objects.requireNonNullElse(unansweredNanos, startNanos);
            // Behind a fence, the copy that it may hold can do nothing more, and sending another is safe.
            boolean hasEnded = hasReplied
                    ? failover.onStoreFailure(sequencer, startNanos)
                    : failover.onNoAnswer(sequencer, startNanos);
            throw hasEnded ? new NotSequencerException() : outcomeUnknown(problem);
        }
    }
}
