package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.index.IndexBuilder;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.store.FaultyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ColdIndexTest {
    private static final int RUNS = 5;
    private static final int ROUNDS = 3;
    private static final long NEEDLE = 21_000_000;
    private static final FacetStreams COLUMN = Filter.of(
                    (Rule.Term) Condition.parse("id = 1", ScatteredRun.TABLE).rule())
            .streams();

    private final FaultyStore distant = new FaultyStore();
    private final List<RunRef> refs = new ArrayList<>();
    private long expectedFiles;

    /** The store answers a run's request for its head, branches or leaves only once every run has asked for its own. */
    @Test
    void aProcessWithNothingLocalPlansInThreeRoundsAndReadsNoRun() {
        writeIndexedRuns();
        Map<RunId, AtomicInteger> requests = new ConcurrentHashMap<>();
        Set<String> asked = ConcurrentHashMap.newKeySet();
        Phaser round = new Phaser(RUNS);
        distant.moveFarAway();
        distant.onEveryStep(step -> {
            asked.add(step.name());
            if (requests.computeIfAbsent(RunId.ofObject(step.name()), run -> new AtomicInteger())
                            .incrementAndGet()
                    <= ROUNDS) {
                round.arriveAndAwaitAdvance();
            }
        });

        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            Runs runs = new Runs(Stores.layered(distant, fixture.resources), fixture.resources);
            var unused = fixture.planner.indexes().watch(runs.store(), () -> List.of(COLUMN));
            refs.forEach(ref -> fixture.files.add(MaskedRun.whole(runs.open(ref))));

            assertThat(fixture.reply("id = " + NEEDLE))
                    .hasSize((int) expectedFiles)
                    .isNotEmpty();
        }

        assertThat(asked).allMatch(name -> name.contains(".index-"));
        assertThat(round.getPhase()).isEqualTo(ROUNDS);
    }

    private void writeIndexedRuns() {
        try (TestResources owner = TestResources.inline(PlannerFixture.HEAP_BYTES);
                Reservation memory = owner.resources().memory().reserve(Use.MAINTENANCE, "a test", 16 << 20)) {
            Runs runs = new Runs(distant, owner.resources());
            for (int seed = 0; seed < RUNS; seed++) {
                ScatteredRun run = ScatteredRun.write(runs, 100_000, seed);
                IndexBuilder.build(run.run().run(), COLUMN, distant, memory, owner.resources(), () -> {});
                refs.add(run.run().run().ref());
                expectedFiles += run.rowsOverlapping(NEEDLE, NEEDLE).getCardinality();
            }
        }
    }
}
