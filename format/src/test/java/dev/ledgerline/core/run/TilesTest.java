package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class TilesTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture();

    private final Random random = new Random(1);

    @Test
    void aFileCostsOneSmallReadForEachFourColumnsThatAreAskedFor() {
        RunRef ref = fixture.write(rows(5000, 40, Kind.LONG, row -> random.nextLong()), STORED)
                .ref();
        List<Integer> reads = new ArrayList<>();
        Store counting = new ForwardingStore(fixture.store) {
            @Override
            public void read(String name, long offset, byte[] into, int at, int length) {
                reads.add(length);
                super.read(name, offset, into, at, length);
            }
        };
        Run run = new Runs(counting, fixture.resources).open(ref);
        EntryBatch file = new EntryBatch();
        file.addRows(run, RoaringBitmap.bitmapOf(4321));

        reads.clear();
        new StatisticsReader(run.streams()).read(file);
        assertThat(reads).hasSize(10).allMatch(length -> length < 2200);

        reads.clear();
        new StatisticsReader(List.of(StreamId.min(17, Kind.LONG))).read(file);
        assertThat(reads).hasSize(1);
    }

    @Test
    void anOutlierWidensOnlyTheTilesAroundIt() {
        Run usual = fixture.write(rows(4096, 4, Kind.LONG, row -> (long) random.nextInt(16)), STORED);
        List<Row> rows = rows(4096, 4, Kind.LONG, row -> row == 1000 ? Long.MIN_VALUE : random.nextInt(16));

        Run run = fixture.write(rows, STORED);

        assertSameRows(rows, Row.readAll(run));
        assertThat(run.ref().bytes()).isLessThan(usual.ref().bytes() + (8 << 10));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 16, 17, 33, 64, 65})
    void textOfAnyAlphabetIsKeptInAsFewBitsAsItNeeds(int letters) {
        List<Row> rows = rows(1000, 1, Kind.BYTES, row -> text(10 + random.nextInt(21), letters));
        long without = fixture.write(rows(1000, 0, Kind.BYTES, row -> ""), STORED)
                .ref()
                .bytes();

        Run run = fixture.write(rows, STORED);

        assertSameRows(rows, Row.readAll(run));
        assertSameRows(List.of(rows.get(77), rows.get(999)), Row.read(run, new int[] {77, 999}));
        int bits = letters > 64 ? 8 : Integer.SIZE - Integer.numberOfLeadingZeros(letters - 1);
        assertThat(run.ref().bytes() - without).isLessThan(1000 * (23L * bits / 8 + 3));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0123456789",
                "0123456789ABCDEF",
                "0123456789abcdef",
                "0123456789aBcDeF",
                "0123456789ABCDEG",
                "09:@af`g"
            })
    void digitsOfEitherCaseAndTheirNeighboursAreKept(String alphabet) {
        List<Row> rows = rows(
                300,
                2,
                Kind.BYTES,
                row -> new String(
                        random.ints(13, 0, alphabet.length())
                                .map(alphabet::charAt)
                                .toArray(),
                        0,
                        13));

        assertSameRows(rows, Row.readAll(fixture.write(rows, STORED)));
    }

    @Test
    void runsWithAndWithoutTilesMergeAlsoIfTheirTextIsLongAndUneven() {
        List<Row> rows = rows(9000, 5, Kind.BYTES, row -> row / 700 % 3 == 1 ? null : text(random.nextInt(600), 90));
        List<MaskedRun> inputs = List.of(
                MaskedRun.whole(fixture.write(everyOther(rows, 0), STORED)),
                MaskedRun.whole(UntiledRuns.write(fixture, everyOther(rows, 1), RunFormat.BLOCK_ROWS)));

        Run merged = fixture.runs.open(
                RunMerger.merge(inputs, fixture.runs, 9, STORED, Duplicates.REFUSE, Use.MAINTENANCE, Priority.BULK));

        merged.verify();
        assertSameRows(rows, Row.readAll(merged));
    }

    private static List<Row> everyOther(List<Row> rows, int first) {
        return IntStream.range(0, rows.size() / 2)
                .mapToObj(i -> rows.get(2 * i + first))
                .toList();
    }

    private String text(int length, int letters) {
        return new String(random.ints(length, '!', '!' + letters).toArray(), 0, length);
    }

    private static List<Row> rows(int count, int columns, Kind kind, IntFunction<Object> minimum) {
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < count; row++) {
            Map<StreamId, Object> values = new HashMap<>();
            for (int column = 0; column < columns; column++) {
                Object value = minimum.apply(row);
                values.computeIfAbsent(StreamId.min(column, kind), stream -> value);
            }
            rows.add(new Row("f" + (100_000 + row), 1, 0, 0, "", values));
        }
        return rows;
    }
}
