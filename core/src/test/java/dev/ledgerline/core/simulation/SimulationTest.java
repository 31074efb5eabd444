package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dseeds=1-10000} runs other seeds. One seed alone also prints its trace. */
class SimulationTest {
    private static final String SEEDS = System.getProperty("seeds", "1-100");

    @Test
    void everyPromiseHoldsAfterEveryStepAndWorkResumesWhenFaultsStop() {
        String[] bounds = SEEDS.split("-", -1);
        Map<String, Long> counts = new TreeMap<>();
        for (long seed = Long.parseLong(bounds[0]); seed <= Long.parseLong(bounds[bounds.length - 1]); seed++) {
            Simulation.Outcome outcome = Simulation.run(seed);
            if (bounds.length == 1) {
                outcome.trace().lines().forEach(System.out::println);
            }
            if (outcome.failure() != null) {
                throw new AssertionError(
                        "Seed " + seed + " failed. Run it again with -Dseeds=" + seed + ". " + outcome.scenario(),
                        outcome.failure());
            }
            outcome.counts().forEach((event, count) -> counts.merge(event, count, Long::sum));
        }
        System.out.println("Seeds " + SEEDS + ": " + counts);
        if (System.getProperty("seeds") == null) {
            assertThat(counts)
                    .as("what the seeds must have reached")
                    .containsKeys("Repaired", "CleanupAnnounced", "Resigned", "MergeAbandoned", "OUTCOME_UNKNOWN")
                    .containsKeys("VERSION_EXPIRED", "merge committed", "task leased", "data file deleted")
                    .containsKeys("restore raced", "delete held up", "EpochSkipped")
                    .containsKeys("slots fed", "end fed", "nothing fed", "feed silent")
                    .containsKeys("marker lost", "outsider served");
            assertThat(List.of("overlapping slot", "void slot", "fence among a rival's", "fence behind a won slot"))
                    .allSatisfy(event -> assertThat(counts.get(event)).as(event).isGreaterThan(10));
            assertThat(Generations.Kind.values())
                    .allSatisfy(kind -> assertThat(counts).containsKey("late " + kind + " after a drop"));
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theSameSeedGivesTheSameTrace(long seed) {
        List<String> first = Simulation.run(seed).trace().lines();

        assertThat(first).hasSizeGreaterThan(1000);
        assertThat(Simulation.run(seed).trace().lines()).isEqualTo(first);
    }
}
