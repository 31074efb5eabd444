package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sequence.SingleUse;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.upkeep.checkpoint.Checkpointer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns requests into versions, in the process that sequences. Thread-safe. */
public final class Committer {
    /** About what arrives on a busy table while a commit waits for its turn. */
    private static final int QUICK_VERSIONS = 512;

    /** A large commit may take a little longer in its turn, since each new run costs it more, and each try empties the pipeline. */
    private static final int PATHS_PER_QUICK_PROBE = 2;

    /** A large commit that small ones have outrun so often holds them back too, for as long as it takes to catch up. */
    private static final int PREPARATIONS_BESIDE_OTHERS = 8;

    /** The rows that fewer paths can find take less than a request's buffers. */
    private static final int COUNTED_PATHS = 1 << 15;

    /** The refusals of a preparation that go through the log. */
    private static final Set<ErrorCode> HELD_BACK =
            Set.of(ErrorCode.VERSION_EXPIRED, ErrorCode.NOT_FOUND, ErrorCode.BAD_REQUEST);

    private final TableLog table;
    private final Planner planner;
    private final Checkpointer checkpointer;
    private final CommitGate gate;
    private final RequiredFiles requiredFiles;

    public Committer(TableLog table, Planner planner, Checkpointer checkpointer) {
        this.table = table;
        this.planner = planner;
        this.checkpointer = checkpointer;
        this.gate = new CommitGate(table.storage().platform());
        this.requiredFiles = new RequiredFiles(table);
    }

    /**
     * Returns the answer that the request has, now or from before.
     *
     * @param readCheck one that has been following the log already, or null to make one if the request states a read
     * @param findings the look-ups that another coordinator has done for it, if any
     */
    public CommitResult commit(CommitRequest request, @Nullable ReadCheck readCheck, @Nullable Findings findings) {
        return begin(request, readCheck, findings).finish();
    }

    /** Like {@link #commit}, but leaves the wait for the log to the caller. */
    public Pending<CommitResult> begin(
            CommitRequest request, @Nullable ReadCheck readCheck, @Nullable Findings findings) {
        if (request.write() instanceof Write.Restore restore) {
            checkpointer.relieve(0);
            try {
                return Pending.done(new Restore(table, gate, request, restore.version()).run());
            } finally {
                requiredFiles.forgetSample();
            }
        }
        table.sequencer().awaitRoom();
        Attempt attempt = new Attempt(request, readCheck);
        attempt.assume(findings);
        if ((readCheck == null && request.options().readVersion() != null) || attempt.isLarge()) {
            // It keeps its thread, since it holds memory that others wait for in theirs.
            try (attempt) {
                return Pending.done(attempt.begin().finish());
            }
        }
        return attempt.begin();
    }

    /**
     * Prepares and drafts a small commit of lines as a sequencer would, and writes nothing. For a process that follows.
     * Returns whether it would have made a slot.
     */
    public boolean rehearse(CommitRequest request, @Nullable Findings findings) {
        Attempt attempt = new Attempt(request.forRehearsal(), null);
        attempt.assume(findings);
        attempt.isRehearsal = true;
        TableState state = table.head().peek();
        attempt.prepare(state);
        return Sequencer.rehearse(
                table.storage(),
                state,
                draft -> attempt.isPreparedFor(draft) && !attempt.needsNoLookUp(draft)
                        ? attempt.decideAnew(draft, draft.timeMillis())
                        : List.of());
    }

    private final class Attempt implements Proposal, AutoCloseable {
        private final CommitRequest request;
        private final Change change;
        private final long inlineBytes;
        private final @Nullable List<RunId> inlineIds;
        private final CommitOptions options;
        private final WriteOutcome outcome;
        private final Resolution resolution;
        private final VacuumCheck vacuumed;
        private final SpareCheck spares;
        private final Replacements replacements;
        private final Revivals revivals;
        private final EmptyFiles emptyFiles;
        private final Expiry expiry;
        private final Tagging tagging;
        private final SingleUse singleUse;
        private final Loan foundRows = table.storage().resources().cache().newLoan();
        private @Nullable ReadCheck readCheck;
        private Allowance.@Nullable Share readMemory;
        /** Held back until the key has been looked for in the newest state, since this may be a repeat, or have one. */
        private @Nullable LedgerlineException heldBack;

