package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RestoreTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100));
    private final Cluster.Node node = cluster.start();

    @BeforeEach
    void makeTwoVersions() {
        node.commit(new Edit(Map.of("replaced", 1L, "removed", 2L, "untouched", 3L), Set.of()));
        node.commit(new Edit(Map.of("replaced", 4L, "added", 5L, "also added", 6L), Set.of("removed")));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    static Stream<Edit> rivals() {
        return Stream.of(
                new Edit(Map.of("replaced", 7L, "new", 8L), Set.of()),
                Edit.add("untouched", 7),
                Edit.add("removed", 7),
                Edit.add("added", 7),
                Edit.remove("untouched"),
                Edit.remove("replaced"),
                Edit.remove("added"));
    }

    @ParameterizedTest
    @MethodSource("rivals")
    void aCommitThatLandsWhileARestoreIsWorkedOutIsUndoneToo(Edit rival) {
        node.pauseAt(Kind.CREATE.of("runs/"), () -> node.commit(rival));

        assertThat(node.table().restore(1, CommitOptions.NONE)).isEqualTo(4);

        cluster.model.set(cluster.model.at(1));
        node.assertCurrent();
        cluster.assertDurable();
        assertThat(node.table().commitAt(4).info().removed())
                .as("only live paths are removed")
                .isEqualTo(cluster.model.at(3).keySet().stream()
                        .filter(path -> !cluster.model.at(1).containsKey(path))
                        .count());
    }

    @Test
    void aRestoreCountsItsBitmapsUntilItEnds() {
        Resources resources = node.resources.resources();
        long lentBefore = resources.cache().lentBytes();
        List<Long> meanwhile = new ArrayList<>();
        node.pauseAt(
                Kind.CREATE.of("runs/"),
                () -> meanwhile.addAll(List.of(
                        resources.restores().usedBytes(), resources.cache().lentBytes() - lentBefore)));

        node.table().restore(1, CommitOptions.NONE);

        assertThat(meanwhile).hasSize(2).allMatch(bytes -> bytes > 0);
        assertThat(resources.restores().usedBytes()).isZero();
    }

    @Test
    void aRestoreSurvivesARewriteOfEveryRun() {
        node.pauseAt(Kind.CREATE.of("runs/"), () -> node.table().checkpoint(true));

        node.table().restore(1, CommitOptions.NONE);

        cluster.model.set(cluster.model.at(1));
        node.assertCurrent();
        cluster.assertDurable();
    }

    @Test
    void aRestoreThatIsAlwaysOvertakenWritesNothing() {
        node.store.onEveryStep(step -> {
            if (Kind.CREATE.of("runs/").test(step)) {
                node.append(1);
            }
        });

        assertRefused(ErrorCode.CONFLICT, () -> node.table().restore(1, CommitOptions.NONE));

        node.assertCurrent();
    }

    @Test
    void aLateCopyOfASkippedCommitIsSkippedAfterARestoreToo() {
        CommitOptions epoch = CommitOptions.NONE.withEpoch("scanner", 1);
        byte[] lines = Edit.add("copy", 1).jsonLines(true);
        Supplier<CommitResult> copy =
                () -> node.table().commitLines(lines, lines.length, epoch.withIdempotencyKey("k"));
        node.send(Edit.add("original", 1), epoch);
        assertThat(copy.get()).isEqualTo(new CommitResult(3, true));

        node.table().restore(2, CommitOptions.NONE);
        assertThat(copy.get()).isEqualTo(new CommitResult(3, true));

        node.table().checkpoint(false);
        assertThat(copy.get()).isEqualTo(new CommitResult(3, true));
        assertThat(node.files(At.newest())).isEqualTo(cluster.model.at(2));
    }

    @Test
    void aRestoreBringsBackItsVersionsEpochs() {
        long first = node.send(Edit.add("batch 1", 1), CommitOptions.NONE.withEpoch("scanner", 1));
        node.send(Edit.add("wrong batch 2", 1), CommitOptions.NONE.withEpoch("scanner", 2));
        long last = node.send(Edit.add("other", 1), CommitOptions.NONE.withEpoch("other", 9));

        node.table().restore(first, CommitOptions.NONE);

        assertThat(cluster.start().table().describe(At.newest()).epochs()).isEqualTo(Map.of("scanner", 1L));
        node.send(Edit.add("right batch 2", 1), CommitOptions.NONE.withEpoch("scanner", 2));
        assertThat(node.files(At.newest())).containsKey("right batch 2").doesNotContainKey("wrong batch 2");

        node.table().restore(last, CommitOptions.NONE);
        assertThat(node.table().describe(At.newest()).epochs()).isEqualTo(Map.of("scanner", 2L, "other", 9L));

        node.table().restore(0, CommitOptions.NONE);
        assertThat(cluster.start().table().describe(At.newest()).epochs()).isEmpty();
    }
}
