package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.KeyedFiles.commit;
import static dev.ledgerline.core.table.KeyedFiles.keySet;
import static dev.ledgerline.core.table.KeyedFiles.remove;
import static dev.ledgerline.core.table.KeyedFiles.withKeys;
import static dev.ledgerline.core.table.KeyedFiles.withoutKeys;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.write.merge.MergeTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges by key sets. Each step is taken by a new process, which knows only what the store holds. */
class KeySetMergesTest {
    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withKeyColumns(List.of("id")));

    @BeforeEach
    void filesWhoseBoundsOverlap() {
        commit(
                table(),
                withKeys("a", 1001, 1100) + withKeys("b", 1002, 1099) + withKeys("c", 1001, 1098),
                CommitOptions.NONE);
    }

    private Table table() {
        return cluster.start().table();
    }

    private MergeRequest by(long... ids) {
        return MergeRequest.of(keySet(table(), ids).where(), 1);
    }

    private MergeInfo ready(MergeRequest request, String result) {
        MergeInfo merge = table().merges().open(request);
        Merges other = table().merges();
        other.putResult(merge.id(), 0, KeyedFiles.build(other.newResult(merge.id()), result));
        return merge;
    }

    private List<String> planned(MergeInfo merge) {
        List<String> paths = new ArrayList<>();
        for (int task = 0; task < merge.tasks(); task++) {
            Node node = cluster.start();
            paths.addAll(KeyedFiles.plan(node.ledger, node.table().merges().task(merge.id(), task)));
        }
        assertThat(paths).hasSize((int) merge.files());
        return paths;
    }

    private void assertCommits(MergeInfo merge) {
        long before = cluster.start().version();
        assertThat(table().merges().commit(merge.id())).isEqualTo(before + 1);
    }

    private void assertConflicts(MergeInfo merge) {
        assertRefused(ErrorCode.CONFLICT, () -> table().merges().commit(merge.id()));
    }

    @Test
    void anOpeningWhoseKeyHasExpiredInheritsNothingFromTheMergeThatEnded() {
        Node node = cluster.start();
        Merges merges = node.table().merges();
        MergeRequest request = by(1050);
        String ended = merges.open(request, "key").id();
        merges.putResult(ended, 0, KeyedFiles.build(merges.newResult(ended), withKeys("given-up", 1050)));
        merges.abandon(ended);
        commit(node.table(), withKeys("d", 1), CommitOptions.NONE);
        node.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
        node.ledger.compactDue(Compactor.Size.SMALL);

        String next = merges.open(request, "key").id();

        assertThat(next).isNotEqualTo(ended);
        assertThat(merges.get(next).missingTasks()).containsExactly(0);
        assertRefused(ErrorCode.NOT_FOUND, () -> merges.get(ended));

        merges.putResult(next, 0, KeyedFiles.build(merges.newResult(next), withKeys("wanted", 1050)));
        merges.commit(next);
        assertThat(merges.open(request, "key").id()).isEqualTo(next);
        node.table().checkpoint(false);
        assertThat(table().merges().open(request, "key").id()).isEqualTo(next);
    }

    @ParameterizedTest
    @CsvSource({"key, true", "key, false", ", true", ", false"})
    void aLateCopyOfAnOpeningFindsTheMergeThatEnded(String key, boolean committed) {
        MergeRequest request = by(1050);
        Node sequencer = cluster.start("sequencer");
        commit(sequencer.table(), withKeys("d", 1), CommitOptions.NONE);
        Node follower = cluster.start("follower");
        Merges merges = sequencer.table().merges();
        List<String> ended = new ArrayList<>();
        follower.link = delivery -> {
            follower.link = Cluster.Delivery::arrive;
            delivery.arrive();
            String id = States.newestOf(sequencer.table()).merges().get(0).id().toString();
            merges.putResult(id, 0, KeyedFiles.build(merges.newResult(id), withKeys("merged", 1050)));
            if (committed) {
                merges.commit(id);
            } else {
                merges.abandon(id);
            }
            ended.add(id);
            return delivery.arrive();
        };

        String answered = follower.table().merges().open(request, key).id();

        assertThat(ended).containsExactly(answered);
        assertThat(States.newestOf(sequencer.table()).merges()).isEmpty();
    }

    @Test
    void ofTwoThatInsertOneNewKeyWhileNeitherPlansAFileOneConflicts() {
        MergeInfo first = ready(by(1050), withKeys("first", 1050));
        MergeInfo second = ready(by(LongStream.range(1010, 1090).toArray()), withKeys("second", 1050));
        assertThat(first.files() + second.files()).isZero();

        assertCommits(first);
        assertConflicts(second);
    }

    @Test
    void twoOfDifferentKeysWithOverlappingBoundsBothCommit() {
        MergeInfo first = ready(by(1100, 1040), remove("a") + withKeys("a2", 1001, 1040, 1100));
        MergeInfo second = ready(by(1002, 1050), remove("b") + withKeys("b2", 1002, 1050, 1099));
        assertThat(planned(second)).containsExactly("b");

        assertCommits(first);
        assertCommits(second);
    }

    @Test
    void ofTwoWhoseKeysShareAFileOneConflicts() {
        MergeInfo first = ready(by(1002), remove("b") + withKeys("b2", 1002, 1099));
        MergeInfo second = ready(by(1099), remove("b") + withKeys("b3", 1002, 1099));

        assertCommits(first);
        assertConflicts(second);
    }

    @Test
    void aFileWithoutKeysConflictsByItsBounds() {
        MergeInfo inside = ready(by(1050), withKeys("inside", 1050));
        MergeInfo around = ready(by(1030, 1070), withKeys("around", 1030, 1070));

        assertCommits(ready(by(1040, 1060), withoutKeys("bare", 1040, 1060)));

        assertCommits(around);
        assertConflicts(inside);
    }

    @Test
    void underSerializableOnlyAnAppendOfOneOfItsKeysStopsAMerge() {
        MergeInfo spared = ready(by(1050).withIsolation("serializable"), withKeys("spared", 1050));
        MergeInfo stopped = ready(by(1060).withIsolation("serializable"), withKeys("stopped", 1060));
        MergeInfo plain = ready(by(1040), withKeys("plain", 1040));

        commit(table(), withKeys("appended", 1040, 1060), CommitOptions.NONE);

        assertCommits(spared);
        assertCommits(plain);
        assertConflicts(stopped);
    }

    @Test
    void aCommitWithAReadVersionIsJudgedByItsKeys() {
        CommitOptions read = CommitOptions.NONE.withReadVersion(1);
        CommitOptions same = read.withWhere(keySet(table(), 1040).where());
        CommitOptions other = read.withWhere(keySet(table(), 1050).where());

        commit(table(), remove("a") + withKeys("a2", 1001, 1040, 1100), same);

        assertThat(commit(table(), withKeys("other", 1050), other)).isEqualTo(3);
        assertRefused(ErrorCode.CONFLICT, () -> commit(table(), withKeys("same", 1040), same));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeOfTheKeyColumnsChangesNeitherTasksNorConflicts(boolean bySet) {
        MergeInfo merge = ready(bySet ? by(1002) : MergeRequest.of("id = 1002", 1), remove("b"));

        table().alter(TableChange.ofKeyColumns(List.of()));
        commit(table(), remove("a"), CommitOptions.NONE);

        assertThat(planned(merge)).containsExactly("b");
        assertCommits(merge);
    }

    @Test
    void aSetLastsWhileItsMergeIsOpenAndIsThenCleanedUp() {
        Node node = cluster.start();
        MergeRequest request = MergeRequest.of(keySet(node.table(), 1001).where(), 2);
        cluster.model.apply(Model.Edit.add("a", 1));
        node.append(4);
        MergeInfo merge = node.table().merges().open(request);
        outliveJobs(node);

        assertThat(planned(merge)).containsExactlyInAnyOrder("a", "c");

        node.table().merges().abandon(merge.id());
        outliveJobs(node);
        assertThat(cluster.objects("runs/")).noneMatch(name -> name.endsWith(".key-set"));
        assertRefused(ErrorCode.BAD_REQUEST, () -> node.table().merges().open(request))
                .hasMessageContaining("expired");
        assertRefused(ErrorCode.BAD_REQUEST, () -> table().merges().open(request))
                .hasMessageContaining("expired");
    }

    /** Spark's MERGE opens no merge, and may run for hours. */
    @Test
    void aSetWithoutAMergeLastsWhileTheVersionThatItWasMadeAtIsRetained() {
        Node node = cluster.start();
        cluster.model.apply(Model.Edit.add("a", 1));
        node.table().alter(new TableChange(null, Duration.ofHours(8)));
        cluster.model.apply(Model.Edit.add("b", 2));
        passHours(node, 12);
        CommitOptions read = CommitOptions.NONE
                .withReadVersion(node.version())
                .withWhere(keySet(node.table(), 1050).where());

        passHours(node, 7);

        assertThat(node.table().log().head().current().upkeep().cleanup().floorVersion())
                .isGreaterThan(12);
        assertThat(commit(table(), withKeys("late", 1050), read)).isEqualTo(cluster.model.version() + 1);
        assertRefused(ErrorCode.CONFLICT, () -> commit(table(), withKeys("twice", 1050), read));
    }

    private void passHours(Node node, int hours) {
        for (int hour = 0; hour < hours; hour++) {
            cluster.clock.advance(Duration.ofHours(1));
            node.append(3);
            node.ledger.clean();
        }
    }

    @Test
    void aLargeSetThatHasExpiredIsNoDamageWhereItWasUsed() {
        Node node = cluster.start();
        MergeRequest request = MergeRequest.of(
                keySet(node.table(), LongStream.range(0, 100_000).toArray()).where(), 1);
        cluster.model.apply(Model.Edit.add("a", 1));
        node.table().merges().abandon(node.table().merges().open(request).id());
        outliveJobs(node);
        long version = commit(node.table(), withKeys("new", 7), CommitOptions.NONE);
        CommitOptions read = CommitOptions.NONE.withReadVersion(version).withWhere(request.where());

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.table().merges().open(request))
                .hasMessageContaining("expired");
        assertRefused(ErrorCode.BAD_REQUEST, () -> commit(node.table(), withKeys("newer", 8), read))
                .hasMessageContaining("expired");
    }

    @Test
    void theLossOfAnOpenMergesSetIsDamageThatNamesIt() {
        MergeInfo merge = ready(by(1002), remove("b"));
        String lost = loseTheOnlySet();

        assertRefused(ErrorCode.CORRUPT, () -> table().merges().commit(merge.id()))
                .hasMessageContaining(lost);
        Node node = cluster.start();
        assertRefused(
                        ErrorCode.CORRUPT,
                        () -> node.table().merges().reading(merge.id(), 0, task -> KeyedFiles.plan(node.ledger, task)))
                .hasMessageContaining(lost);
        assertThat(table().verify().problems()).singleElement().asString().contains(lost);

        table().merges().abandon(merge.id());
        assertThat(table().verify().problems()).isEmpty();
    }

    @Test
    void aDamagedMergeDoesNotKeepALaterOneFromExpiring() {
        MergeInfo damaged = table().merges().open(by(1002));
        loseTheOnlySet();
        Node node = cluster.start();
        node.table().merges().open(MergeRequest.of("id = 1001", 1));
        node.ledger.tidy();

        cluster.clock.advance(MergeTracker.MAX_IDLE.plusMinutes(1));
        node.table().merges().renewLease(damaged.id(), 0);
        node.ledger.tidy();

        assertThat(node.table().merges().list()).extracting(MergeInfo::id).containsExactly(damaged.id());
    }

    private String loseTheOnlySet() {
        List<String> sets = cluster.objects("runs/").stream()
                .filter(name -> name.endsWith(".key-set"))
                .toList();
        assertThat(sets).hasSize(1);
        cluster.store.objects().delete(sets);
        return sets.get(0).substring(cluster.logFolder().length());
    }

    private static void outliveJobs(Node node) {
        for (int round = 0; round < 5; round++) {
            node.outliveRetention();
        }
    }
}
