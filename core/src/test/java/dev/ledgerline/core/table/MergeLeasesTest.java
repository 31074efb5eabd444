package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Workers find an open merge, and keep their tasks. */
class MergeLeasesTest {
    private static final MergeRequest FOR_WORKERS = MergeRequest.of(null, 1).withWork(TextNode.valueOf("work"));

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node a = cluster.start("a");

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Goes on until a table has been closed. */
    private void crowd(Cluster.Node node) {
        cluster.clock.advance(Duration.ofMinutes(2));
        for (int tables = node.ledger.openCount(); node.ledger.openCount() == tables; tables++) {
            node.ledger.create("other" + tables, Cluster.DEFINITION);
        }
    }

    @Test
    void aMergeThatIsListedCanBeRenewedBeforeItsOpeningIsAnswered() {
        a.append(1);
        Cluster.Node b = cluster.start("b");
        a.pauseAt(Kind.CREATED.of("log/"), () -> {
            List<MergeInfo> open = b.table().merges().list();
            assertThat(open).hasSize(1);
            b.table().merges().renewLease(open.get(0).id(), 0);
        });

        a.table().merges().open(FOR_WORKERS);
    }

    @Test
    void aStoppedTableKeepsNoWorkerFromTheOthers() {
        a.append(1);
        a.table().merges().open(FOR_WORKERS);
        a.ledger.create("sound", Cluster.DEFINITION);
        a.ledger.table("sound").merges().open(FOR_WORKERS);
        Cluster.Node b = cluster.start();
        b.version();
        b.ledger.table("sound").merges().list();
        cluster.store.objects().delete(cluster.objects(""));

        assertThat(Stream.of(b.ledger.lease(), b.ledger.lease()).flatMap(Optional::stream))
                .extracting(Lease::table)
                .containsExactly("sound");
    }

    @Test
    void aTableWithAnOpenMergeIsNotClosedForOthers() {
        a.append(1);
        a.table().merges().open(FOR_WORKERS);

        crowd(a);

        assertThat(a.ledger.lease()).isPresent();
    }

    @Test
    void aMergeIsFoundThroughACoordinatorThatHadClosedItsTable() {
        Cluster.Node b = cluster.start("b");
        b.version();
        crowd(b);
        a.append(1);
        a.table().merges().open(FOR_WORKERS);

        assertThat(b.ledger.lease()).isEmpty();
        cluster.meet(a, b);
        a.ledger.spreading().wakeFollowers(a.ledger.openTables().peek(TableFixture.NAME));
        b.ledger.follow();

        assertThat(b.ledger.lease()).isPresent();
    }
}
