package dev.ledgerline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SlowReadsTest {
    private final SlowReads reads = new SlowReads();

    @Test
    void onlyASteadyShareOfSlowSmallReadsCounts() {
        note(1500, 200);
        assertThat(reads.areCommon()).isFalse();
        note(1 << 20, 1);
        assertThat(reads.areCommon()).isFalse();
        note(1500, 10);
        assertThat(reads.areCommon()).isTrue();
        note(1500, 200);
        assertThat(reads.areCommon()).isFalse();
    }

    @Test
    void readingAgainWhatWasPagedInDoesNotHideASlowDisk() {
        note(1500, 4);

        for (int i = 0; i < 10_000; i++) {
            reads.note(1500, 2000);
        }

        assertThat(reads.areCommon()).isTrue();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void manyReadsAreInFlightAtOnce() {
        Phaser together = new Phaser(16);

        reads.forEach(16, i -> together.arriveAndAwaitAdvance());

        assertThat(together.getPhase()).isOne();
    }

    private void note(int bytes, int readsPerSlowOne) {
        for (int i = 0; i < 100_000; i++) {
            reads.note(bytes, i % readsPerSlowOne == 0 ? 150_000 : 2000);
        }
    }
}
