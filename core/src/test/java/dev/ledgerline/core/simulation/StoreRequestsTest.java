package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a commit and a read ask of the store, on a quiet table. In a directory every request is made in turn. */
class StoreRequestsTest {
    /** It never varies, so nothing is hedged. */
    private static final Duration ROUND_TRIP = Duration.ofMillis(15);

    /** The fake store makes a ranged read of a size and a read, so that counts as the first alone. */
    private static final Set<Kind> REQUESTS = Set.of(Kind.CREATE, Kind.READ, Kind.LIST, Kind.DELETE);

    private int files;
    private TableDefinition definition = TableFixture.FILES_OPTIONAL;

    private record Cost(long requests, long listings, long roundTrips) {}

    @ParameterizedTest(name = "remote: {0}, after a pause of {1} s")
    @CsvSource({"true,0,9,2", "true,5,9,2", "false,0,10,10", "false,5,10,10"})
    void aCommit(boolean remote, int pauseSeconds, int requests, int roundTrips) {
        assertThat(costAt("sequencer", remote, pauseSeconds, this::commit))
                .isEqualTo(new Cost(requests, 0, roundTrips));
    }

    @ParameterizedTest(name = "remote: {0}")
    @CsvSource({"true,10,3", "false,11,11"})
    void aCommitThatNeedsItsFile(boolean remote, int requests, int roundTrips) {
        definition = TableFixture.DEFINITION;

        assertThat(costAt("sequencer", remote, 5, this::commit)).isEqualTo(new Cost(requests, 0, roundTrips));
    }

    @ParameterizedTest(name = "at the {0}, remote: {1}, after a pause of {2} s")
    @CsvSource({
        "sequencer,true,0,5,1",
        "follower,true,0,5,1",
        "follower,true,5,5,1",
        "sequencer,false,0,5,5",
        "follower,false,0,6,6",
        "follower,false,5,6,6"
    })
    void aRead(String address, boolean remote, int pauseSeconds, int requests, int roundTrips) {
        assertThat(costAt(address, remote, pauseSeconds, StoreRequestsTest::read))
                .isEqualTo(new Cost(requests, 0, roundTrips));
    }

    private Cost costAt(String address, boolean remote, int pauseSeconds, Consumer<Bench.Node> work) {
        Cost[] cost = new Cost[1];
        try (Bench bench = new Bench(1, remote, step -> REQUESTS.contains(step.kind()) ? ROUND_TRIP : Duration.ZERO)) {
            bench.run(() -> {
                Bench.Node sequencer = bench.start("sequencer");
                sequencer.ledger.create(TableFixture.NAME, definition);
                for (int i = 0; i < 3; i++) {
                    commit(sequencer);
                    read(sequencer);
                    read(bench.start("follower"));
                }
                commit(sequencer);
                // The hedges of earlier requests end first.
                sequencer.sleep(ROUND_TRIP.plusSeconds(pauseSeconds));

                Bench.Node node = bench.start(address);
                List<StoreStep> steps = node.store.recordSteps();
                List<StoreStep> ofSequencer = node.equals(sequencer) ? List.of() : sequencer.store.recordSteps();
                long startNanos = node.nanoTime();
                work.accept(node);
                long tookNanos = node.nanoTime() - startNanos;
                // A request is recorded when it ends, and so is a hedge that was left behind.
                node.sleep(ROUND_TRIP);
                List<StoreStep> all =
                        Stream.concat(steps.stream(), ofSequencer.stream()).toList();
                cost[0] = new Cost(
                        all.stream()
                                .filter(step -> REQUESTS.contains(step.kind()))
                                .count(),
                        all.stream().filter(Kind.LIST.of("")).count(),
                        Math.round((double) tookNanos / (double) ROUND_TRIP.toNanos()));
            });
        }
        return cost[0];
    }

    private void commit(Bench.Node node) {
        node.store.objects().create(TableFixture.NAME + "/file-" + files);
        byte[] add = "{\"add\":{\"path\":\"file-%d\",\"size\":500}}\n"
                .formatted(files++)
                .getBytes(UTF_8);
        node.ledger.table(TableFixture.NAME).commitLines(add, add.length, CommitOptions.NONE);
    }

    private static void read(Bench.Node node) {
        node.ledger.table(TableFixture.NAME).describe(At.newest());
    }
}
