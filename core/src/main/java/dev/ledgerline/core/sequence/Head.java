package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Replay;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.proof.Audit;
import dev.ledgerline.core.proof.Fences;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.Proving;
import dev.ledgerline.core.proof.SetBackCheck;
import dev.ledgerline.core.proof.TermProof;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.proof.TermProof.Purpose;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest state of one table that this process may serve. It never holds a slot that a later read, anywhere, could
 * lack. Thread-safe.
 */
public final class Head {
    private static final Logger LOG = LoggerFactory.getLogger(Head.class);

    private final Storage storage;
    private final Platform platform;
    private final Log log;
    private final History history;
    private final Leadership leadership;
    private final Liveness liveness;
    private final TermProof proofs;
    private final Fences fences;
    private final LogCheck check;
    private final Audit audit;
    private final TailReader reader;
    private final HighWatermark watermark;
    private final Combiner<Probe> probes;
    private final ProbeBackoff backoff;
    private final AtomicReference<TableState> state = new AtomicReference<>(TableState.BLANK);

    /** The last slot that this process has confirmed, or knows to be served. A rebuild can leave the state behind it. */
    private final AtomicLong lastSlot = new AtomicLong(-1);

    private final AtomicReference<@Nullable Runnable> atNextMove = new AtomicReference<>();
    private final AtomicReference<@Nullable Proof> lastProof = new AtomicReference<>();
    private volatile long movedNanos;
    private volatile LogEnd.Source sequencersWord = (known, insists) -> LogEnd.UNKNOWN;
    private volatile Function<Claim, @Nullable Proving> sequencersProof = claim -> null;
    private volatile Predicate<Entry.Fence> outlasts = term -> false;

    /** Checks of the store that began no sooner than {@code begunNanos}, and showed the state at {@code slot} to be current. */
    private record Proof(long begunNanos, long slot) {
        static @Nullable Proof later(@Nullable Proof one, @Nullable Proof other) {
            return one == null || (other != null && other.begunNanos - one.begunNanos > 0) ? other : one;
        }
    }

    /** One caller's wait for a probe. */
    private static final class Probe extends Combiner.Waiter {
        final TailReader.@Nullable Word word;
        TableState found = TableState.BLANK;

        Probe(TailReader.@Nullable Word word) {
            this.word = word;
        }
    }

    Head(Storage storage, Log log, History history, Leadership leadership, SetBackCheck setBack, Tenures tenures) {
        this.storage = storage;
        this.platform = storage.platform();
        this.log = log;
        this.history = history;
        this.leadership = leadership;
        this.liveness = new Liveness(log, tenures, this::peek);
        this.check = new LogCheck(storage, log, history, liveness);
        this.audit = new Audit(log, history, check, liveness);
        this.proofs = new TermProof(storage, log, liveness, check);
        this.fences = new Fences(log, platform, check, liveness, this::lookNow);
        this.reader = new TailReader(storage, log, history, leadership, check, liveness, setBack);
        this.watermark = new HighWatermark(
                log,
                platform,
                liveness,
                fences,
                leadership,
                this::peek,
                (found, insists) -> sequencersWord.ask(found, insists));
        this.probes = new Combiner<>(platform, this::runProbe);
        this.backoff = new ProbeBackoff(platform, storage.resources().io());
    }

    /** A true state of the table, but maybe an old one. No answer may rest on it. */
    public TableState peek() {
        return Objects.requireNonNull(state.get());
    }

    /** A state that holds every slot that was acknowledged or served, by anyone, before this call began. */
    public TableState current() {
        return ahead(Function.identity());
    }

    /**
     * Runs {@code work} on the {@linkplain #current current} state, without waiting for the proof that it is. If the
     * proof fails, the result or failure is dropped and the work runs again, so it must tell nobody what it sees.
     */
    public <T> T ahead(Function<TableState, T> work) {
        long begunNanos = platform.nanoTime();
        return ahead(
                work, true, state -> lastProof.accumulateAndGet(new Proof(begunNanos, state.slot()), Proof::later));
    }

    /**
     * Like {@link #ahead}, for a read that has waited since {@code arrivedNanos}. Any proof that began after that serves it, so
     * a backlog of reads costs the store nothing. Slots beyond the proven one were confirmed later still, except in a
     * directory, where the sequencer may not have been told of them yet.
     */
    public <T> T aheadSince(long arrivedNanos, Function<TableState, T> work) {
        Proof proof = lastProof.get();
        TableState known = peek();
        boolean isProven = proof != null
                && proof.begunNanos - arrivedNanos > 0
                && (storage.store().isRemote() ? known.slot() >= proof.slot : known.slot() == proof.slot)
                && !check.isStopped();
        return isProven ? work.apply(known) : ahead(work);
    }

