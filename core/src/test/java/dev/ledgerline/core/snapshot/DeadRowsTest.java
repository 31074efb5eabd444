package dev.ledgerline.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class DeadRowsTest {
    @Test
    void laterDeathsChangeNoEarlierVersion() {
        Random random = new Random(1);
        List<DeadRows> versions = new ArrayList<>(List.of(DeadRows.NONE));
        List<RoaringBitmap> expected = new ArrayList<>(List.of(new RoaringBitmap()));
        for (int i = 0; i < 200; i++) {
            RoaringBitmap rows = new RoaringBitmap();
            random.ints(i % 10 == 9 ? 20_000 : 3, 0, 1 << 20).forEach(rows::add);
            long first = random.nextInt(1 << 20);
            rows.add(first, first + (i % 7 == 0 ? 5_000 : 0));
            rows.andNot(expected.get(i));

            versions.add(versions.get(i).plus(rows));
            expected.add(RoaringBitmap.or(expected.get(i), rows));
            rows.flip(0L, 1L << 20);
        }

        assertThat(versions).map(DeadRows::recent).isEqualTo(expected);
    }
}
