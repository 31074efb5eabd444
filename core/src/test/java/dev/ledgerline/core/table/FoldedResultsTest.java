package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The results of a slow merge, or of one among many, land as few runs. Nothing else depends on whether they do. */
class FoldedResultsTest {
    private static final int TASKS = 8;
    private static final int FILES_OF_TASK = 512;

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withIndexColumns(List.of("id")));

    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node member = cluster.start("member");
    private String merge;

    @BeforeEach
    void open() {
        Map<String, Long> old = new HashMap<>();
        IntStream.range(0, TASKS).forEach(task -> resultOf(task).removes().forEach(path -> old.put(path, 1L)));
        sequencer.commit(new Edit(old, Set.of()));
        merge = sequencer.table().merges().open(MergeRequest.of(null, TASKS)).id();
    }

    @Test
    void aQuickLoneMergeLandsAsItIsAndAtOnce() {
        handIn(TASKS);
        assertThat(fold(member)).isFalse();
        long before = cluster.clock.nanoTime();

        commit(member, TASKS);

        assertThat(cluster.clock.nanoTime() - before)
                .isLessThan(Duration.ofSeconds(1).toNanos());
    }

    @Test
    void aSlowOneIsFoldedOnceItsGroupIsWhole() {
        handIn(TASKS - 1);
        assertThat(fold(member)).isFalse();
        cluster.clock.advance(Duration.ofMinutes(1));
        assertThat(fold(member)).isFalse();
        handIn(TASKS);

        assertThat(fold(member)).isTrue();

        commit(sequencer, 1);
    }

    @Test
    void oneAmongManyWaitsForItsFoldWhichOneCoordinatorMakes() {
        crowd();
        handIn(TASKS);
        member.pauseAt(
                Kind.ANSWER.of(".fold"), () -> assertThat(fold(sequencer)).isTrue());

        commit(member, 1);

        assertThat(objects(".folding-")).hasSize(1);
    }

    @Test
    void aClaimThatComesLateGetsItsOwnTime() {
        crowd();
        handIn(TASKS);
        long claimNanos = cluster.clock.nanoTime() + Duration.ofMillis(1500).toNanos();
        sequencer.store.failAt(Kind.CREATE.of(".fold-"));
        member.pauseAt(
                step -> cluster.clock.nanoTime() > claimNanos, () -> sequencer.ledger.warm(RunKeeper.Kind.FOLDS));

        commit(member, TASKS);

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - claimNanos)).isGreaterThan(Duration.ofSeconds(10));
    }

    @Test
    void aCommitFoldsWhatNobodyHasClaimedEvenIfTheCrowdHasGone() {
        String other = crowd();
        handIn(TASKS);
        sequencer.table().merges().abandon(other);

        commit(member, 1);
    }

    @Test
    void aGroupThatAnotherHasClaimedIsLeftToIt() {
        crowd();
        handIn(TASKS);
        member.pauseAt(
                Kind.CREATED.of(".folding-"), () -> assertThat(fold(sequencer)).isFalse());

        assertThat(fold(member)).isTrue();

        commit(member, 1);
    }

    @Test
    void aFoldThatNeverComesStopsNoCommit() {
        crowd();
        handIn(TASKS);
        member.store.failAt(Kind.CREATE.of(".fold-"));
        fold(member);
        assertThat(fold(sequencer)).isFalse();

        commit(sequencer, TASKS);
    }

    @Test
    void aCommitTakesOverTheClaimOfACoordinatorThatHasLeft() {
        Cluster.Node far = shareDisks(cluster.startFarAway("far"));
        crowd();
        handIn(TASKS);
        Cluster.Node stranger = cluster.start("stranger");
        stranger.store.failAt(Kind.CREATE.of(".fold-"));
        fold(stranger);

        commit(far, 1);
    }

    @Test
    void nobodyIndexesOrFetchesAResultThatWillBeFolded() {
        Cluster.Node far = shareDisks(cluster.startFarAway("far"));
        crowd();
        IntStream.range(0, TASKS).forEach(task -> far.handIn(merge, task, resultOf(task)));
        Cluster.Node other = cluster.startFarAway("other");
        other.table().log().current();
        List<StoreStep> steps = other.store.recordSteps();

        do {
            cluster.clock.advance(Duration.ofSeconds(1));
        } while (other.ledger.warm(RunKeeper.Kind.RESULTS));

        assertThat(objects(".bundle-")).isEmpty();
        assertThat(steps).anyMatch(Kind.READ.of(".result-")).noneMatch(step -> step.name()
                .endsWith(".0"));
    }

    @Test
    void aFoldReadsEachInputOnceThoughTheCacheDropsThem() {
        crowd();
        handIn(TASKS);
        List<String> inputs =
                objects(".use").stream().map(mark -> mark.replace(".use", ".0")).toList();
        Cluster.Node far = cluster.startFarAway("far");
        far.table().log().current();
        BlockCache cache = (BlockCache) far.table().log().storage().store();
        List<String> reads = new ArrayList<>();
        far.pauseAt(
                step -> {
                    if (step.kind() == Kind.READ_RANGE && inputs.contains(step.name())) {
                        reads.add(step.name());
                        inputs.stream()
                                .filter(name -> !name.equals(step.name()))
                                .forEach(name -> cache.forgetBlocks(name.substring(name.indexOf("runs/"))));
                    }
                    return false;
                },
                () -> {});

        assertThat(fold(far)).isTrue();

        assertThat(reads).containsExactlyInAnyOrderElementsOf(inputs);
    }

    @Test
    void aCommitThatOvertakesAFoldKeepsItsRuns() {
        crowd();
        handIn(TASKS);
        member.pauseAt(Kind.CREATE.of(".fold-"), () -> commit(sequencer, TASKS));

        assertThat(fold(member)).isTrue();

        assertThat(member.table().merges().commit(merge)).isEqualTo(cluster.model.version());
        assertLanded(TASKS);
    }

    @Test
    void aRepeatedResultChangesNoFold() {
        foldAll();

        member.handIn(merge, 0, Edit.add("late", 1));

        commit(member, 1);
    }

    @Test
    void aFoldDoesNotReviveAnAbandonedMerge() {
        crowd();
        handIn(TASKS);
        member.pauseAt(
                Kind.CREATE.of(".fold-"), () -> sequencer.table().merges().abandon(merge));
        fold(member);

        assertRefused(ErrorCode.NOT_FOUND, () -> member.table().merges().commit(merge));

        cluster.assertDurable();
    }

    @Test
    void cleanupSparesAFoldWhileItsMergeIsOpenAndTakesItsInputsAfterwards() {
        foldAll();
        List<String> inputs =
                objects(".use").stream().map(mark -> mark.replace(".use", ".0")).toList();
        assertThat(objects(".0")).containsAll(inputs).hasSizeGreaterThan(2 * TASKS);
        sequencer.table().merges().list().stream()
                .filter(other -> !other.id().equals(merge))
                .forEach(other -> sequencer.table().merges().abandon(other.id()));
        IntStream.range(0, 3).forEach(round -> sequencer.outliveRetention());

        assertThat(member.table().merges().commit(merge)).isEqualTo(cluster.model.apply(allResults()));
        assertThat(member.table().log().current().files().refs())
                .anyMatch(run -> run.rows() == TASKS * FILES_OF_TASK
                        && run.id().bornSlot() == RunId.parse(merge).bornSlot());
        IntStream.range(0, 3).forEach(round -> sequencer.outliveRetention());

        assertThat(objects(".0")).doesNotContainAnyElementsOf(inputs);
        assertThat(objects(".fold")).isEmpty();
        cluster.assertDurable();
    }

    @Test
    void aMemberFetchesAnothersFoldBeforeItLands() {
        foldAll();
        Cluster.Node far = cluster.startFarAway("far");
        far.table().log().current();
        do {
            cluster.clock.advance(Duration.ofSeconds(1));
        } while (far.ledger.warm(RunKeeper.Kind.RESULTS));

        commit(member, 1);

        RunRef folded = far.table().log().current().files().refs().get(1);
        assertThat(far.table().log().storage().runs().open(folded).isSmallAndKept())
                .isTrue();
    }

    @Test
    void aDamagedFoldIsPassedOver() {
        foldAll();
        String name = objects(".fold-").get(0);
        cluster.store.delete(List.of(name));
        cluster.store.create(name, ByteBuffer.allocate(20));

        commit(sequencer, TASKS);
    }

    @Test
    void soIsOneWhoseRunsAreLost() {
        crowd();
        handIn(TASKS);
        List<String> before = objects(".0");
        assertThat(fold(member)).isTrue();
        cluster.store.delete(
                objects(".0").stream().filter(name -> !before.contains(name)).toList());

        commit(sequencer, TASKS);
    }

    @Test
    void soIsOneOfAResultThatTheStoreLostAndAnotherReplaced() {
        crowd();
        handIn(TASKS - 1);
        member.handIn(merge, TASKS - 1, resultOf(TASKS - 1, "lost"));
        assertThat(fold(member)).isTrue();
        cluster.store.delete(objects(".result-" + (TASKS - 1)));
        cluster.store.delete(objects(".done-" + (TASKS - 1)));
        handIn(TASKS);

        commit(sequencer, TASKS);
    }

    @Test
    void aPathThatTwoResultsAddIsStillRefused() {
        crowd();
        handIn(TASKS - 1);
        member.handIn(merge, TASKS - 1, new Edit(resultOf(0).adds(), Set.of()));
        assertThat(fold(member)).isTrue();

        assertRefused(ErrorCode.BAD_REQUEST, () -> member.table().merges().commit(merge))
                .hasMessageContaining("twice");
    }

    private Cluster.Node shareDisks(Cluster.Node node) {
        cluster.meet(sequencer, member, node);
        node.shareDisk();
        return node;
    }

    private String crowd() {
        return sequencer.table().merges().open(MergeRequest.of(null, 500)).id();
    }

    private void foldAll() {
        crowd();
        handIn(TASKS);
        assertThat(fold(member)).isTrue();
    }

    private boolean fold(Cluster.Node node) {
        node.table().log().current();
        cluster.clock.advance(Duration.ofSeconds(3));
        return node.ledger.warm(RunKeeper.Kind.FOLDS);
    }

    private void handIn(int tasks) {
        member.table().merges().get(merge).missingTasks().stream()
                .filter(task -> task < tasks)
                .forEach(task -> member.handIn(merge, task, resultOf(task)));
    }

    private static Edit resultOf(int task) {
        return resultOf(task, "new");
    }

    private static Edit resultOf(int task, String name) {
        Map<String, Long> adds = new HashMap<>();
        Set<String> removes = new HashSet<>();
        for (int i = 0; i < FILES_OF_TASK; i++) {
            adds.put(name + "-" + i + "-" + task, (long) i);
            removes.add("old-" + task + "-" + i);
        }
        return new Edit(adds, removes);
    }

    private static Edit allResults() {
        Map<String, Long> adds = new HashMap<>();
        Set<String> removes = new HashSet<>();
        for (int task = 0; task < TASKS; task++) {
            adds.putAll(resultOf(task).adds());
            removes.addAll(resultOf(task).removes());
        }
        return new Edit(adds, removes);
    }

    private void commit(Cluster.Node node, int runs) {
        assertThat(node.table().merges().commit(merge)).isEqualTo(cluster.model.apply(allResults()));
        assertLanded(runs);
    }

    private void assertLanded(int runs) {
        TableState state = member.table().log().current();
        // The first run is that of the old files.
        assertThat(state.files().refs()).hasSize(1 + runs);
        assertThat(DatedRun.refs(state.layout().removals()))
                .extracting(RunRef::rows)
                .hasSize(runs)
                .containsOnly(TASKS * FILES_OF_TASK / runs);
        cluster.assertDurable();
    }

    private List<String> objects(String part) {
        return cluster.store.list("", "", 1000).stream()
                .filter(name -> name.contains("/runs/") && name.contains(part))
                .toList();
    }
}
