package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dseeds=1-10000} runs other seeds. One seed alone also prints its trace. Most seeds above 100 have a key column. Those from 126 to 999, and every third above, have witnesses. */
class SimulationTest {
    private static final String SEEDS = System.getProperty("seeds", "1-137");
    private static final int SEEDS_AT_ONCE = Math.max(1, Runtime.getRuntime().availableProcessors() / 6);

    @Test
    void everyPromiseHoldsAfterEveryStepAndWorkResumesWhenFaultsStop() {
        String[] bounds = SEEDS.split("-", -1);
        Map<String, Long> counts = new TreeMap<>();
        ExecutorService threads = Executors.newFixedThreadPool(SEEDS_AT_ONCE);
        try {
            LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> countsOf(seed, bounds.length == 1), threads))
                    .toList()
                    .forEach(run -> run.join().forEach((event, count) -> counts.merge(event, count, Long::sum)));
        } finally {
            threads.shutdownNow();
        }
        System.out.println("Seeds " + SEEDS + ": " + counts);
        if (System.getProperty("seeds") == null) {
            assertThat(counts)
                    .as("what the seeds must have reached")
                    .containsKeys("Repaired", "CleanupAnnounced", "Resigned", "MergeAbandoned", "OUTCOME_UNKNOWN")
                    .containsKeys("VERSION_EXPIRED", "merge committed", "task leased", "data file deleted")
                    .containsKeys(
                            "marker came back",
                            "slot came back",
                            "run came back",
                            "root came back",
                            "delete landed twice")
                    .containsKeys("copy came back", "copy left out", "tenure ended for another table", "table switched")
                    .containsKey("fence written by the sequencer")
                    .containsKeys("restore raced", "delete held up", "EpochSkipped")
                    .containsKeys("slots fed", "end fed", "nothing fed", "feed silent")
                    .containsKeys("proof given", "proof refused", "witness vouched", "witness declined")
                    .containsKeys("range lent", "range lent amid disagreement")
                    .containsKeys(
                            "marker lost",
                            "record lost",
                            "copy before its slot",
                            "outsider served",
                            "removed folder",
                            "drop without a seal",
                            "migrated table");
            assertThat(List.of("overlapping slot", "slot left out", "slot kept after its term", "vacant term"))
                    .allSatisfy(event -> assertThat(counts.get(event)).as(event).isGreaterThan(10));
            assertThat(Generations.Kind.values())
                    .allSatisfy(kind -> assertThat(counts).containsKey("late " + kind + " after a drop"));
        }
    }

    private static Map<String, Long> countsOf(long seed, boolean printsTrace) {
        Simulation.Outcome outcome = Simulation.run(seed);
        if (printsTrace) {
            outcome.trace().lines().forEach(System.out::println);
        }
        if (outcome.failure() != null) {
            throw new AssertionError(
                    "Seed " + seed + " failed. Run it again with -Dseeds=" + seed + ". " + outcome.scenario(),
                    outcome.failure());
        }
        return outcome.counts();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theSameSeedGivesTheSameTrace(long seed) {
        List<String> first = Simulation.run(seed).trace().lines();

        assertThat(first).hasSizeGreaterThan(1000);
        assertThat(Simulation.run(seed).trace().lines()).isEqualTo(first);
    }
}
