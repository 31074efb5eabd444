package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TableSchedulerTest {
    private static final List<String> TABLES = List.of("a", "b", "c");

    private final AtomicLong nanos = new AtomicLong();

    @Test
    void aTableThatHangsHoldsUpOneThreadAndNoOtherTable() {
        List<String> begun = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> hanging = new CompletableFuture<>();
        CompletableFuture<Void> freed = new CompletableFuture<>();
        TableScheduler<String> rounds = new TableScheduler<>(nanos::get, table -> Duration.ZERO, table -> {
            begun.add(table);
            if (table.equals("a")) {
                hanging.complete(null);
                freed.join();
            }
            return Duration.ofSeconds(1);
        });
        CompletableFuture<Boolean> stuck = CompletableFuture.supplyAsync(() -> rounds.visit(TABLES));
        hanging.join();

        rounds.visit(TABLES);
        freed.complete(null);
        stuck.join();

        assertThat(begun).isEqualTo(TABLES);
    }

    @Test
    void aQuietTableIsVisitedEverMoreSeldomAndAtOnceWhenItStirs() {
        AtomicLong stirredNanos = new AtomicLong();
        AtomicLong visits = new AtomicLong();
        TableScheduler<String> rounds =
                new TableScheduler<>(nanos::get, table -> Duration.ofNanos(nanos.get() - stirredNanos.get()), table -> {
                    visits.incrementAndGet();
                    return Duration.ofMillis(10);
                });
        for (int tick = 0; tick < 500; tick++) {
            rounds.visit(List.of("a"));
            nanos.addAndGet(10_000_000);
        }
        long before = visits.get();

        stirredNanos.set(nanos.get());
        rounds.visit(List.of("a"));

        assertThat(before).isBetween(5L, 15L);
        assertThat(visits).hasValue(before + 1);
    }

    @Test
    void eachTableRestsForAsLongAsItsWorkSaid() {
        List<String> begun = new ArrayList<>();
        TableScheduler<String> rounds = new TableScheduler<>(nanos::get, table -> Duration.ZERO, table -> {
            begun.add(table);
            return Duration.ofNanos(TABLES.indexOf(table));
        });

        assertThat(rounds.visit(TABLES)).isTrue();
        nanos.incrementAndGet();
        rounds.visit(TABLES);

        assertThat(begun).containsExactly("a", "b", "c", "a", "b");
        assertThat(rounds.visit(List.of("b", "c"))).isFalse();
    }
}
