package dev.ledgerline.core.run.merge;

import static dev.ledgerline.core.run.RunFixture.INLINE;
import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.Band;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.RandomRows;
import dev.ledgerline.core.run.Row;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunFixture;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

class RunMergerTest {
    /** Leaves room for two or three stored inputs at a time, and for parts of one block. */
    private static final int TINY_HEAP_BYTES = 2 << 20;

    private static final StreamId NAME = StreamId.min(0, Kind.BYTES);

    /** Some runs, and their live rows in the same order. */
    private record Inputs(List<MaskedRun> runs, List<List<Row>> liveRows) {
        List<Row> newestOfEachPath() {
            TreeMap<String, Row> newest = new TreeMap<>();
            liveRows.forEach(rows -> rows.forEach(row -> newest.put(row.path(), row)));
            return List.copyOf(newest.values());
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aMergeKeepsTheNewestLiveRowOfEachPathWhateverItsBudget(int seed) {
        Random random = new Random(seed * 7919L);
        int heapBytes = new int[] {TINY_HEAP_BYTES, 8 << 20, 512 << 20}[seed % 3];
        try (RunFixture fixture = new RunFixture(TestResources.create(heapBytes))) {
            int paths = seed < 6 ? 150_000 : 1 + random.nextInt(1 << (6 + random.nextInt(10)));
            Inputs inputs = randomInputs(fixture, paths, random);
            Priority priority = random.nextInt(4) == 0 ? Priority.BACKGROUND : Priority.BULK;

            RunRef merged = merge(fixture, inputs.runs(), Duplicates.NEWEST_WINS, priority);

            assertSameRows(inputs.newestOfEachPath(), merged == null ? List.of() : verifiedRows(fixture, merged));
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aKeyMergeGivesEqualPathsInTheOrderOfItsInputs(int seed) {
        record Step(String path, int source) {}
        Random random = new Random(seed * 7919L);
        try (RunFixture fixture = new RunFixture()) {
            Inputs inputs = randomInputs(fixture, 1 + random.nextInt(1000), random);
            List<Step> expected = new ArrayList<>();
            for (int source = 0; source < inputs.runs().size(); source++) {
                for (Row row : inputs.liveRows().get(source)) {
                    expected.add(new Step(row.path(), source));
                }
            }
            expected.sort(Comparator.comparing(Step::path).thenComparing(Step::source));

            KeyMerge merge = new KeyMerge(inputs.runs(), random.nextInt(4 << 20));
            String previous = null;
            for (Step step : expected) {
                assertTrue(merge.advance());
                assertEquals(step, new Step(Row.pathOf(merge.cursor()), merge.source()));
                assertEquals(step.path().equals(previous), merge.sameAsPrevious());
                previous = step.path();
            }
            assertFalse(merge.advance());
            assertFalse(merge.advance());
        }
    }

    @Test
    void aMergeOfNothingLiveWritesNothing() {
        try (RunFixture fixture = new RunFixture()) {
            Run run = fixture.write(numbered(0, 10, 1, 4), INLINE);
            MaskedRun dead = new MaskedRun(run, RowMask.of(RoaringBitmap.bitmapOfRange(0, 10)));

            assertNull(merge(fixture, List.of(dead), Duplicates.REFUSE, Priority.BULK));
            assertNull(merge(fixture, List.of(), Duplicates.REFUSE, Priority.BULK));
            assertEquals(List.of(), fixture.store.names());
        }
    }

    @Test
    void aRefusedDuplicateIsNamedAndLeavesNothingBehind() {
        try (RunFixture fixture = new RunFixture(TestResources.create(TINY_HEAP_BYTES))) {
            List<MaskedRun> inputs = interleaved(fixture, 9, 3000);
            inputs.add(MaskedRun.whole(fixture.write(numbered(26_991, 1, 1, 4), INLINE)));
            List<String> before = fixture.store.names();

            LedgerlineException refusal = assertThrows(
                    LedgerlineException.class, () -> merge(fixture, inputs, Duplicates.REFUSE, Priority.BULK));

            assertEquals(ErrorCode.BAD_REQUEST, refusal.code());
            assertTrue(refusal.detail().contains("'f00026991'"), refusal.detail());
            assertEquals(before, fixture.store.names());
        }
    }

    @Test
    void aMergeWithTooManyInputsForItsBudgetNeedsTheSpillDisk() {
        try (RunFixture fixture = new RunFixture(TestResources.create(TINY_HEAP_BYTES, 4096))) {
            List<MaskedRun> inputs = interleaved(fixture, 9, 3000);

            LedgerlineException refusal = assertThrows(
                    LedgerlineException.class, () -> merge(fixture, inputs, Duplicates.REFUSE, Priority.BULK));

            assertEquals(ErrorCode.SPILL_CAP_EXCEEDED, refusal.code());
        }
    }

    @Test
    void damageToAnInputFailsAParallelMergeAndLeavesNothingBehind() {
        try (RunFixture fixture = new RunFixture(TestResources.create(512 << 20))) {
            List<MaskedRun> inputs = interleaved(fixture, 2, 140_000);
            String victim = inputs.get(1).run().ref().id().objectName("1");
            Part part = inputs.get(1).run().part(1);
            fixture.store.flipBit(victim, (int)
                    part.strip(Band.numberOf(NAME), part.firstRow()).offset());
            List<String> before = fixture.store.names();

            CorruptException failure = assertThrows(
                    CorruptException.class, () -> merge(fixture, inputs, Duplicates.REFUSE, Priority.BULK));

            assertEquals(victim, failure.objectName());
            assertEquals(before, fixture.store.names());
        }
    }

    @Test
    void untouchedBlocksKeepTheirShapeAndTheOthersAreRewritten() {
        try (RunFixture fixture = new RunFixture()) {
            List<Row> rows = new ArrayList<>(numbered(0, 9000, 1, 4));
            Run run = fixture.write(rows, STORED, 3000);
            rows.remove(4000);

            MaskedRun input = new MaskedRun(run, RowMask.of(RoaringBitmap.bitmapOf(4000)));
            RunRef merged = merge(fixture, List.of(input), Duplicates.REFUSE, Priority.BULK);

            assertSameRows(rows, verifiedRows(fixture, merged));
            Part part = fixture.runs.open(merged).part(0);
            assertEquals(
                    List.of(3000, 2999, 3000),
                    IntStream.range(0, part.blockCount())
                            .mapToObj(part::blockRows)
                            .toList());
        }
    }

    @Test
    void blocksThatLostRowsAreFilledAgain() {
        try (RunFixture fixture = new RunFixture()) {
            List<Row> rows = numbered(0, 4 * 4096, 1, 4);
            RoaringBitmap dead = new RoaringBitmap();
            IntStream.range(0, rows.size())
                    .filter(row -> row < 2 * 4096 ? row % 4 == 0 : row % 4 != 0)
                    .forEach(dead::add);

            MaskedRun input = new MaskedRun(fixture.write(rows, STORED), RowMask.of(dead));
            RunRef merged = merge(fixture, List.of(input), Duplicates.REFUSE, Priority.BULK);

            List<Row> live = IntStream.range(0, rows.size())
                    .filter(row -> !dead.contains(row))
                    .mapToObj(rows::get)
                    .toList();
            assertSameRows(live, verifiedRows(fixture, merged));
            Part part = fixture.runs.open(merged).part(0);
            assertEquals(
                    List.of(4096, 4096),
                    IntStream.range(0, part.blockCount())
                            .mapToObj(part::blockRows)
                            .toList());
        }
    }

    @Test
    void aStreamWithMoreTextThanAWorkerHoldsIsMergedInPieces() {
        try (RunFixture fixture = new RunFixture()) {
            List<MaskedRun> inputs = List.of(
                    MaskedRun.whole(fixture.write(numbered(0, 15_000, 2, 256), STORED)),
                    MaskedRun.whole(fixture.write(numbered(1, 15_000, 2, 256), STORED)));

            RunRef merged = merge(fixture, inputs, Duplicates.REFUSE, Priority.BULK);

            assertSameRows(numbered(0, 30_000, 1, 256), verifiedRows(fixture, merged));
        }
    }

    private static RunRef merge(RunFixture fixture, List<MaskedRun> inputs, Duplicates policy, Priority priority) {
        return RunMerger.merge(inputs, fixture.runs, 9, INLINE, policy, Use.MAINTENANCE, priority);
    }

    private static List<Row> verifiedRows(RunFixture fixture, RunRef ref) {
        Run run = fixture.runs.open(ref);
        run.verify();
        return Row.readAll(run);
    }

    /** Runs of different streams over one pool of paths: stretches of it, whole or thinned, so that they overlap. */
    private static Inputs randomInputs(RunFixture fixture, int pathCount, Random random) {
        List<String> pool = List.copyOf(new RandomRows(random, 0).paths(pathCount));
        Inputs inputs = new Inputs(new ArrayList<>(), new ArrayList<>());
        for (int left = 1 + random.nextInt(pathCount > 10_000 ? 7 : 40); left > 0; left--) {
            int from = random.nextBoolean() ? 0 : random.nextInt(pathCount);
            int oneIn = 1 << random.nextInt(4);
            List<String> paths = IntStream.rangeClosed(from, random.nextInt(from, pathCount))
                    .filter(index -> index == from || random.nextInt(oneIn) == 0)
                    .mapToObj(pool::get)
                    .toList();
            List<Row> rows = new RandomRows(random, random.nextInt(5)).rowsAt(paths);
            Run run = fixture.write(rows, random.nextInt(3) == 0 ? INLINE : STORED, 500 + random.nextInt(20_000));
            int deadPerMillion = new int[] {0, 0, 100, 300_000, 999_000}[random.nextInt(5)];
            RoaringBitmap dead = new RoaringBitmap();
            List<Row> live = new ArrayList<>();
            for (int row = 0; row < rows.size(); row++) {
                if (random.nextInt(1_000_000) < deadPerMillion) {
                    dead.add(row);
                } else {
                    live.add(rows.get(row));
                }
            }
            inputs.runs().add(new MaskedRun(run, RowMask.of(dead)));
            inputs.liveRows().add(live);
        }
        return inputs;
    }

    private static List<MaskedRun> interleaved(RunFixture fixture, int runs, int rowsEach) {
        List<MaskedRun> inputs = new ArrayList<>();
        for (int run = 0; run < runs; run++) {
            inputs.add(MaskedRun.whole(fixture.write(numbered(run, rowsEach, runs, 4), STORED)));
        }
        return inputs;
    }

    private static List<Row> numbered(int first, int count, int step, int valueBytes) {
        return IntStream.range(0, count)
                .map(index -> first + index * step)
                .mapToObj(number -> {
                    String digits = Integer.toString(100_000_000 + number).substring(1);
                    Object name = digits.repeat(32).substring(256 - valueBytes);
                    return new Row("f" + digits, number, 0, 1, "", Map.of(NAME, name));
                })
                .toList();
    }
}
