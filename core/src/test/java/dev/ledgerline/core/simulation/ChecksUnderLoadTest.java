package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of the store on a busy table, in simulated time. */
class ChecksUnderLoadTest {
    private static final Duration GET = Duration.ofMillis(25);
    private static final Duration PUT = Duration.ofMillis(50);
    private static final int COMMITS = 100;

    private final List<Duration> waits = new ArrayList<>();

    @Test
    void slotsInFlightShareTheirChecksWhenConnectionsAreScarce() {
        try (Bench bench = new Bench(1, true, ChecksUnderLoadTest::latency)) {
            bench.run(() -> {
                Bench.Node node = bench.start("sequencer");
                node.ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL);
                commit(node, "first");
                makeACallQueue(node);
                for (int i = 0; i < COMMITS; i++) {
                    String path = "file-" + i;
                    node.start(() -> waits.add(commit(node, path)));
                    node.sleep(Duration.ofMillis(20));
                }
                assertThat(node.resources.io().isScarce()).isTrue();
                node.sleep(Duration.ofSeconds(10));
            });
        }

        Duration alone = PUT.plus(GET).plus(PUT);
        assertThat(waits).hasSize(COMMITS).allMatch(wait -> wait.compareTo(alone.plus(GET)) <= 0);
    }

    @ParameterizedTest(name = "{0} coordinators")
    @ValueSource(ints = {3, 8})
    void theMainJobMakesAtMost600ReadsASecond(int coordinators) {
        DistantLoad.Result result = DistantLoad.run(coordinators, ReadProof.STORE);
        System.out.println(coordinators + " coordinators: " + result);

        assertThat(result.getsPerSecond()).as("%s", result).isLessThanOrEqualTo(600);
        assertThat(result.readP99()).as("%s", result).isLessThanOrEqualTo(56);
    }

    @Test
    void withWitnessesNearlyNoReadWaitsForTheStore() {
        DistantLoad.Result result = DistantLoad.run(3, ReadProof.WITNESSES);
        System.out.println("With witnesses: " + result);

        assertThat(result.readP99()).as("%s", result).isLessThanOrEqualTo(5);
    }

    /** The sequencer learns of the record at once, and is nearer to the store, so it would be first with the next fence. */
    @Test
    void aCommandThatWaitsForWitnessesGetsABusyTableAtItsFirstTry() {
        try (Bench bench = new Bench(1, true, ChecksUnderLoadTest::latency)) {
            bench.proof = ReadProof.WITNESSES;
            bench.run(() -> {
                Bench.Node node = bench.start("sequencer");
                Table table = node.ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL);
                commit(node, "first");
                table.describe(At.newest());
                node.start(() -> IntStream.range(0, 200).forEach(i -> commit(node, "file-" + i)));
                node.sleep(Duration.ofMillis(500));
                Bench.Node command = bench.start("");
                command.store.onEveryStep(step -> command.sleep(latency(step).multipliedBy(7)));
                List<StoreStep> steps = command.store.recordSteps();
                Table wanted = command.ledger.table(TableFixture.NAME);

                TableFixture.takeOver(wanted);

                assertThat(TableFixture.logOf(wanted).leadership().terms()).isOne();
                assertThat(steps.stream().filter(Kind.CREATE.of(Tenures.FOLDER)).distinct())
                        .hasSize(1);
            });
        }
    }

    private static Duration latency(StoreStep step) {
        return switch (step.kind()) {
            case CREATE -> PUT;
            case READ, LIST, DELETE -> GET;
            default -> Duration.ZERO;
        };
    }

    private static void makeACallQueue(Bench.Node node) {
        for (int i = 0; i <= IoScheduler.MOST_CALLS; i++) {
            node.start(() -> IoClass.LOG.run(() -> node.resources.io().once("", 0, () -> {
                node.sleep(GET);
                return true;
            })));
        }
        node.sleep(GET.multipliedBy(3));
    }

    private static Duration commit(Bench.Node node, String path) {
        byte[] add = "{\"add\":{\"path\":\"%s\",\"size\":1}}\n".formatted(path).getBytes(UTF_8);
        long startNanos = node.nanoTime();
        node.ledger.table(TableFixture.NAME).commitLines(add, add.length, CommitOptions.NONE);
        return Duration.ofNanos(node.nanoTime() - startNanos);
    }
}
