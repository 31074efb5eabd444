package dev.ledgerline.server.readiness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.table.Ledger;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateWarmPeerTest {
    @Test
    void aMemberThatGetsWarmAfterTheWarmUpWasSkippedKeepsNobodyFromBeingReady(@TempDir Path folder) {
        try (Resources resources = Resources.temporary(256 << 20, 1 << 30);
                Ledger ledger = Ledger.embedded(Stores.open(folder.toString(), resources), resources);
                Readiness readiness =
                        new Readiness(ledger, url -> fail("There is no peer to ask."), new PlanSamples())) {
            readiness.prepare();
            ledger.members().setWarm();

            readiness.tick();

            assertThat(readiness.state()).isNotEqualTo(Readiness.State.WARMING);
        }
    }
}
