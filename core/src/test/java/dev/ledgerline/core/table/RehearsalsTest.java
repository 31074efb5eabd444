package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.write.merge.MergeRehearsal;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process rehearses a merge on copies of a large table's files. */
class RehearsalsTest {
    private static final int FILES = MergeRehearsal.FILES;
    private static final int STEPS = 4;

    @AutoClose
    private final Cluster cluster = new Cluster(TableDefinition.of(
                    List.of(Field.of("day", DataType.Primitive.LONG), Field.of("id", DataType.Primitive.LONG)),
                    List.of("day"))
            .withIndexColumns(List.of("id"))
            .withProperties(Map.of(TableProperties.REQUIRE_FILES, "false")));

    private final Cluster.Node node = cluster.start("node");
    private final AtomicInteger pauses = new AtomicInteger();

    /** Some of the paths begin with others. */
    @BeforeEach
    void fill() {
        String adds = IntStream.range(0, FILES)
                .mapToObj(i -> ("{\"add\":{\"path\":\"%d\",\"size\":1,\"partitionValues\":{\"day\":\"%d\"},\"stats\":"
                                + "{\"numRecords\":9,\"minValues\":{\"id\":%1$d},\"maxValues\":{\"id\":%1$d}}}}\n")
                        .formatted(i, i % 7))
                .collect(Collectors.joining());
        Merges merges = node.table().merges();
        String id = merges.open(MergeRequest.of(null, 1)).id();
        try (ChangeBuilder result = merges.newResult(id)) {
            result.readJsonLines(new ByteArrayInputStream(adds.getBytes(StandardCharsets.UTF_8)));
            merges.putResult(id, 0, result.finish());
        }
        merges.commit(id);
    }

    @Test
    void itRunsOnceAndLeavesNothingBehind() {
        fetchTable();
        LocalDisk disk = node.ledger.resources().disk();
        long usedBytes = disk.usedBytes();
        Map<String, Long> files = node.files(At.newest());
        List<StoreStep> steps = node.store.recordSteps();
        Rehearsals rehearsals = from(FILES);

        run(rehearsals);
        run(rehearsals);

        assertThat(pauses).hasValue(STEPS + 1);
        assertThat(steps).noneMatch(StoreStep::isWrite);
        assertThat(disk.usedBytes()).isEqualTo(usedBytes);
        assertThat(node.files(At.newest())).isEqualTo(files);
    }

    @Test
    void itWaitsForALargeTableThatHasBeenFetched() {
        run(from(FILES));
        fetchTable();
        run(from(FILES + 1));

        assertThat(pauses).hasValue(0);
    }

    @Test
    void aStoreThatFailsEndsIt() {
        fetchTable();
        LocalDisk disk = node.ledger.resources().disk();
        long usedBytes = disk.usedBytes();
        node.ledger.resources().cache().clear();
        node.store.failAt(StoreStep.Kind.READ_RANGE.of("runs/"));

        run(from(FILES));

        assertThat(pauses).hasValue(0);
        assertThat(disk.usedBytes()).isEqualTo(usedBytes);
    }

    private void fetchTable() {
        while (node.ledger.warmDue()) {
            assertThat(pauses).hasValue(0);
        }
    }

    private Rehearsals from(long fewestFiles) {
        return new Rehearsals(node.ledger.openTables(), node.ledger.planner(), fewestFiles);
    }

    private void run(Rehearsals rehearsals) {
        rehearsals.runIfDue(length -> pauses.incrementAndGet() <= STEPS);
    }
}
