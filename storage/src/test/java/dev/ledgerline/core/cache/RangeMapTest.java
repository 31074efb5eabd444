package dev.ledgerline.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RangeMapTest {
    /** A position's upper half is its age, and its lower half the offset that it holds. */
    @Test
    void overlappingRangesLeadToTheRightBytesAndTheNewestIsWhole() {
        Random random = new Random(1);
        RangeMap map = new RangeMap();
        for (long step = 0; step < 20_000; step++) {
            long oldest = step - 30;
            int offset = random.nextInt(1_000);
            int end = offset + 1 + random.nextInt(40);
            map.add(offset, end, step << 32 | offset, position -> position >> 32 >= oldest);

            for (int at = offset; at < end; at += map.from(at).length()) {
                assertThat((int) map.from(at).position()).isEqualTo(at);
                assertThat(map.from(at).position() >> 32).isGreaterThanOrEqualTo(oldest);
            }
        }
        assertThat(map.capacity()).isLessThan(60);
    }
}