        private RequiredFiles.@Nullable Look look;
        private boolean hasFindings;
        private boolean isRehearsal;
        private boolean isCovered;
        private boolean holdsItsFiles;
        private int preparations;
        private long longestComparisonNanos;

        Attempt(CommitRequest request, @Nullable ReadCheck readCheck) {
            this.request = request;
            this.change = request.change();
            this.inlineBytes = change.inlineBytes();
            this.inlineIds = request.write() instanceof Write.Handle handle ? handle.inlineIds() : null;
            this.options = request.options();
            this.outcome = new WriteOutcome(table, request);
            this.resolution = new Resolution(table.storage(), change);
            this.vacuumed = new VacuumCheck(table, change.adds(), resolution.adds(), options.storedAfter());
            this.spares = new SpareCheck(table, change.adds());
            this.replacements = new Replacements(table.storage(), request, resolution);
            this.revivals = new Revivals(table.storage(), change.adds(), resolution.adds());
            this.emptyFiles = new EmptyFiles(table.storage(), change, resolution.removes());
            this.expiry = new Expiry(table.versions(), request.write().alteration());
            this.tagging = Tagging.of(request.write().alteration());
            // A merge marked its runs as they were handed in, and commits once.
            this.singleUse = new SingleUse(table, request.write().merge() == null ? change : Change.EMPTY, inlineIds);
            this.readCheck = readCheck;
        }

        void assume(@Nullable Findings findings) {
            if (findings != null) {
                hasFindings = true;
                resolution.assume(findings);
                outcome.assume(findings.absentKeys());
            }
        }

        Pending<CommitResult> begin() {
            Pending<?> decided = isLarge()
                    ? Pending.blocking(this::submitLarge)
                    : table.sequencer().begin(this);
            return decided.map(proposal -> {
                        gate.open(this);
                        return outcome.answer();
                    })
                    .recovering(RuntimeException.class, failure -> {
                        gate.open(this);
                        throw failure;
                    });
        }

        @Override
        public boolean isRefusal() {
            return outcome.isRefusal();
        }

        private Proposal submitLarge() {
            table.sequencer().submitLarge(this);
            return this;
        }

        @Override
        public void close() {
            foundRows.close();
            releaseReadMemory();
        }

        boolean isLarge() {
            return resolution.paths() >= COUNTED_PATHS;
        }

        private void releaseReadMemory() {
            if (readMemory != null) {
                readMemory.close();
            }
        }

        @Override
        public void prepare(TableState recent) {
            if (needsNoLookUp(recent)) {
                return;
            }
            outcome.noteNewIn(recent);
            checkpointer.relieve(inlineBytes);
            preparations++;
            if (holdsAllFiles()) {
                closeGate();
            }
            lookForFiles(recent);
            // Findings leave little to do, and the rest of a batch would wait for the turn too.
            TableState state = !hasFindings && resolution.isSmall()
                    ? table.storage().resources().cores().inTurn(this::lookUp)
                    : lookUp();
            vacuumed.objectionIn(state);
            spares.objectionIn(state);
            expiry.prepare(recent);
            emptyFiles.countIn(state.files());
            if (isLarge()) {
                foundRows.resize(
                        resolution.adds().foundBytes() + resolution.removes().foundBytes());
            }
            lookForFiles(state).await();
            takeTurnAtItsFiles(state);
            long startNanos = table.storage().platform().nanoTime();
            try {
                tagging.requireRetained(table.versions(), state);
                singleUse.advance(table.head().peek());
                state = followRead();
            } catch (LedgerlineException e) {
                if (!HELD_BACK.contains(e.code())
                        && !hasReadOtherColumns(table.head().peek())) {
                    throw e;
                }
                heldBack = e;
            }
            replacements.judge(state, readCheck);
            longestComparisonNanos =
                    Math.max(longestComparisonNanos, table.storage().platform().nanoTime() - startNanos);
            if (!holdsAllFiles()) {
                gate.pass();
            }
            if (!isRehearsal) {
                // Reading the clock for a commit can leave a note in the store.
                outcome.notePrepared();
            }
        }

