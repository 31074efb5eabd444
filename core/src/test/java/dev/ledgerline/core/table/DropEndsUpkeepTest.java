package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upkeep that a drop finds under way writes nothing once the drop is acknowledged. */
@Timeout(120)
class DropEndsUpkeepTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs/", "checkpoints/"})
    void aCheckpointEndsFirst(String folder) throws Exception {
        node.append(2);
        node.commit(Edit.add("due", 1));

        assertNothingFollowsADropAt(Kind.CREATE.of(folder), node.ledger::checkpointDue);
    }

    @Test
    void aCompactionEndsFirst() throws Exception {
        node.append(60);

        assertNothingFollowsADropAt(Kind.CREATE.of("runs/"), node.ledger::compactDue);
    }

    @Test
    void cleanupLeavesTheFolderAloneAtFirst() {
        node.append(1);
        TableMaintenance maintenance = node.table().maintenance();
        node.table().drop();
        List<String> atAcknowledgement = cluster.objects("");

        maintenance.cleanUnlessJustDropped();
        assertThat(cluster.objects("")).isEqualTo(atAcknowledgement);

        cluster.clock.advance(Duration.ofSeconds(10));
        maintenance.cleanUnlessJustDropped();
        assertThat(cluster.objects("checkpoints/")).isNotEmpty();
    }

    @Test
    void cleanupDoesNoHarmToTheTableThatFollowsARemovedFolder() {
        node.append(1);
        node.table().drop();
        node.pauseAt(Kind.CREATE.of("checkpoints/"), () -> {
            cluster.store.objects().delete(cluster.objects(""));
            cluster.start().ledger.create(TableFixture.NAME, Cluster.DEFINITION);
        });
        node.ledger.clean();

        assertThatCode(() -> cluster.start().version()).doesNotThrowAnyException();
    }

    private void assertNothingFollowsADropAt(Predicate<StoreStep> step, Runnable upkeep) throws Exception {
        FutureTask<List<String>> drop = new FutureTask<>(() -> {
            node.table().drop();
            return cluster.objects("");
        });
        Thread dropper = new Thread(drop);
        node.pauseAt(step, () -> {
            dropper.start();
            while (dropper.isAlive() && dropper.getState() != Thread.State.TIMED_WAITING) {
                Platform.system().sleep(Duration.ofMillis(1));
            }
        });

        upkeep.run();

        assertThat(dropper.getState()).isNotEqualTo(Thread.State.NEW);
        List<String> atAcknowledgement = drop.get();
        assertThat(cluster.objects("")).isEqualTo(atAcknowledgement);
    }
}
