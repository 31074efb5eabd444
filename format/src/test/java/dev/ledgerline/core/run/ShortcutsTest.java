package dev.ledgerline.core.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.core.run.codec.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** The readers' fast paths, on rows that lie on both sides of what those take. */
class ShortcutsTest {
    private static final StreamId LOW = StreamId.min(0, Kind.LONG);
    private static final StreamId HIGH = StreamId.max(0, Kind.LONG);

    @AutoClose
    private final RunFixture fixture = new RunFixture();

    static IntStream seeds() {
        return IntStream.range(0, 200);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void pathsOfOneLengthAreWholeWhateverRowsAreSkipped(int seed) {
        Random random = new Random(seed * 7919L);
        List<Row> rows = rowsOfOneLength(random, 1 + random.nextInt(5000));
        Run run = fixture.write(rows, random.nextBoolean() ? RunFixture.INLINE : RunFixture.STORED);
        int oneIn = 1 << random.nextInt(9);
        int[] chosen = IntStream.range(0, rows.size())
                .filter(row -> random.nextInt(oneIn) == 0)
                .toArray();

        EntryCursor cursor = run.entries(RoaringBitmap.bitmapOf(chosen));
        for (int i = 0; i < chosen.length; i++) {
            if (random.nextInt(100) == 0) {
                i += random.nextInt(Math.min(600, chosen.length - i));
                cursor.seek(chosen[i]);
            } else {
                assertTrue(cursor.advance());
            }
            String partition = cursor.partitionDictionary().text(cursor.partitionId());
            assertEquals(
                    rows.get(chosen[i]),
                    new Row(
                            Row.pathOf(cursor),
                            cursor.size(),
                            cursor.modificationTime(),
                            cursor.flags(),
                            partition,
                            Map.of()));
        }
        assertFalse(cursor.advance());
    }

    /** Each path is an earlier one with some stretch replaced, so what neighbours share keeps moving. */
    static List<Row> rowsOfOneLength(Random random, int count) {
        char[] path =
                "m".repeat(16 + random.nextInt(random.nextBoolean() ? 60 : 200)).toCharArray();
        int letters = 2 + random.nextInt(random.nextBoolean() ? 3 : 200);
        TreeSet<String> paths = new TreeSet<>();
        while (paths.size() < count) {
            int start = random.nextInt(path.length);
            for (int at = start, end = start + 1 + random.nextInt(path.length - start); at < end; at++) {
                path[at] = (char) ('0' + random.nextInt(letters));
            }
            paths.add(new String(path));
        }
        int shift = random.nextInt(40);
        int partitions = random.nextBoolean() ? 2 : 12;
        return paths.stream()
                .map(text -> new Row(
                        text,
                        random.nextLong() >>> (shift + random.nextInt(24)),
                        random.nextLong() >> (shift + random.nextInt(24)),
                        random.nextInt(16),
                        "p" + random.nextInt(partitions),
                        Map.of()))
                .toList();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aBlockIsRuledOutOnlyIfNoRowOverlapsAndAlwaysIfItsNumbersAreNarrow(int seed) {
        Random random = new Random(seed * 7919L);
        int bits = random.nextInt(65);
        long step = new long[] {1, 1, 2, 1000, 1L << 40}[random.nextInt(5)];
        long base = new long[] {0, Long.MIN_VALUE, Long.MAX_VALUE - 5000, random.nextLong()}[random.nextInt(4)];
        boolean lacksOne = random.nextInt(8) == 0;
        List<Row> rows = new ArrayList<>();
        for (int row = 0, count = 1 + random.nextInt(1 << random.nextInt(11)); row < count; row++) {
            long low = base + step * (bits == 0 ? 0 : random.nextLong() >>> (64 - bits));
            long high = low + step * random.nextInt(4);
            rows.add(new Row(
                    "f" + (10_000 + row),
                    0,
                    0,
                    0,
                    "",
                    lacksOne && row == count / 2 ? Map.of(LOW, low) : Map.of(LOW, low, HIGH, high)));
        }
        Part part = fixture.write(rows, RunFixture.INLINE).part(0);
        boolean isNarrow = base == 0 && bits <= 50 && step <= 1000;

        BlockReader reader = new BlockReader();
        for (int trial = 0; trial < 200; trial++) {
            long near = (Long) rows.get(random.nextInt(rows.size())).values().get(LOW);
            long floor = trial == 0 ? Long.MIN_VALUE : near + step * random.nextInt(-2, 6) + random.nextInt(-1, 2);
            long ceiling = trial == 1 ? Long.MAX_VALUE : floor + random.nextInt(3);
            boolean overlaps = lacksOne
                    || rows.stream()
                            .anyMatch(row -> (Long) row.values().get(LOW) <= ceiling
                                    && (Long) row.values().get(HIGH) >= floor);
            if (overlaps || isNarrow) {
                assertEquals(overlaps, reader.mayOverlap(part, LOW, HIGH, 0, floor, ceiling), floor + " to " + ceiling);
            }
        }
    }
}
