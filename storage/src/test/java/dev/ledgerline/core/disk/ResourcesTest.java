package dev.ledgerline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.memory.Allowance;
import org.junit.jupiter.api.Test;

class ResourcesTest {
    @Test
    void aSmallHeapOnALargeMachineGetsFewThreads() {
        assertThat(Resources.threadsFor(96L << 20, 128)).isEqualTo(8);
        assertThat(Resources.threadsFor(16L << 20, 128)).isEqualTo(4);
    }

    @Test
    void aHeapThatCanAffordItGetsAThreadForEachProcessor() {
        assertThat(Resources.threadsFor(16L << 20, 2)).isEqualTo(2);
        assertThat(Resources.threadsFor(512L << 20, 32)).isEqualTo(32);
    }

    @Test
    void theCacheDoesWithoutWhatReadersOfTheLogHold() {
        try (Resources resources = Resources.temporary(400L << 20, 1 << 20)) {
            try (Allowance.Share unusedReplay = resources.replays().take(3 << 20);
                    Allowance.Share unusedSlots = resources.slotsAhead().take(2 << 20)) {
                assertThat(resources.cache().lentBytes()).isEqualTo(5 << 20);
            }
            assertThat(resources.cache().lentBytes()).isZero();
        }
    }

    @Test
    void aSmallHeapAllowsFewerCallsToTheStore() {
        try (Resources small = Resources.temporary(80L << 20, 1 << 20);
                Resources large = Resources.temporary(400L << 20, 1 << 20)) {
            assertThat(small.io().mostCalls()).isEqualTo(48);
            assertThat(large.io().mostCalls()).isEqualTo(128);
        }
    }
}
