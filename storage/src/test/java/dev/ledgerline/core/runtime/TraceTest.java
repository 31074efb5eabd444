package dev.ledgerline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TraceTest {
    private final AtomicLong now = new AtomicLong();
    private final Trace trace = new Trace(now::get);

    @Test
    void everyMomentGoesToOnePhaseAndTheOuterOneCounts() {
        now.addAndGet(1);
        trace.work(() -> {
            now.addAndGet(20);
            Trace.run(Phase.PROOF, () -> Trace.run(Phase.STORE, () -> now.addAndGet(300)));
            Trace.run(Phase.TURN, () -> now.addAndGet(4_000));
            Trace.explain(Phase.TURN, Phase.WRITE, 3_000);
            Trace.explain(Phase.FORWARD, Phase.WRITE, 9_999);
            trace.idleIn(Phase.SEND);
        });
        Trace.run(Phase.STORE, () -> now.addAndGet(50_000));

        assertThat(trace.nanosByPhase())
                .isEqualTo(Map.of(
                        Phase.QUEUE, 1L,
                        Phase.PROCESSOR, 20L,
                        Phase.PROOF, 300L,
                        Phase.TURN, 1_000L,
                        Phase.WRITE, 3_000L,
                        Phase.SEND, 50_000L));
    }

    @Test
    void waitsThatOverlapAreExplainedByTheLongest() {
        trace.work(() -> {
            Trace.run(Phase.TURN, () -> now.addAndGet(4_000));
            Trace.explainLongest(Phase.TURN, Phase.WRITE, 1_000);
            Trace.explainLongest(Phase.TURN, Phase.WRITE, 1_500);
            Trace.explainLongest(Phase.TURN, Phase.WRITE, 1_200);
        });

        assertThat(trace.nanosByPhase()).isEqualTo(Map.of(Phase.TURN, 2_500L, Phase.WRITE, 1_500L));
    }

    @Test
    void parallelWorkOnPooledThreadsSharesItsTime() {
        Phaser together = new Phaser(4) {
            @Override
            protected boolean onAdvance(int round, int parties) {
                now.addAndGet(400);
                return false;
            }
        };

        try (Cores cores = Cores.pool(4)) {
            trace.work(() -> {
                cores.forEach(
                        Cores.Priority.BULK,
                        4,
                        index -> Trace.run(index == 0 ? Phase.DISK : Phase.STORE, together::arriveAndAwaitAdvance));
            });
        }

        assertThat(trace.nanosByPhase()).isEqualTo(Map.of(Phase.STORE, 300L, Phase.DISK, 100L));
    }

    @Test
    void aCallersWaitForItsJobBelongsToTheJob() {
        try (Cores cores = Cores.pool(1)) {
            trace.work(() -> Trace.run(
                    Phase.PROOF, () -> Cores.await(cores.submit(Cores.Priority.BULK, () -> now.addAndGet(70)))));
        }

        assertThat(trace.nanosByPhase()).isEqualTo(Map.of(Phase.PROOF, 70L));
    }
}
