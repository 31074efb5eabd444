package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A fault stays as small as its cause, and no wait for the store is without end. */
@Timeout(120)
class StoreFaultsTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start("node");
    private final Ledger ledger = node.ledger;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aStoreThatFailsForOneTableLeavesTheProcessAndOtherTablesFit() {
        node.append(1);
        ledger.create("sick", Cluster.DEFINITION);
        node.store.failAlways(step -> step.name().startsWith("sick/"));

        ledger.follow();
        cluster.clock.advance(Duration.ofMillis(500));
        for (int i = 0; i < 10; i++) {
            ledger.checkContact();
            cluster.clock.advance(Duration.ofMillis(500));
            assertThat(ledger.canRead()).isTrue();
        }
        assertThat(ledger.stuckTables()).containsExactly("sick");
    }

    @Test
    void healthReturnsWithTheStoreThoughNoTableHasBeenAskedAgain() {
        node.append(1);
        node.store.failAlways(step -> true);
        ledger.follow();
        cluster.clock.advance(Duration.ofMillis(1500));
        ledger.checkContact();
        assertThat(ledger.canRead()).isFalse();

        node.store.heal();
        ledger.checkContact();
        assertThat(ledger.canRead()).isTrue();
        assertThat(ledger.stuckTables()).isEmpty();

        ledger.follow();
        cluster.clock.advance(Duration.ofMinutes(1));
        assertThat(ledger.canRead()).isTrue();
        assertThat(ledger.stuckTables()).isEmpty();
    }

    @Test
    void aTableThatFailsKeepsNoOtherFromBeingFound() {
        cluster.start().ledger.create("a-sick-one", Cluster.DEFINITION);
        node.store.failAlways(step -> step.name().contains("a-sick-one/"));

        ledger.discover();

        assertThat(ledger.openTables().all()).extracting(OpenTable::name).containsExactly(TableFixture.NAME);
    }

    @Test
    void aSilentStoreDelaysAStopBySecondsHoweverManyTablesThereAre() {
        for (int i = 0; i < 20; i++) {
            ledger.create("t" + i, Cluster.DEFINITION);
        }
        node.store.onEveryStep(step -> cluster.clock.advance(Duration.ofSeconds(5)));
        node.store.failAlways(step -> true);
        long startNanos = cluster.clock.nanoTime();

        ledger.resign();
        ledger.resign();

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(15));
    }

    @Test
    void backgroundWorkGoesOnAfterAnError() {
        AtomicInteger looks = new AtomicInteger();
        node.store.onEveryStep(step -> {
            if (Thread.currentThread().getName().endsWith("discover") && looks.incrementAndGet() == 1) {
                throw new InternalError("no thread could be started");
            }
        });

        try (Maintenance unused = Maintenance.start(ledger)) {
            while (looks.get() < 2) {
                cluster.clock.advance(Duration.ofSeconds(1));
                Platform.system().sleep(Duration.ofMillis(50));
            }
        }
    }
}
