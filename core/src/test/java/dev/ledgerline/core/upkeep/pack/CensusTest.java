package dev.ledgerline.core.upkeep.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.TableFixture;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final long SMALL_BYTES = 512;
    private static final TableDefinition DEFINITION = TableFixture.DEFINITION
            .withCheckpointInterval(5)
            .withProperties(Map.of("upkeep", "auto", "targetFileSize", "1KiB"));

    @AutoClose
    private final TableFixture table = new TableFixture(36, DEFINITION);

    @Test
    void theFiguresFollowCommitsCompactionsRestoresAndRestarts() {
        for (int round = 1; round <= 150; round++) {
            table.commit(table.model.randomEdit(table.random, 20, 600));
            if (round % 7 == 0) {
                table.settle();
            } else if (round % 40 == 0) {
                table.restart();
            } else if (round % 25 == 0) {
                table.table().restore(round / 2, CommitOptions.NONE);
                table.model.set(table.model.at(round / 2));
            }
            if (table.random.nextBoolean()) {
                assertFigures();
            }
        }
    }

    @Test
    void theNextProcessTakesALargeRunsTallyFromTheStoreUnlessThatIsDamaged() {
        Map<String, Long> files = LongStream.range(0, RunCensus.STORED_ROWS)
                .boxed()
                .collect(Collectors.toMap(file -> "f" + file, file -> file % 1000));
        table.commit(new Model.Edit(files, Set.of()));
        assertFigures();
        String stored = table.store.names().stream()
                .filter(name -> name.contains(".tiers-"))
                .findAny()
                .orElseThrow();

        table.store.damage(stored, sound -> Envelope.JOB.seal(new SizeTally(42, 0, Map.of(), false)));
        table.restart();
        assertThat(table.table().upkeep().bytes()).isEqualTo(42);

        table.store.flipBit(stored, 20);
        table.restart();
        assertFigures();

        table.commit(new Model.Edit(
                Map.of(),
                files.keySet().stream().filter(path -> path.endsWith("7")).collect(Collectors.toSet())));
        table.table().checkpoint(false);
        table.settle();
        assertFigures();
        table.commit(Model.Edit.remove("f1"));
        table.restart();
        assertFigures();
        assertThat(table.table().verify().problems()).isEmpty();
    }

    @Test
    void aTierIsDueOnceItIsFullAndTakesTheSmallerFilesAlong() {
        table.table().alter(new TableChange(null, null, Map.of("targetFileSize", "128MiB")));
        add("large", 2, 10 << 20);
        add("medium", 15, 1 << 20);
        add("tiny", 15, 1000);
        assertThat(table.table().upkeep().backlogFiles()).isZero();

        add("sixteenth", 1, 1 << 20);
        assertThat(table.table().upkeep().backlogFiles()).isEqualTo(16 + 15);

        add("rest-of-a-group", 2, 60 << 20);
        assertThat(table.table().upkeep().backlogFiles()).isEqualTo(16 + 15 + 4);
    }

    private void add(String name, int count, long size) {
        Map<String, Long> files = IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> name + i, i -> size));
        TableFixture.commit(table.table(), new Model.Edit(files, Set.of()), true, CommitOptions.NONE);
    }

    private void assertFigures() {
        UpkeepStatus status = table.table().upkeep();
        Collection<Long> sizes = table.model.newest().values();
        assertThat(List.of(status.uncountedFiles(), status.bytes(), status.smallFiles()))
                .containsExactly(
                        0L,
                        sizes.stream().mapToLong(size -> size).sum(),
                        sizes.stream().filter(size -> size < SMALL_BYTES).count());
    }
}
