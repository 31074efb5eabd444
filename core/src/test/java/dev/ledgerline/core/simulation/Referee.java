package dev.ledgerline.core.simulation;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.TableFixture;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Tells every promise of every step and answer. Answers are judged as they are given, even if no client hears them. */
final class Referee {
    static final Set<ErrorCode> WROTE_NOTHING =
            Set.of(ErrorCode.BUSY, ErrorCode.CONFLICT, ErrorCode.NOT_FOUND, ErrorCode.VERSION_EXPIRED);

    private final World world;
    private final Truth truth;
    private final List<Promise> promises;
    private long vacuumedVersion = -1;

    Referee(World world) {
        this.world = world;
        this.truth = world.truth;
        this.promises = List.of(
                new CommitPromises.AnAcknowledgedCommitIsDurable(truth),
                new CommitPromises.AnAcknowledgedCommitHasASecondRecord(truth),
                new CommitPromises.ACommitAppearsOnce(truth),
                new CommitPromises.ACommitIsWholeAndTakesTheNextVersion(truth),
                new CommitPromises.ARefusedRequestWritesNothing(truth),
                new CommitPromises.AConflictHasACause(truth),
                new CommitPromises.ARestoreBringsItsVersionBack(truth),
                new CommitPromises.AnEpochIsSkippedExactlyIfTheTableHasIt(truth),
                new MergePromises.NothingLandsOnAnOutdatedRead(truth),
                new MergePromises.TheFirstResultOfEachTaskCounts(truth),
                new MergePromises.AnAbandonedMergeNeverCommits(truth),
                new ReadPromises.AReadSeesExactlyItsVersion(truth),
                new ReadPromises.VersionsNeverGoBackwards(truth),
                new ReadPromises.NoPowerCutTakesBackWhatACoordinatorKnows(world),
                new ReadPromises.ARetainedVersionStaysReadable(truth),
                new ReadPromises.OnlyLostDataIsCalledCorrupt(truth),
                new ReadPromises.ACommitNamesNoFileThatVacuumDeleted(world),
                new ReadPromises.VacuumDeletesOnlyWhatNobodyCanRead(truth));
    }

    void afterStep() {
        for (Network.Coordinator coordinator : world.network.coordinators()) {
            coordinator.ledger().status().stream()
                    .filter(table -> table.name().equals(TableFixture.NAME))
                    .forEach(table -> truth.reveal(table.version()));
        }
        judge(Promise::afterStep);
    }

    void before(StoreStep step) {
        String path = dataFileDeletedBy(step);
        if (path != null) {
            truth.count("data file deleted");
            judge(promise -> promise.deleting(path));
            vacuumedVersion = Math.max(vacuumedVersion, ReadPromises.lastListing(truth, path));
        }
    }

    /** The step stays in flight for any time, and its caller tries again. */
    void heldUp(StoreStep step) {
        String path = dataFileDeletedBy(step);
        if (path != null) {
            truth.count("delete held up");
            truth.doomed.add(path);
        }
    }

    static String dataFileDeletedBy(StoreStep step) {
        return step.kind() == Kind.DELETE
                        && step.name().startsWith(TableFixture.NAME + "/")
                        && !step.name().startsWith(TableFixture.NAME + "/" + Placement.METADATA + "/")
                        && !step.name().startsWith(TableFixture.NAME + "/_staging/write-")
                ? step.name().substring(TableFixture.NAME.length() + 1)
                : null;
    }

    /** Runs one attempt at a write, on a coordinator. */
    long write(Write.Attempt attempt, LongSupplier work) {
        try {
            long version = work.getAsLong();
            world.scheduler.note(attempt.author + " is acknowledged as " + version);
            truth.reveal(version);
            judge(promise -> promise.acknowledged(attempt, version));
            return version;
        } catch (LedgerlineException e) {
            attempt.refused = WROTE_NOTHING.contains(e.code());
            world.scheduler.note(attempt.author + " gets " + e.code());
            judge(promise -> promise.refused(attempt, e));
            throw e;
        }
    }

    void skipped(Write write, long version) {
        truth.reveal(version);
        judge(promise -> promise.skipped(write, version));
        write.skipped = true;
    }

    Promise.Read newRead(Long version) {
        return new Promise.Read(version, truth.revealedVersion(), vacuumedVersion, world::trueMillis);
    }

    /** For a process with a copy of the store, which must find every durable version and reveals none to the others. */
    void audit(long version, Ledger ledger) {
        plan(
                new Promise.Read(
                        version,
                        truth.model.version(),
                        vacuumedVersion,
                        ledger.resources().platform()::nowMillis),
                ledger);
    }

    /** Plans all files of a version, on a coordinator, and returns that version. */
    long read(Promise.Read read, Ledger ledger) {
        long version = plan(read, ledger);
        truth.reveal(version);
        return version;
    }

    private long plan(Promise.Read read, Ledger ledger) {
        try {
            At at = read.asked() == null ? At.newest() : At.version(read.asked());
            record Plan(long version, Map<String, Long> files) {}
            Plan plan = ledger.table(TableFixture.NAME)
                    .readingAhead(
                            at,
                            view -> new Plan(
                                    view.version(), TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL)));
            truth.count("plan served");
            judge(promise -> promise.served(read, plan.version(), plan.files()));
            return plan.version();
        } catch (LedgerlineException e) {
            judge(promise -> promise.refused(read, e));
            throw e;
        }
    }

    void refused(LedgerlineException refusal) {
        world.scheduler.note(refusal.code() + ": " + refusal.detail());
        truth.count(refusal.code());
        refusal.currentVersion().ifPresent(truth::reveal);
        judge(promise -> promise.refused(refusal));
    }

    /** Brings the truth up to this moment. */
    void follow() {
        world.scheduler.guarded(() -> truth.follow(version -> ask(promise -> promise.landed(version))));
        world.scheduler.guarded(world.generations::follow);
    }

    /** Runs a check against the truth of this moment. */
    void judge(Runnable check) {
        follow();
        world.scheduler.guarded(check);
    }

    private void judge(Consumer<Promise> check) {
        judge(() -> ask(check));
    }

    private void ask(Consumer<Promise> check) {
        for (Promise promise : promises) {
            try {
                check.accept(promise);
            } catch (AssertionError e) {
                throw new AssertionError(promise.getClass().getSimpleName() + " is broken: " + e.getMessage(), e);
            }
        }
    }
}
