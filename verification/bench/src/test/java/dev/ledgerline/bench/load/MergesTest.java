package dev.ledgerline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergesTest {
    private static final int NEVER = Integer.MAX_VALUE;

    private Duration simulatedTime = Duration.ZERO;

    @Test
    void slowWorkersAreWaitedForWhileResultsKeepComing() {
        assertThat(lostAmongResultsAt(10, 20, 30, 40)).isEmpty();
        assertThat(simulatedTime).hasSeconds(40);
    }

    @Test
    void tasksAreLostFifteenSecondsAfterTheLastResult() {
        assertThat(lostAmongResultsAt(2, NEVER, 7, NEVER)).containsExactly(1, 3);
        assertThat(simulatedTime).hasSeconds(22);
    }

    private int[] lostAmongResultsAt(int... seconds) {
        return Merges.lostTasks(
                () -> IntStream.range(0, seconds.length)
                        .filter(task -> seconds[task] > simulatedTime.toSeconds())
                        .boxed()
                        .toList(),
                () -> simulatedTime.toNanos() / 1_000,
                pause -> simulatedTime = simulatedTime.plus(pause));
    }
}