        private boolean needsNoLookUp(TableState state) {
            return outcome.isDecidedIn(state) || isStale(state) || request.write() instanceof Write.Objected;
        }

        /** Begins the look, once. */
        private RequiredFiles.Look lookForFiles(TableState state) {
            if (look == null) {
                look = requiredFiles.begin(request, state);
            }
            return look;
        }

        /** A large commit whose comparison has been overtaken once keeps others off its files during the next. */
        private void takeTurnAtItsFiles(TableState state) {
            if (!replacements.isPreparedFor(state)) {
                holdsItsFiles = true;
                closeGate();
            } else if (!holdsItsFiles && !resolution.killedIn(state.files()).isEmpty()) {
                gate.pass(resolution);
            }
        }

        private boolean holdsAllFiles() {
            return preparations > PREPARATIONS_BESIDE_OTHERS;
        }

        private void closeGate() {
            gate.close(
                    this,
                    Duration.ofSeconds(1).plusNanos(3 * longestComparisonNanos),
                    holdsAllFiles() ? null : change.adds());
            // Those that have passed the gate already land first.
            table.sequencer().submit(draft -> List.of());
        }

        private boolean hasReadOtherColumns(TableState state) {
            return options.readVersion() != null && state.hasChangedColumnsSince(options.readVersion());
        }

        /** Takes the newest state and returns it, since the commit may have waited. */
        private TableState lookUp() {
            TableState state = table.head().peek();
            outcome.isDecidedIn(state);
            resolution.prepare(state.files());
            resolution.adds().search(removalsToAvoid(state));
            revivals.countIn(state);
            return state;
        }

        /** Returns the state that it has reached. */
        private TableState followRead() {
            Long readVersion = options.readVersion();
            if (readCheck == null && readVersion != null) {
                readCheck = startReadCheck(readVersion);
            }
            TableState state = table.head().peek();
            if (readCheck != null) {
                if (!isCovered) {
                    readCheck.cover(state, resolution.adds());
                    if (state.definition().mayHaveDeletionVectors()) {
                        // A merge that rewrites a file which it has not planned could bring deleted rows back.
                        readCheck.cover(state, resolution.removes());
                    }
                    isCovered = true;
                }
                readCheck.advance(state);
                readCheck.touchesMoved(resolution);
            }
            return state;
        }

        @Override
        public boolean isPreparedFor(TableState draft) {
            boolean quick = !checkpointer.isBehind(draft, inlineBytes)
                    && resolution.probesLeft(draft.files()) + revivals.probesLeft(draft)
                            <= Math.max(QUICK_PROBES, resolution.paths() / PATHS_PER_QUICK_PROBE)
                    && vacuumed.isPreparedFor(draft)
                    && spares.isPreparedFor(draft)
                    && (heldBack != null || hasFollowedLogTo(draft));
            return quick || needsNoLookUp(draft);
        }

        private boolean hasFollowedLogTo(TableState draft) {
            return singleUse.versionsBehind(draft) <= QUICK_VERSIONS
                    && (readCheck == null
                            || (readCheck.versionsBehind(draft) <= QUICK_VERSIONS && !readCheck.hasLongJoinLeft(draft)))
                    && replacements.isPreparedFor(draft);
        }

        @Override
        public boolean opensSlot() {
            return options.readVersion() != null || singleUse.isNeeded();
        }

        @Override
        public List<Entry> decide(TableState draft) {
            return outcome.decide(draft, timeMillis -> decideAnew(draft, timeMillis));
        }

