package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.table.DescribedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescribedLogTest {
    @Test
    void aVersionIsReadWithoutTheStoresCatalog(@TempDir Path folder) throws IOException {
        TableInfo described;
        try (TestCluster cluster = new TestCluster(folder)) {
            cluster.append("finance.invoices", "id\n1\n");
            described = cluster.client.table("finance.invoices").describe();
            cluster.append("finance.invoices", "id\n2\n");
        }
        Files.move(folder.resolve("store/_catalog"), folder.resolve("elsewhere"));

        try (Resources resources = Resources.temporary(128 << 20, 1 << 30)) {
            assertThat(DescribedLog.read("finance.invoices", described, resources)
                            .files())
                    .hasSize(1);
        }
    }
}
