package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.log.replay.RootName;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostRootTest {
    @ParameterizedTest(name = "{0} commits later")
    @ValueSource(ints = {0, 3})
    void theNewestRootIsWrittenAgainAfterItWasDeleted(int later) {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION.withCheckpointInterval(10))) {
            fixture.commitRandom(20 + later);
            fixture.store.delete(List.of(fixture.objects("checkpoints/").get(0)));

            fixture.ledger().tidy();

            RootName newest =
                    fixture.table().log().roots().newestFirst().findFirst().orElseThrow();
            assertThat(newest.version()).isEqualTo(20 + later);
            assertThat(fixture.ledger().status().get(0).lastCheckpoint()).isEqualTo(newest.version());
            fixture.restart();
            fixture.assertVersionsFrom(0);
        }
    }
}