        private List<Entry> decideAnew(TableState draft, long timeMillis) {
            StockAppend stock = request.write() instanceof Write.Stock write ? write.append() : null;
            Entry.Epoch epoch = stock == null ? Epochs.statedIn(options) : stock.epoch(draft.version() + 1, timeMillis);
            boolean isRepeat = stock == null
                    ? epoch != null && Epochs.isRepeat(epoch, draft)
                    : stock.isRepeat(draft, change.addCount(), liveAdds(draft));
            if (isRepeat) {
                if (epoch != null && (stock == null || liveAdds(draft) == 0)) {
                    Epochs.requireOwn(epoch, options.sender(), draft);
                }
                return List.of(new Entry.EpochSkipped(request.key(), change.digest(), timeMillis, request.sent()));
            }
            requireAdmissible(draft);
            Replacements.Verdict joined = replacements.require(draft, readCheck);
            if (joined.vectors() != null && !change.dataChange() && options.schemaVersion() != null) {
                // Packing marks the rows that were deleted after it had read them, and those may be erased ones.
                Versions.requireUnerased(draft, options.schemaVersion());
            }
            Long revived = revivals.countIn(draft);
            TableChange alteration = request.write().alteration();

            Entry commit = new Entry.Commit(
                    draft.version() + 1,
                    timeMillis,
                    request.operation(joined.vectors() != null),
                    options.author(),
                    options.sender().token(),
                    joined.change(),
                    resolution.killedIn(draft.files()),
                    request.key(),
                    options.readVersion() != null,
                    alteration == null ? null : Alteration.apply(alteration, draft),
                    request.write().merge(),
                    epoch == null ? null : epoch.by(options.sender().token()),
                    StockAppend.makeRoomFor(epoch, draft),
                    joined.vectors(),
                    options.mergeKey(),
                    request.write().kind(),
                    revived == null
                            ? null
                            : new Entry.Effect(
                                    revived, joined.marked(), joined.restated(), emptyFiles.countIn(draft.files())),
                    request.sent(),
                    handedIn(joined.change()),
                    draft.hasTenure() ? lookForFiles(draft).await().found() : null);
            if (replacements.addsHaveChecksums()) {
                return draft.features().announcedWithChecksums(List.of(commit));
            }
            return alteration == null
                    ? List.of(commit)
                    : Stream.of(expiry.entries(draft), tagging.entries(draft), List.of(commit))
                            .flatMap(List::stream)
                            .toList();
        }

        /** The ids of a handle's runs that {@code committed} does not show, since they were inline or have been amended. */
        private @Nullable List<RunId> handedIn(Change committed) {
            if (request.write() instanceof Write.Lines || request.write().merge() != null) {
                return inlineIds;
            }
            Set<RunId> kept = committed.adds().stream().map(RunRef::id).collect(Collectors.toSet());
            List<RunId> ids = Stream.concat(
                            Stream.ofNullable(inlineIds).flatMap(List::stream),
                            change.adds().stream()
                                    .filter(run -> !run.isInline() && !kept.contains(run.id()))
                                    .map(RunRef::id))
                    .toList();
            return ids.isEmpty() ? null : ids;
        }

        private long liveAdds(TableState draft) {
            return isStale(draft) ? 0 : Rows.count(resolution.adds().liveRowsIn(draft.files()));
        }

