package dev.ledgerline.core.interval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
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
    void packedKeysPassExactlyTheStepsThatPlainOnesDo() {
        PackedIntervals packed = PackedIntervals.create(true);
        for (int round = 0; round < ROUNDS; round++) {
            ByteIntervals plain = randomIntervals();
            ByteSink page = new ByteSink(0);
            plain.pack(page);
            page.reserve(ByteSource.SLACK_BYTES);
            ByteSource in = new ByteSource().wrap(page.bytes, 0, page.size);

            packed.open(in, plain.size());

            assertThat(in.remaining()).isZero();
            for (int search = 0; search < 10; search++) {
                int steps = 1 + random.nextInt(3);
                ByteSieve sieve = new ByteSieve(keysNear(plain, steps), keysNear(plain, steps), 0, steps);
                int[] passed = new int[plain.size()];
                int[] expected = Arrays.copyOf(passed, sieve.select(plain, passed));
                assertThat(Arrays.copyOf(passed, packed.select(sieve, passed))).isEqualTo(expected);
                if (expected.length > 0) {
                    int count = packed.within(expected[0], sieve).select(plain, passed);
                    assertThat(Arrays.copyOf(passed, count)).contains(expected[0]);
                }
            }
        }
    }

    /** Ascending keys that equal an end, or are a little shorter or longer. */
    private byte[][] keysNear(ByteIntervals intervals, int count) {
        byte[][] keys = new byte[count][];
        for (int i = 0; i < count; i++) {
            int end = random.nextInt(2 * intervals.size());
            int length = Math.max(1, intervals.length(end) - random.nextInt(2));
            keys[i] = extended(
                    Arrays.copyOfRange(intervals.data, intervals.starts[end], intervals.starts[end] + length), 1);
            keys[i][0] = ByteIntervals.KEY;
        }
        Arrays.sort(keys, Arrays::compareUnsigned);
        return keys;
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