    private <T> T ahead(Function<TableState, T> work, boolean triesNextTerm, Consumer<TableState> proven) {
        TableState known = peek();
        Entry.Fence term = known.sequencer();
        if (term != null && liveness.isInForce(term) && !check.isStopped()) {
            Supplier<T> outcome = outcomeInTerm(work, known, term, proven);
            if (outcome != null) {
                return outcome.get();
            }
        }
        if (triesNextTerm && term != null && term.marked() && Trace.get(Phase.PROOF, () -> outlasts.test(term))) {
            return ahead(work, false, proven);
        }
        if (term != null && isOwnEndInDirectory(known)) {
            long begunBefore = proofs.begunInTurn();
            Supplier<T> outcome = outcomeOf(work, known);
            if (Trace.get(
                    Phase.PROOF, () -> proofs.holdsInTurn(begunBefore, new Claim(term, LogCheck.lastOf(known))))) {
                proven.accept(known);
                return outcome.get();
            }
        }
        TailReader.Word word = storage.store().isRemote() ? null : wordAt(peek());
        TableState found = probe(word);
        if (word != null && found.slot() > word.lastSlot()) {
            // The question tells the sequencer how far this process is about to serve.
            wordAt(found);
        }
        proven.accept(found);
        return work.apply(found);
    }

    /**
     * Works while the proof is made. A follower asks the sequencer for its proof and its slots side by side, and asks the
     * store itself if no proof comes. Null if the term is not shown to last.
     */
    private <T> @Nullable Supplier<T> outcomeInTerm(
            Function<TableState, T> work, TableState known, Entry.Fence term, Consumer<TableState> proven) {
        Proving relayed = leads(known) ? null : sequencersProof.apply(new Claim(term, LogCheck.lastOf(known)));
        Proving proof = relayed;
        try {
            long sinceNanos = platform.nanoTime();
            LogEnd end = Trace.get(Phase.PROOF, () -> endForRead(known, sinceNanos));
            TableState likely = peek();
            boolean isLacking = likely.slot() < end.needed();
            if (!end.isKnown()
                    || likely.slot() < end.confirmed()
                    || !term.equals(likely.sequencer())
                    || (isLacking && !backoff.holdsBack(sinceNanos))) {
                return null;
            }
            Claim claim = new Claim(term, LogCheck.lastOf(likely));
            proof = relayed == null ? beginProof(claim) : relayed;
            Supplier<T> outcome = isLacking ? null : outcomeOf(work, likely);
            if (!awaitProof(proof) && (relayed == null || !awaitProof(beginProof(claim)))) {
                return null;
            }
            TableState served =
                    isLacking ? Trace.get(Phase.PROOF, () -> awaitSlot(term, end.needed(), sinceNanos)) : likely;
            if (served == null) {
                return null;
            }
            proven.accept(served);
            return outcome == null ? outcomeOf(work, served) : outcome;
        } finally {
            if (proof != null) {
                proof.cancel();
            }
        }
    }

    /** On a slow store, a second question costs less than the probe that one late answer would lead to. */
    private LogEnd endForRead(TableState known, long sinceNanos) {
        LogEnd end = endAsOf(known, false);
        return !end.isKnown() && backoff.holdsBack(sinceNanos) ? endAsOf(known, true) : end;
    }

    /** A state with this overdue slot, once its sequencer has confirmed it. Null if the read is to probe after all. */
    private @Nullable TableState awaitSlot(Entry.Fence term, long slot, long sinceNanos) {
        backoff.await(
                sinceNanos,
                () -> peek().slot() < slot && term.equals(peek().sequencer()) && liveness.isInForce(term),
                () -> {
                    TableState known = peek();
                    if (term.equals(known.sequencer())) {
                        endAsOf(known, true);
                    }
                });
        TableState reached = peek();
        return reached.slot() >= slot && term.equals(reached.sequencer()) && !check.isStopped() ? reached : null;
    }

    private Proving beginProof(Claim claim) {
        Sequencer own = leadership.sequencer();
        return own != null && own.term() == claim.term().term()
                ? own.beginProof(claim, liveness.takesWitnesses())
                : new Proving(proofs.begin(Purpose.READ, claim));
    }

