package dev.ledgerline.core.log.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.run.RowMask;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class DeadRowsTest {
    @Test
    void recentDeathsAreStruckOutOfFewRowsAndOfMany() {
        Random random = new Random(1);
        RoaringBitmap dead = new RoaringBitmap();
        random.ints(300_000, 1 << 17, 1 << 21)
                .filter(row -> (row >>> 16) % 5 != 0)
                .forEach(dead::add);
        for (int count : new int[] {1, 2, 3, 5, 5_000}) {
            int[] rows = random.ints(count, 0, 3 << 20).toArray();
            int[] expected = IntStream.of(rows)
                    .map(row -> dead.contains(row) ? RowMask.STRUCK_OUT : row)
                    .toArray();

            DeadRows.NONE.plus(dead).mask(null).strikeOut(rows, count);

            assertThat(rows).isEqualTo(expected);
        }
    }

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
            DeadRows newest = versions.get(i + 1);
            for (RoaringBitmap owned : List.of(
                    rows,
                    newest.all(null),
                    newest.since(DeadRows.NONE, null),
                    newest.mask(null).within(0, 1 << 20))) {
                owned.flip(0L, 1L << 20);
            }
        }

        // Printed in full, the bitmaps make a message so long that Surefire drops the failure and passes the build.
        assertThat(IntStream.range(0, versions.size()))
                .allMatch(version -> versions.get(version).recent().equals(expected.get(version)));
    }
}
