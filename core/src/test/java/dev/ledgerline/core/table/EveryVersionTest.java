package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.log.replay.RootName;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EveryVersionTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyVersionMatchesThePlainModel(long seed) {
        try (TableFixture fixture =
                new TableFixture(seed, TableFixture.DEFINITION.withCheckpointInterval(3 + (int) seed))) {
            for (int step = 0; step < 400; step++) {
                takeRandomStep(fixture);
            }
            fixture.assertVersionsFrom(0);
            assertThat(fixture.table().verify().problems()).isEmpty();

            fixture.store.delete(fixture.objects("checkpoints/"));
            fixture.restart();
            fixture.assertVersionsFrom(fixture.model.version() - 20);
        }
    }

    private static void takeRandomStep(TableFixture fixture) {
        Random random = fixture.random;
        int choice = random.nextInt(100);
        if (choice < 70) {
            fixture.commit(fixture.model.randomEdit(random, random.nextInt(30), 300));
        } else if (choice < 72) {
            fixture.commit(fixture.model.randomEdit(random, random.nextBoolean() ? 900 : 12_000, 14_000));
        } else if (choice < 74) {
            long version = random.nextInt((int) fixture.model.version() + 1);
            assertThat(fixture.table().restore(version, CommitOptions.NONE))
                    .isEqualTo(fixture.model.set(fixture.model.at(version)));
        } else if (choice < 88) {
            fixture.ledger().checkpointDue();
        } else if (choice < 96) {
            fixture.ledger().compactDue();
        } else if (choice < 97) {
            assertThat(fixture.table().checkpoint(random.nextBoolean())).isEqualTo(fixture.model.version());
        } else {
            assertThat(fixture.ledger().status()).allMatch(status -> status.maintenanceFailures() == 0);
            fixture.restart();
        }
    }

    @Test
    void everyHundredthVersionGetsACheckpointEvenWhenCheckpointsLag() {
        try (TableFixture fixture = new TableFixture(7, TableFixture.DEFINITION)) {
            for (int i = 0; i < 350; i++) {
                fixture.commit(fixture.model.randomEdit(fixture.random, 5, 400));
            }
            fixture.settle();

            assertThat(fixture.table().log().roots().newestFirst().map(RootName::version))
                    .containsExactly(300L, 200L, 100L);
            assertThat(fixture.table().describe(At.newest()).lastCheckpoint()).isEqualTo(300);
            fixture.restart();
            fixture.assertVersionsFrom(0);
            assertThat(fixture.table().log().head().peek().upkeep().hasDiverged())
                    .isFalse();
        }
    }

    @Test
    void aFullCheckpointSharesNothingWithEarlierOnes() {
        try (TableFixture fixture = new TableFixture(8, TableFixture.DEFINITION)) {
            fixture.commitRandom(250);
            List<String> before = fixture.objects("runs/");

            fixture.table().checkpoint(true);
            fixture.store.delete(before);
            fixture.restart();

            fixture.assertVersionsFrom(250);
            assertThat(fixture.table().log().head().peek().upkeep().hasDiverged())
                    .isFalse();
        }
    }

    @Test
    void aLongLogReplaysInBoundedMemoryWithEveryCheckpointAndRunGone() {
        try (TableFixture fixture = new TableFixture(9, TableFixture.DEFINITION)) {
            fixture.commitRandom(5000);

            fixture.store.delete(fixture.objects("checkpoints/"));
            fixture.store.delete(fixture.objects("runs/"));
            fixture.restart();

            fixture.assertVersionsFrom(5000);
            assertThat(fixture.table().log().head().peek().layout().tailBytes()).isLessThan(17 << 20);
        }
    }
}