    private static boolean awaitProof(Proving proof) {
        return Trace.get(Phase.PROOF, proof::await);
    }

    /**
     * Comes before a repeat is told, from a served {@code state}, that its write is {@code version}. A state shows a slot
     * before the milestone that lets the first copy be answered.
     */
    public void requireMilestoneOf(long version, TableState state) {
        check.requireMilestone(state, reached -> reached.version() >= version);
    }

    /** The same for a write that made no version, and so may be the last that {@code state} has. */
    public void requireMilestoneOf(TableState state) {
        check.requireMilestone(state, reached -> reached.slot() >= state.slot());
    }

    /**
     * For background work on a remote store: takes in the slots that the sequencer has confirmed, without a proof, so no
     * answer may rest on them. Returns false if it gave no word.
     */
    public boolean keepUp() {
        TableState known = peek();
        if (!storage.store().isRemote() || !liveness.isInForce(known.sequencer()) || check.isStopped()) {
            return false;
        }
        LogEnd end = endAsOf(known, false);
        return end.isKnown() && peek().slot() >= end.confirmed();
    }

    /** Reads the log unless that has been done. Callers that come during the first reading need no second one. */
    public void load() {
        probes.alone("reading the log", () -> {});
        if (peek().slot() < 0) {
            current();
        }
    }

    /** Followers serve a directory's slots before their sequencer has confirmed them, so none may be in flight. */
    private boolean isOwnEndInDirectory(TableState known) {
        Sequencer own = leadership.sequencer();
        return !storage.store().isRemote() && own != null && own.hasSentNothingAfter(known) && !check.isStopped();
    }

    private TailReader.@Nullable Word wordAt(TableState known) {
        Entry.Fence term = known.sequencer();
        // A sequencer of an earlier format could not read the question.
        if (term == null || term.format() < Envelope.FORMAT_VERSION || liveness.isGone(term)) {
            return null;
        }
        LogEnd end = leads(known)
                ? LogEnd.at(lastSlot.get())
                : Trace.get(Phase.PROOF, () -> sequencersWord.ask(known, false));
        return end.isKnown() && !end.isOverdue() ? new TailReader.Word(term, end.confirmed()) : null;
    }

    /** The sequencer's word, whose confirmed slots are taken in. Its own state lags too, once a probe or a rebuild has moved it. */
    private LogEnd endAsOf(TableState known, boolean insists) {
        Sequencer own = leadership.sequencer();
        LogEnd end;
        if (own != null && known.isSequencedBy(own.term())) {
            end = own.logEnd();
            takeIn(Objects.requireNonNull(known.sequencer()), own.lastConfirmed(), List.of());
        } else {
            end = sequencersWord.ask(known, insists);
        }
        backoff.note(end);
        return end;
    }

    /**
     * Takes in the confirmed slots of {@code term} up to {@code last}, of which the stored bytes of the latest are given. The
     * others come from the cache or the store. That needs no look at the floor: a slot of this term is the true one even in a
     * gap that cleanup left, since nobody else writes its name.
     *
     * @return false if one is damaged
     */
    boolean takeIn(Entry.Fence term, long last, List<byte[]> latest) {
        TableState known = peek();
        long first = last - latest.size() + 1;
        // A probe crosses a long gap by a root, and holds up no question meanwhile.
        if (last <= known.slot() || first - known.slot() > TailReader.FAR || !term.equals(known.sequencer())) {
            return true;
        }
        Replay replay = new Replay(storage, log, Transitions.trusting(storage), known);
        Predicate<Slot> step = slot -> known.isSequencedBy(slot.term()) && replay.tryNext(slot);
        try {
            log.readFrom(known.slot() + 1, first - 1, step);
            for (long number = Math.max(first, known.slot() + 1); number <= last; number++) {
                if (!step.test(log.open(number, latest.get((int) (number - first))))) {
                    break;
                }
            }
        } catch (CorruptException e) {
            return false;
        }
        TableState next = replay.state();
        // Once cleanup is to pass this process, it starts again from a root, as it would after a probe.
        if (next.slot() > known.slot() && next.upkeep().cleanup().floorSlot() <= known.slot()) {
            offer(known, next);
        }
        return true;
    }

    private static <T> Supplier<T> outcomeOf(Function<TableState, T> work, TableState state) {
        try {
            T result = work.apply(state);
            return () -> result;
        } catch (LedgerlineException e) {
            return () -> {
                throw e;
            };
        }
    }

