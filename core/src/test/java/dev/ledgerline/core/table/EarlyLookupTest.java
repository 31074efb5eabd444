package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups on the coordinator that receives a commit. */
class EarlyLookupTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void fill() {
        sequencer.append(6);
        follower.assertCurrent();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void theSequencerReadsNoRunThatTheFollowerHasAsked() {
        warmed(follower);
        List<String> files = follower.table().read(At.newest()).files().stream()
                .flatMap(run -> run.run().ref().objectNames().stream())
                .toList();
        sequencer.resources.resources().cache().clear();
        List<StoreStep> steps = sequencer.store.recordSteps();

        follower.commit(new Edit(Map.of("file-2b", 77L), Set.of("file-5")));

        assertThat(files).hasSize(2);
        assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
        cluster.assertDurable();
    }

    @Test
    void findingsOutlastTheSequencersCacheAndStatesThatItHasLeftBehind() {
        warmed(follower);
        List<String> files = objectsOf(follower.table().log().current().files().refs());
        List<StoreStep> steps = new ArrayList<>();
        follower.link = delivery -> {
            sequencer.append(3);
            sequencer.resources.resources().cache().clear();
            List<StoreStep> meanwhile = sequencer.store.recordSteps();
            byte[] reply = delivery.arrive();
            steps.addAll(meanwhile);
            return reply;
        };

        follower.commit(new Edit(Map.of("file-2b", 77L), Set.of("file-5")));

        assertThat(files).hasSize(2);
        assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isOne();
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "block cache: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesItReadTheRemovalRecordsClaimsOrKeys(boolean isFarAway) {
        Layout layout = layoutWithEveryKindOfRecord();
        Cluster.Node receiver = warmed(isFarAway ? cluster.startFarAway("receiver") : cluster.start("receiver"));
        sequencer.resources.resources().cache().clear();
        List<StoreStep> steps = sequencer.store.recordSteps();
        Edit edit = Edit.add("file-3b", 1);

        assertThat(receiver.send(edit, key("new"))).isEqualTo(cluster.model.apply(edit));

        List<String> stored = objectsOf(layout.runs().toList());
        assertThat(steps).isNotEmpty().noneMatch(step -> stored.stream().anyMatch(step.name()::endsWith));
    }

