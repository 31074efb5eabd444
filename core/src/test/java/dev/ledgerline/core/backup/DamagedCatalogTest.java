package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedCatalogTest {
    private final Site site = new Site();
    private final Node node = site.start().create().append("a");

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aDamagedCopyOfARecordIsReportedUntilAnotherIsStored(int first) {
        List<String> copies = newestCopies();
        site.objects().flipBit(copies.get(first), 20);
        assertThat(node.table().verify().problems()).singleElement().asString().contains("_catalog/t/9");

        node.table().checkpoint(true);
        assertThat(node.table().verify().problems()).isEmpty();
        site.objects().flipBit(copies.get(1 - first), 20);
        assertThat(site.start().contents()).containsOnlyKeys("a");
    }

    @ParameterizedTest
    @CsvSource({
        "first,backups,1",
        "first,served,1",
        "second,backups,1",
        "recovered,backups,1",
        "renamed,backups,1",
        "second,backups,2",
        "recovered,backups,2",
        "renamed,backups,2",
        "second,backups,3",
        "renamed,backups,4"
    })
    void aTableWhoseLastRecordsAreLostIsSealedAndReplaced(String kind, String from, int lost) {
        switch (kind) {
            case "second" -> {
                node.table().drop();
                node.create().append("a");
            }
            case "recovered" -> node.recover(REPLACE, "served");
            case "renamed" -> {
                node.table().renameTo("other", null);
                node.ledger.table("other").renameTo(Site.NAME, null);
            }
            default -> {}
        }
        node.backup();
        Table old = node.ledger.table(Site.NAME, node.info().id());
        long version = node.info().version();
        site.names("served/_catalog/t/9").subList(0, 2 * lost).forEach(copy -> site.objects()
                .flipBit(copy, 20));
        Node restarted = site.start();
        assertRefused(ErrorCode.CORRUPT, restarted::info);

        assertThat(restarted.recover(REPLACE, from).table().version()).isGreaterThan(version);
        assertThat(restarted.contents()).containsOnlyKeys("a");
        assertRefused(ErrorCode.NOT_FOUND, () -> TableFixture.commit(old, Edit.remove("a"), true, CommitOptions.NONE));
    }

    @Test
    void orDropped() {
        newestCopies().forEach(copy -> site.objects().flipBit(copy, 20));

        site.start().ledger.rebuildRecordIfLost(Site.NAME);
        site.start().table().drop();
        assertThat(site.start().create().contents()).isEmpty();
    }

    private List<String> newestCopies() {
        return site.names("served/_catalog/t/9").subList(0, 2);
    }
}
