package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.INLINE;
import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Each seed writes one run of a random shape, and asks of it everything that a reader can. */
class RunRoundTripTest {
    private static final int[] EDGE_SIZES = {1, 2, 31, 32, 33, 64, 4095, 4096, 4097, 4129, 65_536, 65_537, 140_000};

    @AutoClose
    private final RunFixture fixture = new RunFixture();

    static IntStream seeds() {
        return IntStream.range(0, 150);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aRunAnswersAsTheRowsThatWereWrittenWould(int seed) {
        Random random = new Random(seed * 7919L);
        int count = seed < EDGE_SIZES.length ? EDGE_SIZES[seed] : 1 + random.nextInt(1 << random.nextInt(15));
        RandomRows source = new RandomRows(random, random.nextInt(count > 20_000 ? 5 : 12));
        List<Row> rows = source.rows(count);
        int batchRows = random.nextBoolean() ? count : 1 + count / 200 + random.nextInt(1 << random.nextInt(14));

        Run run = fixture.write(rows, random.nextBoolean() ? INLINE : STORED, batchRows);

        run.verify();
        run.verifyChecksums(() -> {});
        assertEquals(fixture.store.names().size(), run.ref().objectNames().size());
        assertTrue(run.ref().isInline() || run.ref().bytes() == fixture.store.totalBytes());
        assertSameRows(rows, Row.readAll(run));
        assertChosenRows(rows, run, random);
        assertBounds(rows, run);
        for (int keys : new int[] {1, 10, 400, 8000}) {
            assertSearch(rows, run, keysAround(rows, source, keys, random));
        }
    }

    private static void assertChosenRows(List<Row> rows, Run run, Random random) {
        int oneIn = 1 << random.nextInt(10);
        int[] chosen = IntStream.range(0, rows.size())
                .filter(row -> random.nextInt(oneIn) == 0)
                .toArray();
        assertSameRows(IntStream.of(chosen).mapToObj(rows::get).toList(), Row.read(run, chosen));

        EntryCursor cursor = run.entries(RoaringBitmap.bitmapOf(chosen));
        for (int row : chosen) {
            assertTrue(cursor.advance());
            assertEquals(row, cursor.row());
            assertEquals(rows.get(row).path(), Row.pathOf(cursor));
        }
        assertFalse(cursor.advance());
        for (int row : random.ints(50, 0, rows.size()).toArray()) {
            cursor.seek(row);
            assertEquals(rows.get(row).time(), cursor.modificationTime());
        }
    }

    private static void assertBounds(List<Row> rows, Run run) {
        for (StreamId stream : run.streams().stream()
                .filter(each -> !each.equals(StreamId.SUSPECTS))
                .toList()) {
            for (int index = 0; index < run.partCount(); index++) {
                Part part = run.part(index);
                assertZone(rows, run.partFirstRow(index), run.partRows(index), stream, run.bounds(stream), index);
                for (int block = 0; block < part.blockCount(); block++) {
                    assertZone(
                            rows, part.blockFirstRow(block), part.blockRows(block), stream, part.bounds(stream), block);
                }
            }
        }
        assertZone(rows, 0, run.partRows(0), StreamId.NUM_RECORDS, run.bounds(StreamId.NUM_RECORDS), 0);
    }

    private static void assertZone(List<Row> rows, int first, int count, StreamId stream, Bounds bounds, int zone) {
        List<Object> values = rows.subList(first, first + count).stream()
                .map(row -> row.values().get(stream))
                .filter(Objects::nonNull)
                .toList();
        Comparator<Object> order =
                switch (stream.kind()) {
                    case LONG -> Comparator.comparing(value -> (Long) value);
                    case DOUBLE -> Comparator.comparing(value -> Double.longBitsToDouble((Long) value));
                    case INT128 -> Comparator.comparing(value -> (BigInteger) value);
                    case BYTES -> Comparator.comparing(value -> (String) value);
                };
        assertEquals(values.stream().min(order).orElse(null), Row.valueOf(bounds.lowest(), zone));
        assertEquals(values.stream().max(order).orElse(null), Row.valueOf(bounds.highest(), zone));
        assertEquals(values.size() == count, bounds.isComplete(zone));
    }

    /** Paths of the run, their near neighbours and strangers. */
    private static List<String> keysAround(List<Row> rows, RandomRows source, int count, Random random) {
        TreeSet<String> keys = new TreeSet<>();
        for (int i = 0; i < count; i++) {
            String path = rows.get(random.nextInt(rows.size())).path();
            keys.add(
                    switch (random.nextInt(6)) {
                        case 0 -> path + "\0";
                        case 1 -> path.substring(0, random.nextInt(path.length()));
                        case 2 -> source.path();
                        case 3 -> "\u00ff" + path;
                        default -> path;
                    });
        }
        return List.copyOf(keys);
    }

    private static void assertSearch(List<Row> rows, Run run, List<String> keys) {
        List<String> paths = rows.stream().map(Row::path).toList();
        List<List<Integer>> expected = new ArrayList<>();
        for (int key = 0; key < keys.size(); key++) {
            int row = Collections.binarySearch(paths, keys.get(key));
            if (row >= 0) {
                expected.add(List.of(key, row));
            }
            assertEquals(row >= 0 ? row : -row - 1, run.lowerBound(Row.bytes(keys.get(key))));
        }
        List<List<Integer>> found = new ArrayList<>();
        run.find(Row.keysOf(keys), (key, row) -> found.add(List.of(key, row)));
        assertEquals(expected, found);
    }
}