    @Test
    void whatTheReceiverFindsAmongTheRecordsDecidesTheCommit() {
        layoutWithEveryKindOfRecord();
        warmed(follower);

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.add("file-1", 1), CommitOptions.NONE))
                .hasMessageContaining("vacuum has deleted");
        assertRefused(
                        ErrorCode.CONFLICT,
                        () -> follower.send(Edit.add("file-2", 1), CommitOptions.NONE.withRefuseRemoved(true)))
                .hasMessageContaining("have been removed: file-2");
        long version = follower.commit(Edit.add("file-2", 1));

        assertThat(follower.table().commitAt(version).info().effect().revived()).isOne();
        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isEqualTo(3);
    }

    @ParameterizedTest(name = "on the way: {0}")
    @ValueSource(booleans = {false, true})
    void aRepeatFindsItsAnswerOrRefusalInRunsOfKeys(boolean isOnTheWay) {
        Edit lands = Edit.add("once", 1);
        Edit fails = Edit.remove("late");
        AtomicLong version = new AtomicLong();

        long repeated = repeatAfter(
                isOnTheWay,
                () -> version.set(sequencer.send(lands, key("lands"))),
                () -> follower.send(lands, key("lands")));
        Runnable refusal = () -> {
            assertRefused(ErrorCode.CONFLICT, () -> sequencer.send(fails, key("fails")));
            sequencer.send(Edit.add("late", 1), CommitOptions.NONE);
        };

        assertThat(repeated).isEqualTo(version.get());
        assertRefused(
                        ErrorCode.CONFLICT,
                        () -> repeatAfter(isOnTheWay, refusal, () -> follower.send(fails, key("fails"))))
                .hasMessageContaining("keeps that outcome");
    }

    @Test
    void anUndatedRepeatFindsItsAnswerAmongTheLastingKeys() {
        Edit edit = Edit.add("once", 1);
        long version = sendUndated(edit, "first");
        sequencer.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
        sequencer.ledger.compactDue();
        List<DatedRun> keys = sequencer.table().log().current().layout().keys();
        assertThat(keys).isNotEmpty().allMatch(LastingKeys::include);
        warmed(follower);
        sequencer.resources.resources().cache().clear();
        List<StoreStep> steps = sequencer.store.recordSteps();

        assertThat(sendUndated(Edit.add("other", 1), "second")).isEqualTo(version + 1);
        assertThat(steps)
                .noneMatch(step -> objectsOf(DatedRun.refs(keys)).stream().anyMatch(step.name()::endsWith));
        assertThat(sendUndated(edit, "first")).isEqualTo(version);
    }

    private long sendUndated(Edit edit, String key) {
        return TableFixture.commit(follower.table().forUndatedRequest(), edit, true, key(key));
    }

    private long repeatAfter(boolean isOnTheWay, Runnable first, LongSupplier repeat) {
        Runnable firstAndFold = () -> {
            follower.link = Cluster.Delivery::arrive;
            first.run();
            sequencer.table().checkpoint(false);
            assertThat(sequencer.table().log().current().layout().receipts()).isEmpty();
        };
        if (!isOnTheWay) {
            firstAndFold.run();
        }
        warmed(follower);
        if (isOnTheWay) {
            follower.link = delivery -> {
                firstAndFold.run();
                return delivery.arrive();
            };
        }
        return repeat.getAsLong();
    }

    @Test
    void damagedRemovalRecordsCostNoFindingsAboutFiles() {
        Layout layout = layoutWithEveryKindOfRecord();
        warmed(follower);
        objectsOf(DatedRun.refs(layout.removals()))
                .forEach(name ->
                        cluster.store.objects().damage(cluster.logFolder() + name, bytes -> new byte[bytes.length]));
        follower.resources.resources().cache().clear();

        follower.commit(Edit.add("file-3b", 1));

        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isOne();
    }

    @Test
    void anHeirTakesOverAndCommitsWithoutFetchingARun() {
        layoutWithEveryKindOfRecord();
        Cluster.Node heir = warmed(cluster.startFarAway("heir"));
        heir.resources.resources().cache().clear();
        List<StoreStep> steps = heir.store.recordSteps();
        Edit edit = new Edit(Map.of("file-2", 1L, "file-3b", 1L), Set.of("file-5"));

        TableFixture.takeOver(heir.table());

        assertThat(heir.send(edit, key("new"))).isEqualTo(cluster.model.apply(edit));
        assertThat(steps).isNotEmpty().noneMatch(step -> step.name().contains("runs/"));
    }

    @Test
    void anHeirChecksAnOpenMergeAgainstTheSlotsThatItHasKept() {
        Cluster.Node heir = warmed(cluster.startFarAway("heir"));
        String merge = sequencer.table().merges().open(MergeRequest.of(null, 1)).id();
        sequencer.handIn(merge, 0, Edit.remove("file-5"));
        int commits = 100;
        for (int i = 0; i < commits; i++) {
            sequencer.append(1);
            heir.version();
        }
        TableFixture.takeOver(heir.table());
        heir.resources.resources().cache().clear();
        List<StoreStep> steps = heir.store.recordSteps();

        assertThat(heir.table().merges().commit(merge)).isEqualTo(cluster.model.apply(Edit.remove("file-5")));

        assertThat(steps).filteredOn(StoreStep.Kind.READ.of("/log/")).hasSizeLessThan(commits / 3);
    }

    @Test
    void aCheckpointFetchesNoSlotThatTheMemoryCacheHasDropped() {
        Cluster.Node heir = warmed(cluster.startFarAway("heir"));
        TableFixture.takeOver(heir.table());
        heir.append(6);
        Set<String> written = new HashSet<>();
        heir.store.onEveryStep(step -> written.add(step.isWrite() ? step.name() : ""));
        IntStream.range(0, 3).forEach(i -> heir.commit(Edit.add("unfolded-" + i, 1)));
        Set<String> slots = Set.copyOf(written);
        heir.resources.resources().cache().clear();
        List<StoreStep> steps = heir.store.recordSteps();

        assertThat(heir.ledger.checkpointDue()).isTrue();

        // The root's own slot is looked at before the root is written, and the last one with each new slot.
        assertThat(steps.stream()
                        .filter(StoreStep.Kind.READ.of("/log/"))
                        .map(StoreStep::name)
                        .filter(slots::contains)
                        .distinct())
                .hasSizeLessThan(3);
    }

    /** Vacuum has deleted file-1 and file-6, and file-2 and file-4 have been removed since. */
    private Layout layoutWithEveryKindOfRecord() {
        sequencer.commit(new Edit(Map.of(), Set.of("file-1", "file-6")));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        assertThat(sequencer.table().vacuum().run(false, path -> {}).files()).isEqualTo(2);
        sequencer.commit(new Edit(Map.of(), Set.of("file-2", "file-4")));
        sequencer.table().checkpoint(false);
        Layout layout = sequencer.table().log().current().layout();
        assertThat(List.of(layout.removals(), layout.claims(), layout.keys())).noneMatch(List::isEmpty);
        assertThat(layout.runs()).noneMatch(RunRef::isInline);
        return layout;
    }

    private static Cluster.Node warmed(Cluster.Node node) {
        node.version();
        while (node.ledger.warmDue()) {
            node.ledger.follow();
        }
        return node;
    }

    private static CommitOptions key(String key) {
        return CommitOptions.NONE.withIdempotencyKey(key);
    }

    private static List<String> objectsOf(List<RunRef> runs) {
        return runs.stream().flatMap(run -> run.objectNames().stream()).toList();
    }

    @Test
    void aColdFollowerReadsNoRun() {
        follower.resources.resources().cache().clear();
        List<StoreStep> steps = follower.store.recordSteps();

        follower.commit(Edit.remove("file-5"));

        assertThat(steps).noneMatch(Kind.READ_RANGE.of("runs/"));
        cluster.assertDurable();
    }

    @Test
    void aFollowerThatCannotReadItsRunsStillCommits() {
        warmed(follower);
        follower.resources.resources().cache().clear();
        follower.store.failAlways(Kind.READ_RANGE.of("runs/"));

        follower.commit(Edit.remove("file-5"));

        assertThat(follower.ledger.status().get(0).findingsLost()).isOne();
        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isZero();
        cluster.assertDurable();
    }

    @Test
    void aFileThatDiesOnTheWayIsAConflict() {
        warmed(follower);
        follower.link = delivery -> {
            sequencer.commit(Edit.remove("file-5"));
            return delivery.arrive();
        };

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.remove("file-5"), CommitOptions.NONE));
    }

    @Test
    void findingsHoldWhateverBecomesOfTheirRuns() {
        Random random = new Random(1);
        for (int i = 0; i < 40; i++) {
            warmed(follower);
            Edit edit = cluster.model.randomEdit(random, i % 2 == 0 ? 8 : 900, 3000);
            Edit replacing = new Edit(Map.of(edit.adds().keySet().iterator().next(), 5L), Set.of());
            boolean rewrites = i % 3 == 0;
            follower.link = delivery -> {
                sequencer.commit(replacing);
                sequencer.table().checkpoint(rewrites);
                return delivery.arrive();
            };

            follower.commit(edit);
            follower.assertCurrent();
        }
        cluster.assertDurable();
    }

    @Test
    void aMergeWhoseResultsShareAPathIsRefusedThroughAFollower() {
        String merge = follower.table().merges().open(MergeRequest.of(null, 2)).id();
        follower.handIn(merge, 0, Edit.add("twice", 1));
        follower.handIn(merge, 1, Edit.add("twice", 2));

        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().merges().commit(merge));
    }
}
