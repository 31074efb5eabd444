package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.PathSearch;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.States;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.write.commit.KeySearch;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A search for random paths by a process that has nothing of the table on its disk. */
class ColdLookupTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(25);
    private static final int RUNS = 4;

    @Test
    void takesAFewRoundTripsHoweverManyPartsThePathsLieIn() {
        try (Bench bench = new Bench(1, true, step -> step.kind() == Kind.READ ? ROUND_TRIP : Duration.ZERO)) {
            bench.run(() -> {
                Bench.Node writer = bench.start("writer");
                writer.ledger.create(TableFixture.NAME, TableFixture.DEFINITION);
                SortedSet<String> wanted = new TreeSet<>();
                for (int run = 0; run < RUNS; run++) {
                    List<String> paths = bench.random
                            .longs(140_000)
                            .mapToObj(Long::toHexString)
                            .toList();
                    wanted.addAll(paths.subList(0, 20));
                    byte[] lines = paths.stream()
                            .map(path -> "{\"add\":{\"path\":\"" + path + "\",\"size\":1}}\n")
                            .collect(Collectors.joining())
                            .getBytes(UTF_8);
                    writer.ledger.table(TableFixture.NAME).commitLines(lines, lines.length, CommitOptions.NONE);
                }
                KeyBatch keys = new KeyBatch(wanted.size());
                wanted.forEach(path -> keys.add(path.getBytes(UTF_8), 0, path.length()));
                Bench.Node cold = bench.start("cold");
                Table table = cold.ledger.table(TableFixture.NAME);
                TableState state = States.newestOf(table);
                AtomicInteger found = new AtomicInteger();
                long startNanos = cold.nanoTime();

                PathSearch.run(
                        States.storageOf(table).runs(),
                        state.files().refs(),
                        keys,
                        (run, row) -> found.incrementAndGet());

                assertThat(found).hasValue(wanted.size());
                // Each run's manifest, which later searches have. Then footers, filters, page indexes and pages.
                assertThat(Duration.ofNanos(cold.nanoTime() - startNanos))
                        .isLessThan(ROUND_TRIP.multipliedBy(RUNS + 5));
            });
        }
    }

    @Test
    void soDoesOneForAKeyHoweverManyRunsOfKeysThereAre() {
        try (Bench bench = new Bench(1, true, step -> step.kind() == Kind.READ ? ROUND_TRIP : Duration.ZERO)) {
            bench.run(() -> {
                Bench.Node writer = bench.start("writer");
                writer.ledger.create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(100));
                for (int commit = 0; commit < 100 * RUNS; commit++) {
                    byte[] line = ("{\"add\":{\"path\":\"" + commit + "\",\"size\":1}}\n").getBytes(UTF_8);
                    writer.ledger
                            .table(TableFixture.NAME)
                            .commitLines(line, line.length, CommitOptions.NONE.withIdempotencyKey("key-" + commit));
                    writer.ledger.checkpointDue();
                }
                Bench.Node cold = bench.start("cold");
                Table table = cold.ledger.table(TableFixture.NAME);
                TableState state = States.newestOf(table);
                assertThat(state.layout().keys())
                        .filteredOn(keys -> !keys.ref().isInline())
                        .hasSizeGreaterThanOrEqualTo(RUNS);
                long startNanos = cold.nanoTime();

                assertThat(new KeySearch(States.storageOf(table), KeySearch.hash("unused")).findIn(state.layout()))
                        .isNull();

                assertThat(Duration.ofNanos(cold.nanoTime() - startNanos)).isLessThan(ROUND_TRIP.multipliedBy(2));
            });
        }
    }
}
