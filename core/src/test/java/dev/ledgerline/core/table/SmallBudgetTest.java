package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Model.Edit;
import java.io.ByteArrayInputStream;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallBudgetTest {
    private static final long HEAP_BYTES = 16 << 20;
    private static final int PATHS = 30_000;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void everyVersionMatchesThePlainModelThoughSortsSpillAndMergesTakeSeveralPasses(long seed) {
        try (TableFixture fixture =
                new TableFixture(seed, TableFixture.DEFINITION.withCheckpointInterval(2), HEAP_BYTES)) {
            Random random = fixture.random;
            long peakSpillBytes = 0;
            for (int commit = 0; commit < 100; commit++) {
                Edit edit = fixture.model.randomEdit(random, random.nextInt(commit % 25 == 24 ? PATHS : 300), PATHS);
                try (ChangeBuilder builder = fixture.table().newChange()) {
                    builder.readJsonLines(new ByteArrayInputStream(edit.jsonLines(true)));
                    peakSpillBytes = Math.max(
                            peakSpillBytes,
                            fixture.table().log().storage().resources().disk().spillBytes());
                    assertThat(fixture.table().commit(builder.finish(), CommitOptions.NONE))
                            .isEqualTo(fixture.model.apply(edit));
                }
                fixture.ledger().checkpointDue();
            }
            assertThat(peakSpillBytes).isPositive();

            Resources resources = fixture.table().log().storage().resources();
            long mergeInputBytes = (long) fixture.table().describe(At.newest()).runs() * KeyMerge.INPUT_BYTES;
            assertThat(mergeInputBytes)
                    .as("what one pass over all runs would take")
                    .isGreaterThan(resources.memory().shareBytes(MemoryBudget.Use.MAINTENANCE) / 2);
            fixture.table().checkpoint(true);

            fixture.assertVersionsFrom(0);
            fixture.store.delete(fixture.objects("checkpoints/"));
            fixture.restart();
            fixture.assertVersionsFrom(fixture.model.version() - 5);
            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }
}
