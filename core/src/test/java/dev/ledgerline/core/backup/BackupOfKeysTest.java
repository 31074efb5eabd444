package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.table.TableFixture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reading a table's contents also checks a plan by key. */
class BackupOfKeysTest {
    @Test
    void aRecoveredTableHasItsKeysAndABackupWithDamagedOnesIsRefused() {
        try (Site site = new Site()) {
            Site.Node node = site.start();
            node.ledger.create(Site.NAME, TableFixture.KEYED.withCheckpointInterval(40));
            IntStream.range(1, 60).forEach(size -> node.add("f" + size, "x".repeat(size)));
            node.backup();
            assertThat(site.backedUp()).isEqualTo(node.contents());

            site.objects().flipBit(site.only(Site.BACKUPS, ".keys0"), 20);

            assertThatThrownBy(() -> site.start("elsewhere").recover(Site.FREE)).hasMessageContaining(".keys0");
        }
    }
}
