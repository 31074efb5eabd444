package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.table.TableStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Three coordinators commit, read, take over and stall, and at some moment objects that the store had confirmed vanish.
 * All reach each other, so no answer may disagree with another. {@code -Dseeds=1-10000} runs other seeds.
 */
class LostSlotsSimulationTest {
    private static final String SEEDS = System.getProperty("seeds", "1-60");

    private enum Loss {
        /** All that is newer than some earlier moment. */
        RESTORE,
        /** Some slots in a row, among the newest. */
        SLOTS,
        FOLDER
    }

    @Test
    void noAnswerSplicesTwoHistoriesOrGoesBackAndTheTableStops() {
        String[] bounds = SEEDS.split("-", -1);
        Map<String, Long> counts = new TreeMap<>();
        LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
                .forEach(seed -> {
                    try {
                        counts.merge(new Story(seed).play(), 1L, Long::sum);
                    } catch (AssertionError e) {
                        throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
                    }
                });
        System.out.println("Seeds " + SEEDS + ": " + counts);
        if (System.getProperty("seeds") == null) {
            assertThat(counts).containsKeys("RESTORE stopped", "SLOTS stopped", "FOLDER stopped");
        }
    }

    private static final class Story {
        private final Bench bench;
        private final List<Bench.Node> nodes = new ArrayList<>();

        /** The version that each path was acknowledged in. */
        private final Map<String, Long> acknowledged = new HashMap<>();

        private final Map<Bench.Node, Plan> lastServed = new HashMap<>();

        private long newestAnswered;

        private boolean isLoaded = true;
        private boolean isDamaged;
        private int files;
        private String ending = "";

        private record Plan(long version, Set<String> paths) {}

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
                repeat(node, 60, () -> commit(node));
                repeat(node, 100, () -> read(node));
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
                    commit(node);
                    assertThat(read(node).paths()).containsAll(acknowledged.keySet());
                } catch (LedgerlineException e) {
                    assertThat(e.detail()).contains("recover");
                    stopped++;
                }
            }
            assertThat(stopped).as("coordinators that refuse the table").isIn(0, nodes.size());

            return stopped > 0;
        }

        private void commit(Bench.Node node) {
            String path = "file-" + files++;
            long before = seenBy(node);
            long due = newestAnswered;
            byte[] add =
                    "{\"add\":{\"path\":\"%s\",\"size\":1}}\n".formatted(path).getBytes(UTF_8);
            long version = node.ledger
                    .table(TableFixture.NAME)
                    .commitLines(add, add.length, CommitOptions.NONE)
                    .version();
            assertThat(version).as("the version of %s", path).isGreaterThan(before);
            assertThat(acknowledged.values())
                    .as("the versions acknowledged before")
                    .doesNotContain(version);
            assertThat(version).as("a version that is acknowledged").isGreaterThan(due);
            acknowledged.put(path, version);
            newestAnswered = Math.max(newestAnswered, version);
        }

        private Plan read(Bench.Node node) {
            long before = seenBy(node);
            long due = newestAnswered;
            Plan plan = node.ledger
                    .table(TableFixture.NAME)
                    .readingAhead(
                            At.newest(),
                            view -> new Plan(
                                    view.version(),
                                    TableFixture.plan(node.ledger, view, Condition.ALL, KeyRange.ALL)
                                            .keySet()));
            assertThat(plan.version()).as("a version that is served").isGreaterThanOrEqualTo(before);
            assertThat(plan.paths()).hasSize((int) plan.version());
            assertThat(plan.paths())
                    .containsAll(
                            lastServed.getOrDefault(node, new Plan(0, Set.of())).paths());
            assertThat(plan.paths().stream().map(acknowledged::get).filter(Objects::nonNull))
                    .as("the versions of the files of one plan")
                    .doesNotHaveDuplicates();
            acknowledged.forEach((path, version) -> assertThat(plan.paths().contains(path))
                    .as("whether version %d has %s of version %d", plan.version(), path, version)
                    .isEqualTo(version <= plan.version()));
            assertThat(plan.version()).as("a version that is served").isGreaterThanOrEqualTo(due);
            lastServed.put(node, plan);
            newestAnswered = Math.max(newestAnswered, plan.version());
            return plan;
        }

        private static long seenBy(Bench.Node node) {
            return node.ledger.status().stream()
                    .mapToLong(TableStatus::version)
                    .max()
                    .orElse(0);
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
