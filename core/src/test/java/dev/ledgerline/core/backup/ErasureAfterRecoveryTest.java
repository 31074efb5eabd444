package dev.ledgerline.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErasureReport;
import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.api.Sender;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.erasure.Erasure;
import dev.ledgerline.core.verify.StoredText;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a recovery leaves of the table that it replaces, and of its backup, goes with an erasure. */
class ErasureAfterRecoveryTest {
    private static final String SECRET = "alice@example.org";
    private static final String PATH = "email=" + SECRET + "/a.parquet";
    private static final String CATALOG = Site.SERVED + "/_catalog/t/0-reached";

    private final Site site = new Site();
    private final Node first = site.start().create().append("kept");

    @AfterEach
    void close() {
        site.close();
    }

    private static ErasureReport erase(Node node) {
        Erasure erasure = node.table().erasure(node.ledger.caches(), Duration.ofSeconds(5), Sender.UNKNOWN);
        erasure.prepare();
        erasure.giveUpEarlier();
        return erasure.complete(null);
    }

    private List<String> copies() {
        return StoredText.holders(site.objects().under(Site.SERVED), SECRET);
    }

    @Test
    void theReasonOfARefusalGoesAndTheRecoveryStillKnowsThatItIsDone() {
        assertThatThrownBy(() -> first.commit(Edit.remove(PATH), CommitOptions.NONE.withIdempotencyKey("refused")))
                .hasMessageContaining(SECRET);
        first.backup();
        site.stopAll();
        site.remove(Site.SERVED);
        Node node = site.start();
        RecoveryInfo recovered = node.recover(Site.FREE).table();
        assertThat(copies()).anyMatch(name -> name.endsWith("/prepared"));

        erase(node);

        assertThat(copies()).isEmpty();
        assertThat(site.start().recoveries().publish(recovered.id())).isEqualTo(recovered);
        assertThat(site.start().contents()).containsOnlyKeys("kept");
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void theLastCommitsOfALostTableGoFromTheCatalog() {
        first.backup();
        first.append(PATH);
        String lost = first.folder() + "/";
        site.stopAll();
        site.remove(lost);
        Node node = site.start();
        node.recover(Site.REPLACE);
        site.remove(lost);
        assertThat(copies()).anyMatch(name -> name.startsWith("_catalog/"));

        erase(node);

        assertThat(copies()).isEmpty();
        assertThat(site.start().contents()).containsOnlyKeys("kept");
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void theyStayAndAreNamedWhileItsFolderIsThere() {
        first.backup();
        first.append(PATH);
        List<String> before = site.names(CATALOG);
        String earlier = before.get(0).substring(0, before.get(0).lastIndexOf('/'));
        first.recover(Site.REPLACE);
        List<String> kept = site.names(earlier);

        assertThat(erase(first).outOfReach()).anyMatch(place -> place.contains("from the catalog"));

        assertThat(site.names(earlier)).isEqualTo(kept).anyMatch(name -> name.contains("-copy-"));
    }

    @Test
    void thoseOfALostTableThatLivesUnderAnotherNameStay() {
        String lost = first.folder() + "/";
        first.table().renameTo("u", null);
        site.stopAll();
        site.remove(lost);
        List<String> kept = site.names(CATALOG);
        assertThat(kept).anyMatch(name -> name.contains("-copy-"));

        erase(site.start().create().append("new"));

        assertThat(site.names(CATALOG)).containsAll(kept);
    }
}
