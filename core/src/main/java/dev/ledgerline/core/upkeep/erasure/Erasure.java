package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.api.ErasureReport;
import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Periods;
import dev.ledgerline.api.UncommittedFiles;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.cleanup.EarlyCleanup;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.vacuum.Uncommitted;
import dev.ledgerline.core.upkeep.vacuum.Vacuum;
import dev.ledgerline.core.write.commit.Erasures;
import dev.ledgerline.core.write.merge.MergeObjects;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of an erasure that a coordinator takes. It never learns the condition. The command deletes the rows, has the
 * earlier versions {@linkplain #giveUpEarlier given up}, and finds that the version which is left has no such row. All else
 * that holds one then stems from earlier versions, and {@link #complete} removes it.
 *
 * <p>It keeps no progress: any step can be cut short, and a repeat takes them all again. Time only chooses when to stop
 * waiting. Not thread-safe.
 */
public final class Erasure {
    private static final Duration POLL = Duration.ofMillis(100);

    /** Lets the small commits that are on their way reach the log before the horizon passes them. */
    private static final Duration HORIZON_NOTICE = Duration.ofSeconds(1);

    /** In this time a living writer has withdrawn what it had staged. */
    private static final Duration WRITERS_GRACE = Duration.ofSeconds(10);

    private static final int MOST_ATTEMPTS = 8;

    private final Store root;
    private final TableLog table;
    private final Router router;
    private final Recovery recovery;
    private final Vacuum vacuum;
    private final MemberCaches caches;
    private final Uncommitted uncommitted;
    private final Platform platform;
    private final Duration patience;
    private final Consumer<@Nullable String> commitNothing;

    /** Given an author, {@code commitNothing} makes a version without actions. */
    public Erasure(
            Store root,
            TableLog table,
            Router router,
            Recovery recovery,
            Vacuum vacuum,
            MemberCaches caches,
            Duration patience,
            Consumer<@Nullable String> commitNothing) {
        this.root = root;
        this.table = table;
        this.router = router;
        this.recovery = recovery;
        this.vacuum = vacuum;
        this.caches = caches;
        this.uncommitted = new Uncommitted(table, router);
        this.platform = table.storage().platform();
        this.patience = patience;
        this.commitNothing = commitNothing;
    }

    /** Refuses an erasure that could not end, before any row is deleted. Abandons the merges that killed ones have left open. */
    public void prepare() {
        TableState state = table.current();
        requirePossible(state);
        for (Entry.MergeOpened merge : state.merges()) {
            try {
                if (ErasureStep.OPERATION.equals(new MergeObjects(table.storage(), merge.id())
                        .plan()
                        .request()
                        .operation())) {
                    router.send(new Request.AbandonMerge(state.id(), merge.id()));
                }
            } catch (LedgerlineException e) {
                if (table.current().merge(merge.id()).isPresent()) {
                    throw e;
                }
            }
        }
    }

    private void requirePossible(TableState state) {
        Erasures.requireNoTagBefore(Long.MAX_VALUE, state);
        List<String> older = caches.ofEarlierRelease();
        if (!older.isEmpty()) {
            throw LedgerlineException.conflict(
                    "Coordinators of an earlier release would refuse the table after an erasure: %s. Upgrade or stop them first."
                            .formatted(String.join(", ", older)),
                    state.version());
        } else if (!table.dataFiles().list("_delta_log/", "", 1).isEmpty()) {
            throw LedgerlineException.conflict(
                    "The Delta log in %s/_delta_log has the files' paths and bounds, and an erasure would leave it without its files. Remove it, erase, and export again."
                            .formatted(table.dataFiles().location()),
                    state.version());
        }
    }

    /** Returns the newest version. From here on no restore, tag or packing brings rows of an earlier one back. */
    public long giveUpEarlier() {
        TableState state = table.current();
        requirePossible(state);
        return router.send(new Request.GiveUpEarlier(state.id()));
    }

    /** Deletes the files that the command has chosen from the last page, and gives it the next. */
    public UncommittedFiles sift(List<String> discarded, String after) {
        awaitReleaseBefore(erasedVersion());
        claiming(() -> uncommitted.discard(discarded));
        return recovery.around(() -> uncommitted.page(after));
    }

    private void claiming(Runnable work) {
        retry("Other work kept changing the files that were to be discarded", () -> {
            try {
                return recovery.around(() -> {
                    work.run();
                    return true;
                });
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CONFLICT) {
                    throw e;
                }
                return false;
            }
        });
    }

    public ErasureReport complete(@Nullable String author) {
        long version = erasedVersion();
        long stagedBeforeMillis = table.clock().latestMillis();
        deleteFiles();
        claiming(uncommitted::discardStraySpares);
        long stagedNanos = platform.nanoTime();
        List<String> traces = uncommitted.traces();
        Debris debris =
                Debris.in(Stream.concat(Stream.of(table.dataFiles()), table.binding().milestoneFolder().stream()));

        long cleanSlot = cleanRecords(version);
        RootName floor = rewriteRuns(cleanSlot, author);
        EarlyCleanup cleanup = new EarlyCleanup(table);
        cleanup.requireFitFloor(floor);
        // A root that is lost can then be made up for.
        router.send(new Request.Checkpoint(false));
        whenReleasedBefore(floor.version() + 1, id -> new Request.RaiseFloor(id, floor.slot(), floor.version()));
        recovery.around(cleanup::run);
        caches.drop(table, cleanSlot);

        waitUntil(
                stagedNanos,
                Collections.min(List.of(WRITERS_GRACE, patience)),
                () -> !debris.hasFiles() && uncommitted.stillStored(traces).isEmpty());
        uncommitted.remove(traces);
        uncommitted.removeNotesOfEndedMerges();
        debris.remove(table.dataFiles());
        removeStockManifests(stagedBeforeMillis);
        new ManifestFolders(table.dataFiles()).deleteAll();

        // Work that had read a run before it went may have stored an index of it since, or borrowed it from a peer.
        List<String> silent = caches.drop(table, cleanSlot);
        recovery.around(cleanup::run);
        return new ErasureReport(table.current().oldestVersion(), OutOfReach.of(root, table, silent));
    }

    private long erasedVersion() {
        return table.current().upkeep().erasedVersion();
    }

    /**
     * Vacuums the versions that were given up, and returns how many files went. Another erasure may give up more meanwhile,
     * and compaction then mixes its records with these.
     */
    public long deleteFiles() {
        AtomicLong files = new AtomicLong();
        retry("Vacuum has not got to the end", () -> {
            awaitReleaseBefore(erasedVersion());
            files.addAndGet(vacuum.run(false, path -> {}).files());
            TableState state = table.current();
            return state.layout().removals().stream().noneMatch(state.upkeep()::hasErased)
                    && state.layout().claims().stream().noneMatch(Claim::isUnfinished);
        });
        return files.get();
    }

    /** Returns a slot such that no job which begins at it or later meets an erased value, and no earlier job's objects enter the log. */
    private long cleanRecords(long version) {
        Concealment concealment = new Concealment(table, router);
        router.send(new Request.Checkpoint(false));
        retry("Compaction kept moving the keys", () -> recovery.around(concealment::dropReasons));
        retry("Vacuum kept changing the claims", () -> {
            if (recovery.around(concealment::concealClaims)) {
                return true;
            }
            deleteFiles();
            return false;
        });
        long slot = whenReleasedBefore(version, id -> new Request.Expire(id, version));
        platform.sleep(HORIZON_NOTICE);
        if (!waitUntil(
                platform.nanoTime(),
                patience,
                () -> send(id -> new Request.RaiseHorizon(id, slot)) != Request.NOTHING)) {
            TableState state = table.current();
            throw heldBy(state, merge -> merge.id().bornSlot() < slot, 0);
        }
        return slot;
    }

    /** Returns a root that names no run of adds from before {@code cleanSlot}, and that a later version follows. */
    private RootName rewriteRuns(long cleanSlot, @Nullable String author) {
        router.send(new Request.Checkpoint(true));
        for (int attempt = 1; ; attempt++) {
            TableState state =
                    recovery.around(() -> table.roots().read(Objects.requireNonNull(Roots.newestOf(table.current()))));
            // It also lets go of the runs that plans read until filled-in keys count.
            commitNothing.accept(author);
            if (state.upkeep().cleanup().horizonSlot() >= cleanSlot
                    && state.files().needed().allMatch(run -> run.id().bornSlot() >= cleanSlot)) {
                return RootName.of(state);
            }
            requireAttemptsLeft(attempt, "A checkpoint kept naming earlier runs");
            router.send(new Request.Checkpoint(attempt > 1));
        }
    }

    /** A stream that is down may have nothing else of its uncommitted rows, so those are never taken from it. */
    private void removeStockManifests(long beforeMillis) {
        if (!waitUntil(platform.nanoTime(), patience, () -> uncommitted
                .stockFileBefore(beforeMillis)
                .isEmpty())) {
            throw unfinished(
                    "one of Iceberg's writers has stored %s/%s and not committed it. Let it commit, or delete its files if it is gone for good"
                            .formatted(
                                    table.dataFiles().location(),
                                    uncommitted.stockFileBefore(beforeMillis).orElse("a file")),
                    table.current());
        }
        uncommitted.removeStockManifestsBefore(beforeMillis);
    }

    private void awaitReleaseBefore(long version) {
        await(version, () -> table.current().oldestHeldVersion() >= version);
    }

    /** Sends a request until the sequencer takes it, which it does once no version before this one is held. */
    private long whenReleasedBefore(long version, Function<String, Request> request) {
        AtomicLong answer = new AtomicLong();
        await(version, () -> {
            answer.set(send(request));
            return answer.get() != Request.NOTHING;
        });
        return answer.get();
    }

    private void await(long version, BooleanSupplier isReleased) {
        if (!waitUntil(platform.nanoTime(), patience, () -> {
            Erasures.requireNoTagBefore(version, table.current());
            return isReleased.getAsBoolean();
        })) {
            throw heldBy(table.current(), merge -> merge.readVersion() < version, version);
        }
    }

    private long send(Function<String, Request> request) {
        return router.send(request.apply(table.current().id()));
    }

    private LedgerlineException heldBy(TableState state, Predicate<Entry.MergeOpened> isInTheWay, long version) {
        Stream<String> merges = state.merges().stream()
                .filter(isInTheWay)
                .map(merge -> "the merge %s is still open. Let it end, or run `ledgerline merges %s --abandon %1$s`"
                        .formatted(merge.id(), table.name()));
        Stream<String> pins = state.upkeep().pins().stream()
                .filter(pin -> pin.version() < version)
                .map(pin -> "%s (%s) still holds version %d. Let it end"
                        .formatted(pin.holdsFiles() ? "a statement" : "a backup", pin.id(), pin.version()));
        return unfinished(Stream.concat(merges, pins).findFirst().orElse("other work held an earlier version"), state);
    }

    private LedgerlineException unfinished(String cause, TableState state) {
        return LedgerlineException.conflict(
                "The rows are deleted, but copies of them are left: after %s, %s. Then erase again."
                        .formatted(Periods.text(patience), cause),
                state.version());
    }

    private boolean waitUntil(long sinceNanos, Duration longest, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (Duration.ofNanos(platform.nanoTime() - sinceNanos).compareTo(longest) >= 0) {
                return false;
            }
            platform.sleep(POLL);
        }
        return true;
    }

    private void retry(String trouble, BooleanSupplier step) {
        for (int attempt = 1; !step.getAsBoolean(); attempt++) {
            requireAttemptsLeft(attempt, trouble);
        }
    }

    private static void requireAttemptsLeft(int attempt, String trouble) {
        if (attempt == MOST_ATTEMPTS) {
            throw LedgerlineException.busy(trouble + ", so copies of the rows may be left. Erase again.");
        }
    }
}