    void askSequencerWith(LogEnd.Source word) {
        sequencersWord = word;
    }

    /** Has a follower's reads wait for what {@code proof} begins, unless that is null. See also {@link HighWatermark#tellWith}. */
    void askForProofsWith(Function<Claim, @Nullable Proving> proof, Predicate<Claim> tell) {
        sequencersProof = proof;
        watermark.tellWith(tell);
    }

    /** Has a read that got no word ask {@code outlasts}, which may wait for the next term, whether that has begun. */
    public void outlastTermsWith(Predicate<Entry.Fence> outlasts) {
        this.outlasts = outlasts;
    }

    /** Catches up with the fence that has ended {@code term}, if there is one close by. That takes no listing. */
    public void passEndOf(Entry.Fence term) {
        Slot fence = log.terms().readFence(term.ordinal() + 1);
        TableState known = peek();
        if (fence == null
                || known.stamp() == null
                || !known.isSequencedBy(term.term())
                || fence.number() - known.slot() > TailReader.FAR) {
            return;
        }
        Replay replay = new Replay(storage, log, Transitions.trusting(storage), known);
        log.readFrom(known.slot() + 1, fence.number(), replay::tryNext);
        TableState fenced = replay.state();
        if (fenced.slot() == fence.number() && fenced.upkeep().cleanup().floorSlot() <= known.slot()) {
            offer(known, fenced);
        }
    }

    /** Lets this process read a store in which it may not end a term. */
    public void serveNoClients() {
        watermark.serveNoClients();
    }

    /** Like {@link #current}, without the sequencer's word. Callers that wait together share a probe. */
    public TableState probe() {
        return probe(null);
    }

    private TableState probe(TailReader.@Nullable Word word) {
        Probe probe = new Probe(word);
        if (!Trace.get(Phase.PROOF, () -> probes.await(probe))) {
            throw LockWaits.tooLong("catching up with the log");
        }
        return probe.found;
    }

    /** The state at the end of the log. Its last slots may yet be left out, so only a takeover may rest on it. */
    public TableState look() {
        return reader.inTurnIfAbsent(sinceLastMove(), this::lookNow);
    }

    /** The last slots that this process has answered from, or may be about to. Reads nothing. */
    List<LogCheck.Seen> seen() {
        Sequencer own = leadership.sequencer();
        List<LogCheck.Seen> seen = new ArrayList<>();
        if (own != null) {
            own.storedInFlight().forEach(slot -> seen.add(new LogCheck.Seen(slot, false)));
        }
        seen.add(new LogCheck.Seen(LogCheck.lastOf(peek()), true));
        return seen;
    }

    /**
     * Lists the log now, and stops the table if it lacks a slot.
     *
     * @throws CorruptException if the table is stopped
     */
    public void audit() {
        audit.run(peek(), true);
    }

    /** Like {@link #audit} for background work, in which a follower leaves the listings to the sequencer. */
    public void auditAsUsual() {
        TableState known = peek();
        audit.run(known, known.sequencer() == null || leads(known));
    }

    private TableState lookNow() {
        TableState known = peek();
        TableState end = reader.readToEnd(known, null);
        if (end.slot() > known.slot() && watermark.isServable(end)) {
            offer(known, end);
        }
        return end;
    }

    /** Whether the log is known to lack a slot that some process has seen. Reads nothing. */
    public boolean isStopped() {
        return check.isStopped();
    }

    /** Runs {@code job} on another thread when this process next learns of a slot, in the place of any earlier such job. */
    public void atNextMove(Runnable job) {
        atNextMove.set(job);
    }

    /** How long ago this process last learned of a new slot. */
    public Duration sinceLastMove() {
        return Duration.ofNanos(platform.nanoTime() - movedNanos);
    }

    /** How long ago this process first saw the log's last slot, which it may not have served yet. */
    public Duration sinceLogGrew() {
        return reader.sinceReaching(peek().slot()).orElseGet(this::sinceLastMove);
    }

    /** Whether this process was the sequencer as of {@code at}. */
    public boolean leads(TableState at) {
        return leadership.leads(at);
    }

