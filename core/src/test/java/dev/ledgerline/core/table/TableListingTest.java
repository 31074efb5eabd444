package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Cluster.Node;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** To a process from {@code start()} the store is local, so like an earlier release it reads every record and labels none. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TableListingTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void manyTablesAreListedInAFewRequestsHoweverMuchElseTheCatalogHolds() {
        Node node = cluster.startRemote("");
        node.table().drop();
        // As names these sort otherwise than as folders.
        List<String> names = IntStream.range(0, 250)
                .boxed()
                .flatMap(i -> Stream.of("t" + i, "t" + i + "-b", "t" + i + ".c"))
                .sorted()
                .toList();
        names.forEach(name -> node.ledger.create(name, Cluster.DEFINITION));
        IntStream.range(0, 30_000).forEach(i -> cluster.store.objects().create(Catalog.FOLDER + "t7/0-reached-x/" + i));
        Node lister = cluster.startRemote("");
        List<StoreStep> steps = lister.store.recordSteps();

        assertThat(lister.ledger.tables()).isEqualTo(names);
        assertThat(lister.ledger.tables()).isEqualTo(names);

        assertThat(steps)
                .filteredOn(step -> step.kind() != StoreStep.Kind.ANSWER)
                .hasSizeLessThan(2 * 15);
    }

    @Test
    void thousandsOfFoldersAreListedInRangesOnceTheirNamesAreKnown() {
        Node node = cluster.startRemote("");
        List<String> names = IntStream.range(0, 3000)
                .boxed()
                .flatMap(i -> Stream.of("u" + i, "u" + i + "-b", "u" + i + ".c"))
                .sorted()
                .toList();
        names.forEach(name -> cluster.store.objects().create(Catalog.FOLDER + name + "/x"));
        Catalog catalog = new Catalog(node.store, node.resources.resources());

        assertThat(catalog.names()).filteredOn(name -> name.startsWith("u")).isEqualTo(names);
        assertThat(catalog.names()).filteredOn(name -> name.startsWith("u")).isEqualTo(names);
    }

    @Test
    void theListingFollowsCreatesDropsAndRenamesWhetherOrNotTheyLeaveLabels() {
        List<Node> writers = List.of(cluster.start(), cluster.startRemote(""));
        Node lister = cluster.startRemote("");
        TreeSet<String> expected = new TreeSet<>(List.of(TableFixture.NAME));
        Random random = new Random(1);

        for (int change = 0; change < 200; change++) {
            Ledger ledger = writers.get(random.nextInt(2)).ledger;
            String name = "n" + random.nextInt(6);
            String other = "n" + random.nextInt(6);
            if (expected.add(name)) {
                ledger.create(name, Cluster.DEFINITION);
            } else if (expected.remove(name) && !other.equals(name) && expected.add(other)) {
                ledger.table(name).renameTo(other, null);
            } else {
                ledger.table(name).drop();
            }

            assertThat(lister.ledger.tables()).containsExactlyElementsOf(expected);
        }
    }

    @Test
    void afterAChangeThatDiesAtAnyStepTheListingSaysWhatTheRecordsDo() {
        List<Consumer<Node>> changes = List.of(
                node -> node.ledger.create("new", Cluster.DEFINITION, "key"),
                node -> node.ledger.table("labelled").drop("key"),
                node -> node.ledger.table("labelled").renameTo("new", "key"));
        cluster.startRemote("").ledger.create("labelled", Cluster.DEFINITION);

        for (Consumer<Node> change : changes) {
            boolean hasDied = true;
            for (int steps = 0; hasDied; steps++) {
                try (Cluster copy = cluster.fork()) {
                    Node node = copy.startRemote("");
                    node.store.crashAt(steps, StoreStep::isWrite);
                    var unused = catchThrowable(() -> change.accept(node));
                    hasDied = node.store.hasCrashed();

                    assertThat(copy.startRemote("").ledger.tables())
                            .isEqualTo(copy.start().ledger.tables());
                }
            }
        }
    }

    @Test
    void aCoordinatorLabelsTheRecordsThatItHadToRead() {
        String label = "_catalog/t/is-table-999999999999";
        cluster.startRemote("").ledger.tables();
        assertThat(cluster.store.objects().names()).doesNotContain(label);

        cluster.startRemote("coordinator").ledger.tables();

        assertThat(cluster.store.objects().names()).contains(label);
        assertThat(cluster.startRemote("").ledger.tables()).containsExactly(TableFixture.NAME);
    }
}
