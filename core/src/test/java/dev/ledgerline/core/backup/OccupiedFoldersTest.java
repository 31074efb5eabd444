package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.backup.Site.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No new table takes a folder that holds another table's files. */
class OccupiedFoldersTest {
    private final Site site = new Site();
    private final Node node = site.start();

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_delta_log/0.json",
                "sales/2026/_delta_log/0.json",
                "metadata/v1.metadata.json",
                "manifests/999999999998"
            })
    void oneWithOtherTablesOrBackups(String object) {
        site.put("served/t/" + object, "theirs");

        assertThat(node.create().append("a").folder()).startsWith("served/t~");
        assertThat(site.names("served/t/")).containsExactly("served/t/" + object);
    }

    @Test
    void oneWithAnImportedRootWhoseDeltaLogIsGone() {
        node.ledger.create("history", Site.DEFINITION.withRoot("memory/served/t/inner"));

        assertThat(node.create().folder()).startsWith("served/t~");
    }

    @Test
    void butItsOwnFilesMayComeFirst() {
        site.put("served/t/day=1/a.parquet", "rows");

        assertThat(node.create().folder()).isEqualTo("served/t");
    }

    @Test
    void unlessItHasARootWhoseFilesMayShareTheirPaths() {
        site.put("served/t/day=1/a.parquet", "rows");
        node.ledger.create(Site.NAME, Site.DEFINITION.withRoot("memory/copy"));

        assertThat(node.folder()).startsWith("served/t~");
    }
}
