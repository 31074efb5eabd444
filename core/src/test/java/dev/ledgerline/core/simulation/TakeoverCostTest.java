package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What it takes an heir that has followed some tables to sequence them all. {@code -Dtables=200} prints it for more. */
class TakeoverCostTest {
    private static final int TABLES = Integer.getInteger("tables", 8);
    private static final Duration ROUND_TRIP = Duration.ofMillis(15);
    private static final Set<Kind> REQUESTS = Set.of(Kind.CREATE, Kind.READ, Kind.LIST, Kind.DELETE);

    private record Cost(long requests, long listings, long writes, long roundTrips) {}

    @Test
    void tablesShareTheRecordAndTheRoundTrips() {
        Cost one = cost(false, 1, 0);
        Cost many = cost(false, TABLES, 0);

        assertThat(one.writes).isEqualTo(3);
        assertThat(many.writes).isEqualTo(2 + TABLES);
        assertThat(one.roundTrips).isEqualTo(3);
        assertThat(many.roundTrips).isEqualTo(3);
        assertThat(many.requests).isLessThanOrEqualTo(TABLES * (one.requests - 2) + 2);
    }

    @Test
    void slotsThatTheHeirHasNotSeenTakeOneMore() {
        assertThat(cost(false, 1, 3).roundTrips).isEqualTo(4);
    }

    @Test
    void format4TakesFiveWritesForEachTable() {
        assertThat(cost(true, 1, 0).writes).isEqualTo(5);
        assertThat(cost(true, 1, 3).writes).isEqualTo(5);
        assertThat(cost(true, TABLES, 0).writes).isEqualTo(5L * TABLES);
    }

    private static Cost cost(boolean isOldStore, int tables, int unseenCommits) {
        Cost[] cost = new Cost[1];
        try (Bench bench = new Bench(1, true, step -> REQUESTS.contains(step.kind()) ? ROUND_TRIP : Duration.ZERO)) {
            if (isOldStore) {
                TableFixture.markAsOld(bench.store.objects());
            }
            bench.run(() -> {
                Bench.Node sequencer = bench.start("sequencer");
                Bench.Node heir = bench.start("heir");
                for (int i = 0; i < tables; i++) {
                    Table table = sequencer.ledger.create("t" + i, TableFixture.FILES_OPTIONAL);
                    commit(table, "first");
                    TableFixture.logOf(table).head().audit();
                    heir.ledger.table("t" + i).describe(At.newest());
                    IntStream.range(0, unseenCommits).forEach(number -> commit(table, "unseen-" + number));
                }
                sequencer.ledger.members().tend();
                heir.ledger.members().tend();
                heir.suspects.add("sequencer");
                heir.sleep(Duration.ofSeconds(1));

                List<StoreStep> steps = heir.store.recordSteps();
                long startNanos = heir.nanoTime();
                forEach(heir, tables, table -> TableFixture.logOf(table)
                        .takeover()
                        .inherit(TableFixture.logOf(table).head().peek(), "heir"));
                long tookNanos = heir.nanoTime() - startNanos;
                // The last step holds up only writes.
                heir.sleep(ROUND_TRIP.multipliedBy(3));
                List<StoreStep> requests = steps.stream()
                        .filter(step -> REQUESTS.contains(step.kind()))
                        .toList();
                forEach(heir, tables, table -> assertThat(commit(table, "next")).isEqualTo(2 + unseenCommits));
                cost[0] = new Cost(
                        requests.size(),
                        requests.stream().filter(Kind.LIST.of("")).count(),
                        requests.stream().filter(StoreStep::isWrite).count(),
                        Math.round((double) tookNanos / (double) ROUND_TRIP.toNanos()));
            });
        }
        System.out.printf("Format %d, %d tables, %d unseen: %s%n", isOldStore ? 4 : 5, tables, unseenCommits, cost[0]);
        return cost[0];
    }

    private static void forEach(Bench.Node node, int tables, Consumer<Table> work) {
        SideBySide.run(
                node,
                IntStream.range(0, tables)
                        .<Runnable>mapToObj(i -> () -> work.accept(node.ledger.table("t" + i)))
                        .toList());
    }

    private static long commit(Table table, String path) {
        byte[] add = "{\"add\":{\"path\":\"%s\",\"size\":1}}\n".formatted(path).getBytes(UTF_8);
        return table.commitLines(add, add.length, CommitOptions.NONE).version();
    }
}
