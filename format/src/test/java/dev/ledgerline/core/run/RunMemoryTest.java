package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.merge.KeyMerge;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What writers and merges hold does not grow with columns times parts, or columns times runs. */
class RunMemoryTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture(TestResources.inline(8 << 20));

    @Test
    void theBoundsOfManyPartsWaitOnTheDiskAndReachTheManifestWhole() {
        List<Row> rows =
                IntStream.range(0, 400).mapToObj(RunMemoryTest::wideRow).toList();
        try (RunWriter writer = fixture.runs.writer(1, STORED, Use.COMMIT)) {
            for (int from = 0; from < rows.size(); from += 20) {
                writer.append(Row.batchOf(rows.subList(from, from + 20)));
            }
            assertThat(fixture.resources.disk().spillBytes()).isPositive();
            assertThat(fixture.resources.cache().lentBytes()).isLessThan(256 << 10);

            Run run = fixture.runs.open(writer.finish());
            assertThat(run.partCount()).isGreaterThan(20);
            run.verify();
            assertSameRows(rows, Row.readAll(run));
        }
        assertThat(fixture.resources.cache().lentBytes()).isZero();
    }

    @Test
    void aMergeOfKeysLeavesFootersAndLongPartitionValuesToTheCache() {
        Run run = fixture.write(List.of(wideRow(0), wideRow(1)), STORED);
        KeyMerge merge = new KeyMerge(List.of(MaskedRun.whole(run)), 0);
        assertThat(merge.advance()).isTrue();
        WeakReference<Object> footer = new WeakReference<>(run.part(0).footer);
        WeakReference<Object> partitions = new WeakReference<>(merge.cursor().partitionDictionary());

        fixture.resources.cache().clear();
        System.gc();

        assertThat(footer.get()).isNull();
        assertThat(partitions.get()).isNull();
        assertThat(merge.advance()).isTrue();
        assertThat(merge.cursor().partitionId()).isEqualTo(1);
    }

    /** Later rows bring further columns, and some lack earlier ones. */
    private static Row wideRow(int number) {
        Map<StreamId, Object> values = new HashMap<>();
        IntStream.range(number / 100 == 2 ? 10 : 0, 50 + number / 50)
                .forEach(column ->
                        values.put(new StreamId(StreamId.Role.MIN, column, Kind.BYTES), number + "v".repeat(200)));
        return new Row("f" + (1000 + number), 1, 0, 0, number + "p".repeat(32_000), values);
    }
}
