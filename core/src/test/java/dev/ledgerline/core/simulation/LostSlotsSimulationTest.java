package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Three coordinators commit, read, take over and stall, and at some moment objects that the store had confirmed vanish.
 * All reach each other, so no answer may disagree with another. {@code -Dseeds=1-10000} runs other seeds.
 */
class LostSlotsSimulationTest {
    private enum Loss {
        /** All that is newer than some earlier moment. */
        RESTORE,
        /** Some slots in a row, among the newest. */
        SLOTS,
        FOLDER
    }

    @Test
    void noAnswerSplicesTwoHistoriesOrGoesBackAndTheTableStops() {
        Map<String, Long> counts = Seeds.play("1-60", seed -> new Story(seed).play());
        if (Seeds.areUsual()) {
            assertThat(counts).containsKeys("RESTORE stopped", "SLOTS stopped", "FOLDER stopped");
        }
    }

    private static final class Story {
        private final Bench bench;
        private final List<Bench.Node> nodes = new ArrayList<>();

        private final CheckedTable table = new CheckedTable(TableFixture.NAME);

        private boolean isLoaded = true;
        private boolean isDamaged;
        private String ending = "";

        Story(long seed) {
            this.bench = new Bench(seed, seed % 2 == 0, this::latency);
        }

        private Duration latency(StoreStep step) {
            boolean stalls = isLoaded && bench.random.nextInt(step.isWrite() ? 60 : 600) == 0;
            return Duration.ofNanos(bench.random.nextInt(stalls ? 1_500_000_000 : 2_000_000));
        }

        String play() {
            try (bench) {
                bench.run(this::tell);
            }
            return ending;
        }

        private void tell() {
            List.of("a", "b", "c").forEach(address -> nodes.add(bench.start(address)));
            nodes.get(0).ledger.create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(10));
            for (Bench.Node node : nodes) {
                repeat(node, 60, () -> table.commit(node));
                repeat(node, 100, () -> table.read(node));
                repeat(node, 3000, () -> TableFixture.takeOver(node.ledger.table(TableFixture.NAME)));
                repeat(node, 200, node.ledger::checkpointDue);
                repeat(node, 300, node.ledger::tidy);
            }
            pause(1500);
            MemoryStore backup = bench.store.durableObjects();
            pause(1500);
            Loss loss = List.of(Loss.values()).get(bench.random.nextInt(Loss.values().length));
            inflict(loss, backup);
            pause(2000);
            isLoaded = false;
            nodes.get(0).sleep(Duration.ofSeconds(30));
            ending = loss + (haveAllStopped() ? " stopped" : " went on");
        }

        private void inflict(Loss loss, MemoryStore backup) {
            MemoryStore objects = bench.store.objects();
            String folder = TableFixture.logFolder(objects);
            List<String> slots = objects.list(folder + "log/", "", Integer.MAX_VALUE);
            int from = Math.max(0, slots.size() - 1 - bench.random.nextInt(12));
            isDamaged = true;
            objects.delete(
                    switch (loss) {
                        case RESTORE ->
                            objects.list(folder, "", Integer.MAX_VALUE).stream()
                                    .filter(name -> backup.size(name) < 0)
                                    .toList();
                        case SLOTS -> slots.subList(from, Math.min(slots.size(), from + 1 + bench.random.nextInt(8)));
                        case FOLDER -> objects.list(folder, "", Integer.MAX_VALUE);
                    });
        }

        /** Otherwise the loss took nothing that anyone needs, and every acknowledged commit is served. */
        private boolean haveAllStopped() {
            nodes.forEach(node -> node.ledger.tidy());
            nodes.forEach(node -> node.ledger.tidy());
            nodes.add(bench.start("fresh"));
            int stopped = 0;
            for (Bench.Node node : nodes) {
                try {
                    table.commit(node);
                    table.read(node);
                } catch (LedgerlineException e) {
                    assertThat(e.detail()).contains("recover");
                    stopped++;
                }
            }
            assertThat(stopped).as("coordinators that refuse the table").isIn(0, nodes.size());

            return stopped > 0;
        }

        private void repeat(Bench.Node node, int meanPauseMillis, Runnable action) {
            node.start(() -> {
                for (pause(2 * meanPauseMillis); isLoaded; pause(2 * meanPauseMillis)) {
                    try {
                        action.run();
                    } catch (LedgerlineException e) {
                        assertThat(isDamaged || e.code() != ErrorCode.CORRUPT)
                                .as("a refusal of a sound table: %s", e.detail())
                                .isTrue();
                    }
                }
            });
        }

        private void pause(int mostMillis) {
            nodes.get(0).sleep(Duration.ofMillis(bench.random.nextInt(mostMillis)));
        }
    }
}
