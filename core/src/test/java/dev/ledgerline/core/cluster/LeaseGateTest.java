package dev.ledgerline.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseGateTest {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final AtomicLong nanos = new AtomicLong();
    private final LeaseGate gate = new LeaseGate(nanos::get);
    private final Queue<Integer> tasks = new ArrayDeque<>();
    private final AtomicInteger calls = new AtomicInteger();

    private List<Integer> thousandWorkersAsk() {
        return Stream.generate(() -> gate.ask(PAUSE, () -> {
                    calls.incrementAndGet();
                    return Optional.ofNullable(tasks.poll());
                }))
                .limit(1000)
                .flatMap(Optional::stream)
                .toList();
    }

    @Test
    void oneAsksForAllUntilThereAreTasksAndThenEachGetsOne() {
        assertThat(thousandWorkersAsk()).isEmpty();
        assertThat(calls).hasValue(1);

        tasks.addAll(List.of(1, 2, 3));
        nanos.addAndGet(PAUSE.toNanos());

        assertThat(thousandWorkersAsk()).containsExactly(1, 2, 3);
        assertThat(calls).hasValue(5);
    }

    @Test
    void aSequencerThatFailsCostsOneWorkerItsTurn() {
        assertThatThrownBy(() -> gate.ask(PAUSE, () -> {
                    throw LedgerlineException.busy("Down.");
                }))
                .hasMessageContaining("Down.");

        assertThat(thousandWorkersAsk()).isEmpty();
        assertThat(calls).hasValue(0);
    }
}
