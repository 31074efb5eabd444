package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a merge's commit back for the folds that it needs, and makes those itself that no living coordinator has taken on.
 * For one thread, and one use.
 */
public final class FoldWait {
    private static final Logger LOG = LoggerFactory.getLogger(FoldWait.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    /** By then every coordinator that has room has seen the last result. */
    private static final Duration LEFT_TO_OTHERS = Duration.ofSeconds(2);

    /** Longer than a fold takes on a busy coordinator. */
    private static final Duration STANDSTILL = Duration.ofSeconds(10);

    private final TableLog table;
    private final Storage storage;
    private final Platform platform;
    private final Entry.MergeOpened merge;
    private final String self;
    private final Folds folds;
    private final GroupFolder folder;
    private final Map<Integer, String> claimants = new HashMap<>();

    public FoldWait(TableLog table, Planner planner, Entry.MergeOpened merge, String self) {
        this.table = table;
        this.storage = table.storage();
        this.platform = storage.platform();
        this.merge = merge;
        this.self = self;
        this.folds = new Folds(storage, merge);
        this.folder = new GroupFolder(table, planner);
    }

    /** Returns when all groups are folded, or the folds have stopped coming. A commit that lacks a result does not wait. */
    public void await() {
        try {
            if (folds.groups() > 0 && areFoldsWanted()) {
                awaitFolds();
            }
        } catch (LedgerlineException e) {
            LOG.debug("Merge {} does not wait for folds: {}", merge.id(), e.detail());
        }
    }

    private boolean areFoldsWanted() {
        List<TaskResult> results =
                folds.resultsOf(IntStream.range(0, merge.tasks()).boxed().toList());
        List<RunRef> adds = results.stream()
                .flatMap(result -> result.change().adds().stream())
                .toList();
        return !Folds.worthFolding(adds).isEmpty()
                && (results.stream().anyMatch(TaskResult::awaitsFold)
                        || Folds.areNeeded(table.head().peek()));
    }

    private void awaitFolds() {
        long startNanos = platform.nanoTime();
        long progressNanos = startNanos;
        Folds.Progress before = null;
        while (table.head().peek().merge(merge.id()).isPresent()) {
            Folds.Progress progress = folds.list();
            long nowNanos = platform.nanoTime();
            progressNanos = progress.equals(before) ? progressNanos : nowNanos;
            before = progress;
            if (progress.folded().size() == folds.groups() || nowNanos - progressNanos > STANDSTILL.toNanos()) {
                return;
            }
            List<Integer> own = take(progress, nowNanos - startNanos > LEFT_TO_OTHERS.toNanos());
            storage.resources().cores().forEachBlocking(own, own.size(), group -> folder.fold(merge, group));
            platform.sleep(LOOK_EVERY);
        }
    }

    /** The groups whose claimants have left, or else one that has no claim. */
    private List<Integer> take(Folds.Progress progress, boolean mayClaim) {
        List<Integer> orphans = progress.claimed().stream()
                .filter(group -> !progress.folded().contains(group))
                .filter(group -> hasLeft(claimants.computeIfAbsent(group, folds::claimantOf)))
                .toList();
        for (int group = 0; orphans.isEmpty() && mayClaim && group < folds.groups(); group++) {
            if (!progress.claimed().contains(group) && !progress.folded().contains(group) && folds.claim(group, self)) {
                return List.of(group);
            }
        }
        return orphans;
    }

    private boolean hasLeft(String address) {
        List<String> living = storage.members();
        return living.contains(self) && !living.contains(address);
    }
}
