package dev.ledgerline.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.bench.synth.PathOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShipmentsTest {
    private static Shipments table(long files, Layout layout) {
        long removed = TableSpec.usualRemoved(files);
        return new Shipments(new TableSpec(files, removed, removed, layout, 40, 7, 1 << 20));
    }

    @Test
    void listingAQuerysMatchesGivesTheSameFilesAsTestingEveryFile() {
        Shipments table = table(200_000, Layout.DATED);
        long limit = table.spec().rows() + 50_000;
        Queries queries = new Queries(table);
        SplittableRandom random = new SplittableRandom(1);
        List<Query> all = new ArrayList<>(
                List.of(Query.ALL, queries.pastHour(), queries.lastHour(limit), queries.merge(1, 25_000)));
        for (int round = 0; round < 25; round++) {
            all.addAll(List.of(
                    queries.needle(random),
                    queries.rangeOrPrefix(random),
                    queries.minutes(random, limit),
                    queries.dayAndColumn(random),
                    queries.longList(random),
                    queries.wholeDay(random)));
        }
        FileEntry entry = new FileEntry(table);
        for (Query query : all) {
            LongStream.Builder listed = LongStream.builder();
            query.forEachMatch(table, limit, listed);
            long[] tested = LongStream.range(0, limit)
                    .filter(position -> query.mayMatch(entry.moveTo(position)))
                    .toArray();
            assertThat(listed.build().sorted().toArray()).as(query.sql()).isEqualTo(tested);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {60_000_000, 200_000_000, 600_000_000})
    void smallPlansHoldUpToTenThousandFiles(long files) {
        Shipments table = table(files, Layout.DATED);
        long rows = table.spec().rows();
        Queries queries = new Queries(table);
        SplittableRandom random = new SplittableRandom(2);
        List<Long> sizes = new ArrayList<>();
        for (int round = 0; round < 50; round++) {
            for (Query query : List.of(
                    queries.needle(random),
                    queries.rangeOrPrefix(random),
                    queries.minutes(random, rows),
                    queries.dayAndColumn(random))) {
                sizes.add(liveMatches(table, query));
            }
        }
        assertThat(sizes).allMatch(size -> size <= 10_000).anyMatch(size -> size > 7_000);
        assertThat(liveMatches(table, queries.merge(0, 2_000_000))).isBetween(1_990_000L, 2_010_000L);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 50_000})
    void someRangesOfTimeHoldEveryAppendedFile(long appended) {
        Shipments table = table(200_000, Layout.DATED);
        long rows = table.spec().rows();
        List<Query> ranges = new Queries(table).holding(rows, rows + appended);
        FileEntry entry = new FileEntry(table);

        assertThat(LongStream.range(rows, rows + appended))
                .allMatch(file -> ranges.stream().anyMatch(range -> range.mayMatch(entry.moveTo(file))));
    }

    @Test
    void theDataIsAsAwkwardAsPromised() {
        Shipments table = table(1_000_000, Layout.DATED);
        long rows = table.spec().rows();
        FileEntry entry = new FileEntry(table);
        Arrivals arrivals = table.arrivals();
        assertThat(LongStream.range(0, rows)
                        .filter(file ->
                                arrivals.arrivalMillis(file) - arrivals.firstEventMillis(file) >= Arrivals.DAY_MILLIS)
                        .count())
                .isEqualTo(rows / 50);
        assertThat(LongStream.range(0, rows)
                        .filter(file ->
                                !entry.moveTo(file).select(Columns.SHIPMENT_ID).hasBounds())
                        .count())
                .isBetween(13L, 14L);
        assertThat(LongStream.range(0, rows).filter(table::isDeadRow).count()).isEqualTo(350_000);
        assertThat(table.columns().stream().map(column -> column.shape().type().toString()))
                .filteredOn(type -> type.equals("string"))
                .hasSize(12);
    }

    @ParameterizedTest
    @EnumSource
    void sortingNumbersSortsTheirPathsAndAPathGivesBackItsNumber(Layout layout) {
        FileNames names = table(5_000, layout).names();
        long[] numbers = LongStream.range(0, 7_000)
                .map(file -> file % 3 == 0 ? FileNumbers.rewritten(file) : file)
                .toArray();

        List<String> paths = Arrays.stream(PathOrder.sorted(numbers, names))
                .mapToObj(names::path)
                .toList();

        assertThat(paths)
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(
                        path -> path.matches(
                                "((.*/)?event_date=\\d{4}-\\d\\d-\\d\\d/part-|part-|\\p{XDigit}{2}/)[0-9a-f-]{14}4[0-9a-f-]{21}(-[0-9a-f]{64})?\\.parquet"));
        assertThat(paths.stream().mapToLong(names::numberOf).sorted().toArray())
                .isEqualTo(Arrays.stream(numbers).sorted().toArray());
    }

    private static long liveMatches(Shipments table, Query query) {
        long[] count = {0};
        query.forEachMatch(table, table.spec().rows(), position -> count[0] += table.isDeadRow(position) ? 0 : 1);
        return count[0];
    }
}
