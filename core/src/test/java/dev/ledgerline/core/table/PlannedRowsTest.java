package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large merge's tasks take their files from the rows that its plan found, and are the same without them. */
class PlannedRowsTest {
    private static final int FILES = 24_000;
    private static final long LEAST_PLANNED = 5_000;

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    private final Cluster.Node opener = cluster.start("opener");
    private final Map<String, Long> planned = new HashMap<>();

    @BeforeEach
    void fill() {
        for (int half = 0; half < 2; half++) {
            opener.commit(new Edit(
                    LongStream.iterate(half, id -> id < FILES, id -> id + 2)
                            .boxed()
                            .collect(Collectors.toMap(id -> "file-" + id, id -> id)),
                    Set.of()));
        }
        opener.commit(new Edit(Map.of("inline", LEAST_PLANNED), Set.of("file-7000", "file-7001")));
        planned.putAll(cluster.model.newest());
        planned.values().removeIf(id -> id < LEAST_PLANNED);
    }

    @Test
    void noTaskJudgesFilesAgainAndLaterCommitsDoNotShow() {
        MergeInfo merge = open();
        opener.commit(new Edit(Map.of("later", LEAST_PLANNED), Set.of("file-8000")));

        assertTasksHoldThePlan(merge, false);
    }

    @Test
    void tasksFindFilesThatHaveMovedToOtherRuns() {
        MergeInfo merge = open();
        opener.table().checkpoint(true);

        assertTasksHoldThePlan(merge, true);
    }

    @Test
    void tasksDoWithoutRowsThatAreDamaged() {
        MergeInfo merge = open();
        List<String> names = cluster.store.list("", "", 100_000).stream()
                .filter(name -> name.contains(".rows-"))
                .toList();
        cluster.store.delete(names);
        cluster.store.create(names.get(0), ByteBuffer.allocate(20));

        assertTasksHoldThePlan(merge, true);
    }

    @Test
    void aMergeOpensThoughItsRowsCannotBeStored() {
        opener.store.failAt(Kind.CREATE.of(".rows-"));

        assertTasksHoldThePlan(open(), true);
    }

    private MergeInfo open() {
        return opener.table().merges().open(MergeRequest.of("id >= " + LEAST_PLANNED, 5));
    }

    private void assertTasksHoldThePlan(MergeInfo merge, boolean byCondition) {
        Cluster.Node reader = cluster.start("reader");
        Map<String, Long> seen = new HashMap<>();
        for (int k = 0; k < merge.tasks(); k++) {
            MergeTask task = reader.table().merges().task(merge.id(), k);
            assertThat(task.where() != null).isEqualTo(byCondition);
            TableFixture.plan(reader.ledger, task.view(), Condition.parse(task.where(), task.columns()), task.range())
                    .forEach((path, size) -> assertThat(seen.put(path, size)).isNull());
        }
        assertThat(seen).isEqualTo(planned).hasSize((int) merge.files());
    }
}
