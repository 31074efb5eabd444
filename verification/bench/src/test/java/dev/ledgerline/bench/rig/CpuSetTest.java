package dev.ledgerline.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CpuSetTest {
    @Test
    void aThreadThatEndsWhileAllArePinnedFailsNothing() {
        AtomicInteger runs = new AtomicInteger();

        CpuSet.pinThreads(() -> Programs.run(List.of(runs.incrementAndGet() < 3 ? "false" : "true")));

        assertThat(runs).hasValue(3);
    }

    @Test
    void aFailureThatLastsIsReported() {
        assertThatThrownBy(() -> CpuSet.pinThreads(() -> Programs.run(List.of("false"))))
                .hasMessageContaining("false failed");
    }
}
