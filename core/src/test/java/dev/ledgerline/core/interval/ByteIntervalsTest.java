package dev.ledgerline.core.interval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.run.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteIntervalsTest {
    private static final int ROUNDS = 3_000;

    private final Random random = new Random(1);

    @Test
    void aPageGivesBackTheKeysThatWereWritten() {
        ByteIntervals reused = new ByteIntervals();
        for (int round = 0; round < ROUNDS; round++) {
            ByteIntervals written = randomIntervals();
            ByteBuffer page = ByteBuffer.allocate(written.mostEncodedBytes());
            written.writeTo(page);
            int length = page.position();
            ByteIntervals read = round % 2 == 0 ? reused : new ByteIntervals();

            read.readFrom(page.clear(), written.size());

            assertThat(page.position()).isEqualTo(length);
            assertThat(ends(read, 0)).isEqualTo(ends(written, 0));
            assertThat(ends(read, 1)).isEqualTo(ends(written, 1));
        }
    }

    @Test
    void aHullRunsFromTheLeastLowToTheGreatestHigh() {
        for (int round = 0; round < ROUNDS; round++) {
            ByteIntervals intervals = randomIntervals();
            ByteIntervals hull = new ByteIntervals();

            hull.addHull(intervals);

            assertThat(ends(hull, 0)).containsExactly(Collections.min(ends(intervals, 0)));
            assertThat(ends(hull, 1)).containsExactly(Collections.max(ends(intervals, 1)));
        }
    }

    /** Keys of zeros, ones and 255s, so that many are equal, or a prefix of another, or differ only in padding. */
    private ByteIntervals randomIntervals() {
        int count = 1 + random.nextInt(1 << random.nextInt(8));
        byte[] stem = extended(new byte[0], 45);
        int mostOwnBytes = 1 + random.nextInt(20);
        int oneOddIn = 2 << random.nextInt(12);
        List<BytesVector> sides = List.of(new BytesVector(), new BytesVector());
        for (BytesVector side : sides) {
            for (int row = 0; row < count; row++) {
                if (random.nextInt(oneOddIn) > 0) {
                    side.set(row, extended(random.nextInt(oneOddIn) > 0 ? stem : new byte[0], mostOwnBytes));
                }
            }
        }
        ByteIntervals intervals = new ByteIntervals();
        intervals.addRows(sides.get(0), sides.get(1), count, Coverage.PREFIX);
        return intervals;
    }

    private byte[] extended(byte[] start, int mostBytes) {
        byte[] key = Arrays.copyOf(start, start.length + random.nextInt(mostBytes + 1));
        for (int i = start.length; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(3) - 1);
        }
        return key;
    }

    /** In hexadecimal, which orders as the keys do. */
    private static List<String> ends(ByteIntervals keys, int side) {
        return IntStream.range(0, keys.size())
                .map(i -> 2 * i + side)
                .mapToObj(end -> HexFormat.of().formatHex(keys.data, keys.starts[end], keys.starts[end + 1]))
                .toList();
    }
}