    /**
     * Rebuilds the state without {@code damaged}, from an older root if need be.
     *
     * @return false, with nothing changed, if the table cannot do without one of them
     */
    public boolean rebuild(Set<RunId> damaged) {
        TableState rebuilt;
        try {
            rebuilt = history.newest(peek().upkeep().damaged(), damaged);
        } catch (CorruptException e) {
            LOG.error("{} cannot be rebuilt: {}", storage.store().location(), e.detail());
            return false;
        }
        if (rebuilt.layout().named().anyMatch(damaged::contains)) {
            return false;
        }
        return replace(rebuilt) || rebuild(damaged);
    }

    /** Starts again from the newest root, like a process that has met no damage yet. */
    public void reload() {
        if (!replace(history.newest(List.of(), Set.of()))) {
            reload();
        }
    }

    TermProof proof() {
        return proofs;
    }

    public Liveness liveness() {
        return liveness;
    }

    /** Takes the fence that this process has just written behind {@code end}. */
    TableState passFence(TableState end) {
        TableState fenced = Transitions.trusting(storage).apply(end, log.require(end.slot() + 1), Long.MAX_VALUE);
        TableState known;
        do {
            known = peek();
        } while (known.slot() < fenced.slot() && !offer(known, fenced));
        return fenced;
    }

    Fences fences() {
        return fences;
    }

    LogCheck check() {
        return check;
    }

    void noteServed(long slot) {
        lastSlot.accumulateAndGet(slot, Math::max);
    }

    long lastSlot() {
        return lastSlot.get();
    }

    /** Takes slots that their sequencer has confirmed. If the state has moved meanwhile, the next probe finds them. */
    boolean offer(TableState before, TableState after) {
        lastSlot.accumulateAndGet(after.slot(), Math::max);
        if (!state.compareAndSet(before, after)) {
            return false;
        }
        if (after.slot() != before.slot()) {
            movedNanos = platform.nanoTime();
            check.localMilestone().record(after);
            Optional.ofNullable(atNextMove.getAndSet(null)).ifPresent(platform::start);
        }
        if (after.upkeep().checkpointSlot() != before.upkeep().checkpointSlot()) {
            history.noteCheckpoint(after);
        }
        // A busy log would otherwise push all else out of the cache, and through the old generation of the heap.
        if (after.merges().isEmpty() || !leads(after)) {
            log.forget(before.upkeep().checkpointSlot(), after.upkeep().checkpointSlot() - 1);
        }
        return true;
    }

    /** {@code next} may be a few slots behind the state that it replaces, which the next probe makes up for. */
    private boolean replace(TableState next) {
        check.localMilestone().require(next);
        if (!watermark.makeServable(next)) {
            return false;
        }
        lastSlot.accumulateAndGet(next.slot(), Math::max);
        probes.alone("catching up with the log", () -> state.set(next));
        return true;
    }

    private void runProbe() {
        List<Probe> waiting = probes.takeAll();
        probes.serve(waiting, Head::failedToRead, () -> {
            backoff.time(() -> catchUp(wordFor(waiting)));
            TableState found = peek();
            waiting.forEach(probe -> probe.found = found);
        });
    }

    /** The latest word serves all, if each has had one from the same term. */
    private static TailReader.@Nullable Word wordFor(List<Probe> waiting) {
        TailReader.Word latest = null;
        for (Probe probe : waiting) {
            if (probe.word == null || (latest != null && !latest.term().equals(probe.word.term()))) {
                return null;
            }
            latest = latest != null && latest.lastSlot() > probe.word.lastSlot() ? latest : probe.word;
        }
        return latest;
    }

    static LedgerlineException failedToRead() {
        return LedgerlineException.busy("The coordinator failed to read the log. Try again.");
    }

    /** The end that the first reading finds is far enough, however the log has grown by the time that a state has it. */
    private void catchUp(TailReader.@Nullable Word word) {
        record Reading(TableState known, TableState end) {}
        long needed = Long.MAX_VALUE;
        do {
            Reading reading = reader.inTurnIfAbsent(sinceLastMove(), () -> {
                TableState known = peek();
                TableState end = reader.readToEnd(known, word);
                boolean isVouchedFor =
                        word != null && word.term().equals(end.sequencer()) && !liveness.isGone(word.term());
                return new Reading(
                        known, !isVouchedFor && check.corroborate(end) ? reader.readToEnd(known, null) : end);
            });
            if (!watermark.makeServable(reading.end)) {
                continue;
            }
            if (offer(reading.known, reading.end)) {
                return;
            }
            needed = Math.min(needed, reading.end.slot());
        } while (peek().slot() < needed);
    }
}
