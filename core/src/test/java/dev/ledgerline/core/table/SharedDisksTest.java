package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.cache.SharedCache;
import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whole coordinators, which divide one large run and its index by themselves. */
class SharedDisksTest {
    private static final int FILES = 200_000;

    private final Cluster cluster = new Cluster(TableFixture.DEFINITION.withIndexColumns(List.of("id")));
    private final Map<String, Cluster.Node> running = new TreeMap<>();
    private final Map<Long, String> pathsById = new HashMap<>();
    private final Map<String, Shares> shares = new HashMap<>();
    private final AtomicInteger loans = new AtomicInteger();
    private final Random random = new Random(1);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void plansLeaveTheStoreAloneWhileMembersComeAndGo() {
        commitLargeRun();
        List.of("a", "b", "c").forEach(this::join);
        settle();
        long whole = held() / 3;
        long borrowed = borrowed();
        running.values().forEach(this::assertPlans);
        assertThat(borrowed()).as("three hold everything").isEqualTo(borrowed);

        long fetched = fetched();
        for (String address : List.of("d", "e", "f")) {
            join(address);
            // Loading a table checks some of its runs in the store itself.
            fetched +=
                    SharedCache.trafficOf(running.get(address).ledger.store()).fetchedBytes();
            settle();
        }
        assertThat(held()).as("three copies, and an outline each").isBetween(3 * whole, 7 * whole / 2);
        running.values().forEach(this::assertPlans);
        assertThat(fetched()).isEqualTo(fetched);

        running.remove("a").store.crash();
        fetched = fetched();
        running.values().forEach(this::assertPlans);
        assertThat(fetched()).as("before anyone has noticed").isEqualTo(fetched);
        running.get("e").commit(Model.Edit.remove(pathsById.remove(7L)));
        running.get("f").assertCurrent();
    }

    @Test
    void aMergesCommitBorrowsALargeResultInFewRounds() {
        List.of("a", "b", "c", "d", "e", "f", "g", "h").forEach(this::join);
        Cluster.Node sequencer = running.get("a");
        String merge = sequencer.table().merges().open(MergeRequest.of(null, 1)).id();
        Model.Edit result = manyAdds();
        sequencer.handIn(merge, 0, result);
        settle();
        long borrowed = borrowed();
        loans.set(0);
        Cluster.Node emptiest = Collections.min(
                running.values(),
                Comparator.comparingLong(
                        node -> node.resources.resources().disk().heldBytes()));

        assertThat(emptiest.table().merges().commit(merge)).isEqualTo(cluster.model.apply(result));
        assertThat(borrowed() - borrowed).as("%s loans", loans).isGreaterThan(loans.get() * (140L << 10));
    }

    private Model.Edit manyAdds() {
        Map<String, Long> adds = new TreeMap<>();
        for (long id = 1; id <= FILES; id++) {
            pathsById.put(id, Long.toHexString(random.nextLong()));
            adds.put(pathsById.get(id), id);
        }
        return new Model.Edit(adds, Set.of());
    }

    private void commitLargeRun() {
        Model.Edit edit = manyAdds();
        Cluster.Node writer = cluster.start();
        writer.table().commit(writer.stored(edit), CommitOptions.NONE);
        cluster.model.apply(edit);
    }

    private void join(String address) {
        Cluster.Node node = cluster.startFarAway(address);
        shares.put(
                address,
                Shares.attach(
                        node.ledger.members(),
                        node.ledger.store(),
                        node.resources.resources().disk(),
                        (to, asked, asker, request, isUrgent) -> {
                            loans.incrementAndGet();
                            return CompletableFuture.completedFuture(
                                    running.containsKey(to) ? shares.get(to).lend(asked, asker, request) : new byte[0]);
                        }));
        running.put(address, node);
        node.version();
    }

    private void settle() {
        for (int round = 0; round < 8; round++) {
            cluster.clock.advance(Duration.ofSeconds(3));
            for (Cluster.Node node : running.values()) {
                node.ledger.members().tend();
                node.ledger.members().greet();
                node.version();
                for (int step = 0; round >= 2 && node.ledger.warmDue(); step++) {
                    assertThat(step).isLessThan(100);
                }
            }
        }
    }

    private void assertPlans(Cluster.Node node) {
        View view = node.table().read(At.newest());
        random.longs(20, 1, FILES).forEach(id -> assertThat(TableFixture.plan(
                        node.ledger, view, Condition.parse("id = " + id, view.definition()), KeyRange.ALL))
                .containsOnlyKeys(pathsById.get(id)));
    }

    private long held() {
        return running.values().stream()
                .mapToLong(node -> node.resources.resources().disk().heldBytes())
                .sum();
    }

    private long borrowed() {
        return traffic().mapToLong(SharedCache.Traffic::borrowedBytes).sum();
    }

    private long fetched() {
        return traffic().mapToLong(SharedCache.Traffic::fetchedBytes).sum();
    }

    private Stream<SharedCache.Traffic> traffic() {
        return running.values().stream().map(node -> SharedCache.trafficOf(node.ledger.store()));
    }
}
