package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How many slots a busy table writes, in simulated time. */
class BusySlotsTest {
    private static final Duration WRITE = Duration.ofMillis(80);
    private static final Duration APART = Duration.ofMillis(4);

    private int files;
    private int acknowledged;

    @Test
    void aBusyTableKeepsUpWithAboutThreeSlotsInTheTimeOfAWrite() {
        try (Bench bench = new Bench(1, true, step -> step.kind() == Kind.CREATE ? WRITE : Duration.ZERO)) {
            bench.run(() -> {
                Bench.Node node = bench.start("sequencer");
                node.ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL.withCheckpointInterval(100_000));
                commit(node);
                commitFor(node, WRITE.multipliedBy(10));
                acknowledged = 0;
                List<StoreStep> steps = node.store.recordSteps();

                commitFor(node, WRITE.multipliedBy(10));

                assertThat(acknowledged).isBetween(190, 210);
                assertThat(steps.stream()
                                .filter(Kind.CREATE.of("/log/"))
                                .map(StoreStep::name)
                                .distinct())
                        .hasSizeBetween(26, 41);
                node.sleep(WRITE.multipliedBy(3));
            });
        }
    }

    private void commitFor(Bench.Node node, Duration period) {
        for (long i = 0; i < period.dividedBy(APART); i++) {
            node.start(() -> commit(node));
            node.sleep(APART);
        }
    }

    private void commit(Bench.Node node) {
        byte[] add = "{\"add\":{\"path\":\"file-%d\",\"size\":1}}\n"
                .formatted(files++)
                .getBytes(UTF_8);
        node.ledger.table(TableFixture.NAME).commitLines(add, add.length, CommitOptions.NONE);
        acknowledged++;
    }
}