        private void requireAdmissible(TableState draft) {
            if (request.write() instanceof Write.Objected objected) {
                throw objected.objection().at(draft);
            }
            request.requireNext(draft);
            requireKnownColumns(draft);
            if (request.write() instanceof Write.Stock stock) {
                stock.append().requireAdmissible(draft, liveAdds(draft));
            }
            if (request.write().merge() != null
                    && draft.merge(request.write().merge()).isEmpty()) {
                throw LedgerlineException.notFound(
                        "Merge " + request.write().merge() + " was abandoned or has expired.");
            }
            change.runs().forEach(run -> TableLog.requireFresh(draft, run.id().bornSlot()));
            requireUnused(draft);
            request.requireUndisturbing(draft);
            Epochs.requireRoomFor(options.app(), draft);
            String objection = vacuumed.objectionIn(draft);
            objection = objection != null ? objection : spares.objectionIn(draft);
            if (objection != null) {
                throw Objection.conflict(objection, draft);
            }
            String absent = lookForFiles(draft).await().objection();
            if (absent != null) {
                throw Objection.conflict(absent, draft);
            }
            if (options.sender().onlyAppends() && liveAdds(draft) > 0) {
                throw Objection.conflict(
                        "This token may add only new paths, and " + liveAdds(draft) + " of these are live.", draft);
            }
            resolution.requireNoneRevived(draft.files(), removalsToAvoid(draft), draft.version());
            if (draft.definition().root() != null) {
                resolution.requireSameRoots(draft.files(), draft.version());
            }
            if (heldBack != null) {
                throw heldBack;
            }
            singleUse.require(draft);
            if (options.readVersion() != null) {
                if (readCheck == null) {
                    throw new NotSequencerException();
                }
                // This commit opens its slot, so everything before it is in the log.
                readCheck.require(draft.beforeThisSlot(), resolution, options.byRow());
                if (change.dataChange() || change.adds().isEmpty()) {
                    readCheck.requireTablesIsolation(draft);
                }
            }
            if (!(request.write() instanceof Write.Import)) {
                resolution.requireRemovesLive(draft.files(), draft.version());
            }
        }

        /** A write that has read nothing may have any columns that a coordinator can still look up. */
        private void requireKnownColumns(TableState draft) {
            Long read = options.readVersion();
            Long schema = options.schemaVersion();
            if (schema != null && (schema < 0 || schema > draft.version())) {
                throw LedgerlineException.notFound(
                        "The schemaVersion " + schema + " is no version of the table. Nothing was written.");
            } else if (schema != null && (read != null || schema < draft.oldestVersion())) {
                ReadCheck.requireSameColumns(draft, schema);
            }
            if (read != null) {
                ReadCheck.requireSameColumns(draft, read);
            }
            if (schema == null
                    && draft.definition().revision() > 0
                    && !change.adds().isEmpty()
                    && !(request.write() instanceof Write.Stock)
                    && request.write().merge() == null) {
                ActionSchema.of(draft.definition()).requirePlainNames();
            }
        }

        private void requireUnused(TableState draft) {
            if (!(request.write() instanceof Write.Lines)
                    && change.runs().anyMatch(run -> draft.layout().holds(run.id()))) {
                throw SingleUse.used();
            }
        }

        private ReadCheck startReadCheck(long readVersion) {
            TableState head = table.current();
            table.versions().requireRetained(head, readVersion);
            try (HeldCondition where = planner.parse(options.where(), ReadCheck.columnsOf(table, head, readVersion))) {
                releaseReadMemory();
                Allowance.Share memory = planner.holdSelection(
                        ReadCheck.mostBytes(table.at(head, readVersion).files()) + where.retainedBytes());
                readMemory = memory;
                ReadCheck check =
                        ReadCheck.ofPlan(table, planner, head, readVersion, where.condition(), options.serializable());
                check.cover(head, resolution.adds());
                check.cover(head, resolution.removes());
                isCovered = true;
                memory.keep(2 * check.retainedBytes() + where.retainedBytes());
                return check;
            }
        }

        /** Its runs may be gone, so there is no point in reading them. */
        private boolean isStale(TableState state) {
            return change.runs()
                    .anyMatch(run -> !TableLog.isFresh(state, run.id().bornSlot()));
        }

        /** Expired records count too, since their files are in the store until vacuum drops both. */
        private List<RunRef> removalsToAvoid(TableState state) {
            return options.refuseRemoved() || options.sender().onlyAppends()
                    ? DatedRun.refs(state.layout().removals())
                    : List.of();
        }
    }
}
