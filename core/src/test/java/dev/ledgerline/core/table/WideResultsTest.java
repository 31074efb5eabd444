package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Results of 40 columns on a remote store, which are too large to be fetched whole. */
class WideResultsTest {
    private static final int COLUMNS = 40;
    private static final int FILES_OF_TASK = 7000;
    private static final TableDefinition WIDE = TableDefinition.of(
                    IntStream.rangeClosed(0, COLUMNS)
                            .mapToObj(i -> Field.of("c" + i, DataType.Primitive.LONG))
                            .toList(),
                    List.of("c" + COLUMNS))
            .withIndexColumns(List.of("c0", "c20"))
            .withProperties(Map.of(TableProperties.REQUIRE_FILES, "false"));

    private final Cluster cluster = new Cluster(WIDE);
    private final Cluster.Node sequencer = cluster.startFarAway("sequencer");
    private final String merge =
            sequencer.table().merges().open(MergeRequest.of(null, 2)).id();
    private final Cluster.Node member = cluster.startFarAway("member");

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aMemberIndexesResultsWithoutWaitingForTheStore() {
        handInAll();
        member.table().log().current();

        assertThat(stepsWhileIndexing()).isEmpty();

        sequencer.table().merges().commit(merge);
        assertAllIndexed();
    }

    @Test
    void soDoesOneThatHasFetchedThemForTheCommit() {
        handInAll();
        member.table().merges().commit(merge);
        member.table().log().current();

        assertThat(stepsWhileIndexing()).isEmpty();

        assertAllIndexed();
    }

    private List<StoreStep> stepsWhileIndexing() {
        List<StoreStep> steps = new ArrayList<>();
        member.pauseAt(step -> member.ledger.planner().indexer().isBuilding() && !steps.add(step), () -> {});
        do {
            cluster.clock.advance(Duration.ofSeconds(1));
        } while (member.ledger.warmDue());
        return steps;
    }

    private void assertAllIndexed() {
        TableState state = member.table().log().current();
        Runs runs = member.table().log().storage().runs();
        assertThat(state.files().liveFiles()).isEqualTo(2 * FILES_OF_TASK);
        for (RunRef run : state.files().refs()) {
            assertThat(run.bytes()).isBetween(1L << 20, (long) Runs.SMALL_RUN_BYTES);
            assertThat(IndexedColumn.streamsOf(state))
                    .hasSize(2)
                    .allMatch(column -> member.ledger.planner().indexes().find(runs.open(run), column) != null);
        }
    }

    private void handInAll() {
        Merges merges = sequencer.table().merges();
        for (int task = 0; task < 2; task++) {
            try (ChangeBuilder result = merges.newResult(merge)) {
                result.readJsonLines(new ByteArrayInputStream(adds(task).getBytes(StandardCharsets.UTF_8)));
                merges.putResult(
                        merge, task, TableFixture.stored(sequencer.table().log().storage(), result.finish()));
            }
        }
    }

    private static String adds(int task) {
        Random random = new Random(task);
        return IntStream.range(0, FILES_OF_TASK)
                .mapToObj(i -> "{\"add\":{\"path\":\"%d-%d\",\"size\":1,\"partitionValues\":{\"c%d\":\"%d\"},"
                                .formatted(task, i, COLUMNS, random.nextInt(20))
                        + "\"stats\":{\"numRecords\":9,\"minValues\":%s,\"maxValues\":%s}}}\n"
                                .formatted(bounds(random, 0), bounds(random, 1L << 40)))
                .collect(Collectors.joining());
    }

    private static String bounds(Random random, long from) {
        return IntStream.range(0, COLUMNS)
                .mapToObj(i -> "\"c" + i + "\":" + (from + random.nextLong(1L << 40)))
                .collect(Collectors.joining(",", "{", "}"));
    }
}
