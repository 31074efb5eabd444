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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequencer looks a merge's results up as they come in. */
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
    void theCommitReadsNoRunOfTheTableThatHasBeenAsked() {
        String merge = open(2);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        tend();
        follower.handIn(merge, 1, Edit.add("file-2", 77));
        tend();
        List<String> files = sequencer.table().read(At.newest()).files().stream()
                .flatMap(run -> run.run().ref().objectNames().stream())
                .toList();
        sequencer.resources.resources().cache().clear();
        List<StoreStep> steps = sequencer.store.recordSteps();

        long version = follower.table().merges().commit(merge);

        assertThat(files).hasSize(2);
        assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
        assertThat(version).isEqualTo(cluster.model.apply(new Edit(Map.of("file-2", 77L), Set.of("file-5"))));
        cluster.assertDurable();
    }

    static Stream<Arguments> pathsNamedTwice() {
        return Stream.of(true, false).flatMap(apart -> Stream.of("file-5", "absent")
                .flatMap(path -> Stream.of(
                        Arguments.of(Edit.add(path, 1), Edit.add(path, 2), apart),
                        Arguments.of(Edit.remove(path), Edit.add(path, 2), apart),
                        Arguments.of(Edit.remove(path), Edit.remove(path), apart))));
    }

    @ParameterizedTest(name = "{0} and {1}, looked up apart: {2}")
    @MethodSource("pathsNamedTwice")
    void aPathThatTwoResultsNameIsRefused(Edit first, Edit second, boolean apart) {
        String merge = open(2);
        follower.handIn(merge, 0, first);
        if (apart) {
            tend();
        }
        follower.handIn(merge, 1, second);
        tend();

        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().merges().commit(merge));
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
    void aResultThatCannotBeReadYetIsLeftToTheCommit() {
        String merge = open(1);
        follower.handIn(merge, 0, Edit.remove("file-5"));
        sequencer.store.failAt(Kind.READ.of("result-0"));
        tend();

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
