package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge's paths are looked up where its results and its commit arrive. */
class MergeLookUpsTest {
    /** Plans no file, so that other commits may touch any. */
    private static final String NOTHING = "id < 0";

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void fill() {
        sequencer.append(6);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private String open(int tasks) {
        return follower.table().merges().open(MergeRequest.of(NOTHING, tasks)).id();
    }

    private void tend() {
        cluster.clock.advance(Duration.ofSeconds(1));
        sequencer.ledger.tend();
    }

    @Test
    void theSequencerReadsNoResultAndNoRunOfTheTable() {
        String merge = open(2);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        follower.handIn(merge, 1, Edit.add("file-2b", 77));
        tend();

        assertCommitsWithoutReadingTheTable(sequencer, merge, new Edit(Map.of("file-2b", 77L), Set.of("file-5")))
                .noneMatch(step -> step.name().contains(".result-"));
    }

    @Test
    void theSequencerDoesNotLookTheAddsUpInTheRemovalRecords() {
        List<String> records = recordRemovalOf("file-5");
        String merge = open(1);
        Edit result = new Edit(sizes("file-4", 0, 1000), Set.of());
        follower.handIn(merge, 0, result);
        tend();

        assertCommitsWithoutReadingTheTable(sequencer, merge, result)
                .noneMatch(step -> records.stream().anyMatch(step.name()::endsWith));
    }

    @ParameterizedTest(name = "committed at the sequencer: {0}")
    @ValueSource(booleans = {true, false})
    void lostRemovalRecordsDoNotStopAMerge(boolean atSequencer) {
        List<String> records = recordRemovalOf("file-5");
        String merge = open(1);
        Edit result = new Edit(sizes("file-4", 0, 1000), Set.of());
        follower.handIn(merge, 0, result);
        cluster.store.delete(
                records.stream().map(name -> cluster.logFolder() + name).toList());
        Stream.of(sequencer, follower)
                .forEach(node -> node.resources.resources().cache().clear());

        assertThat((atSequencer ? sequencer : follower).table().merges().commit(merge))
                .isEqualTo(cluster.model.apply(result));
        follower.assertCurrent();
    }

    /** Returns the objects of the removal records. */
    private List<String> recordRemovalOf(String path) {
        sequencer.commit(Edit.remove(path));
        sequencer.table().checkpoint(false);
        List<String> records = sequencer.table().log().current().layout().removals().stream()
                .flatMap(run -> run.ref().objectNames().stream())
                .toList();
        assertThat(records).isNotEmpty();
        return records;
    }

    @Test
    void removesAreNotLookedUpAgainAtTheCommit() {
        String merge = open(2);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        sequencer.handIn(merge, 1, Edit.remove("file-2"));

        assertCommitsWithoutReadingTheTable(follower, merge, new Edit(Map.of(), Set.of("file-2", "file-5")))
                .anyMatch(Kind.READ.of("result-1"));
    }

    private ListAssert<StoreStep> assertCommitsWithoutReadingTheTable(Cluster.Node node, String merge, Edit all) {
        List<String> files = sequencer.table().read(At.newest()).files().stream()
                .flatMap(run -> run.run().ref().objectNames().stream())
                .toList();
        node.resources.resources().cache().clear();
        List<StoreStep> recorded = node.store.recordSteps();

        long version = follower.table().merges().commit(merge);

        List<StoreStep> steps = List.copyOf(recorded);
        assertThat(files).hasSize(2);
        assertThat(version).isEqualTo(cluster.model.apply(all));
        cluster.assertDurable();
        return assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
    }

    @Test
    void theSequencerGathersTheResultsItselfIfTheGatheredOnesAreLost() {
        String merge = open(1);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        List<StoreStep> steps = follower.store.recordSteps();
        follower.link = delivery -> {
            List<String> gathered = steps.stream()
                    .map(StoreStep::name)
                    .filter(name -> name.contains(".gathered-"))
                    .distinct()
                    .toList();
            assertThat(gathered).hasSize(1);
            cluster.store.delete(gathered);
            return delivery.arrive();
        };

        assertThat(follower.table().merges().commit(merge)).isEqualTo(cluster.model.apply(Edit.remove("file-5")));
        cluster.assertDurable();
    }

    static Stream<Arguments> pathsNamedTwice() {
        return Stream.of(true, false).flatMap(atSequencer -> Stream.of("file-5", "absent")
                .flatMap(path -> Stream.of(
                        Arguments.of(Edit.add(path, 1), Edit.add(path, 2), atSequencer),
                        Arguments.of(Edit.remove(path), Edit.add(path, 2), atSequencer),
                        Arguments.of(Edit.remove(path), Edit.remove(path), atSequencer))));
    }

    @ParameterizedTest(name = "{0} and {1}, committed at the sequencer: {2}")
    @MethodSource("pathsNamedTwice")
    void aPathThatTwoResultsNameIsRefused(Edit first, Edit second, boolean atSequencer) {
        String merge = open(2);
        follower.handIn(merge, 0, first);
        follower.handIn(merge, 1, second);
        tend();

        assertRefused(
                ErrorCode.BAD_REQUEST,
                () -> (atSequencer ? sequencer : follower).table().merges().commit(merge));
        assertThat(sequencer.ledger.status().get(0).maintenanceFailures()).isZero();
    }

    @Test
    void aFileThatDiesAfterItsLookUpIsAConflict() {
        String merge = open(1);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        tend();
        sequencer.commit(Edit.remove("file-5"));

        assertRefused(ErrorCode.CONFLICT, () -> follower.table().merges().commit(merge));
    }

    @Test
    void aResultThatTheReceiverCannotReadIsLeftToTheSequencer() {
        String merge = open(1);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        follower.store.failAt(Kind.READ.of("result-0"));

        assertThat(follower.table().merges().commit(merge)).isEqualTo(cluster.model.apply(Edit.remove("file-5")));
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "{0} paths a task")
    @ValueSource(ints = {3, 400})
    void lookUpsHoldWhateverBecomesOfTheRunsBetweenResults(int paths) {
        int tasks = 10;
        Random random = new Random(paths);
        sequencer.commit(new Edit(sizes("old-", 0, tasks * paths), Set.of()));
        String merge = open(tasks);
        Edit all = new Edit(new HashMap<>(), new HashSet<>());
        for (int task = 0; task < tasks; task++) {
            Edit result = new Edit(
                    sizes("new-", task * paths, paths),
                    sizes("old-", task * paths, paths).keySet());
            all.adds().putAll(result.adds());
            all.removes().addAll(result.removes());
            follower.handIn(merge, task, result);
            if (random.nextInt(3) > 0) {
                tend();
            }
            // One path that an earlier result adds, and one that a later result removes, move to a new run.
            sequencer.commit(Edit.add("new-" + random.nextInt((task + 1) * paths), 5));
            sequencer.commit(Edit.add("old-" + random.nextInt(tasks * paths), 6));
            sequencer.table().checkpoint(random.nextInt(3) == 0);
        }

        assertThat(follower.table().merges().commit(merge)).isEqualTo(cluster.model.apply(all));

        follower.assertCurrent();
        cluster.assertDurable();
    }

    private static Map<String, Long> sizes(String prefix, int first, int count) {
        return IntStream.range(first, first + count).boxed().collect(Collectors.toMap(i -> prefix + i, i -> 100L + i));
    }
}
