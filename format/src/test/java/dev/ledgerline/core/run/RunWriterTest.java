package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.INLINE;
import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RunWriterTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture();

    @Test
    void rowsAreWrittenInTheOrderGiven() {
        List<Row> sorted = new RandomRows(new Random(3), 8).rows(9000);
        List<Row> shuffled = new ArrayList<>(sorted);
        Collections.shuffle(shuffled, new Random(4));
        int[] order = IntStream.range(0, shuffled.size())
                .boxed()
                .sorted(Comparator.comparing(row -> shuffled.get(row).path()))
                .mapToInt(row -> row)
                .toArray();

        try (RunWriter writer = fixture.runs.writer(1, STORED, Use.COMMIT)) {
            writer.append(Row.batchOf(shuffled), order, 100, 8000);
            assertSameRows(sorted.subList(100, 8000), Row.readAll(fixture.runs.open(writer.finish())));
        }
    }

    @Test
    void pathsOutOfOrderAreRefusedAcrossPartsAndNothingIsLeft() {
        for (String last : List.of("f1065535", "f1000000", "f")) {
            try (RunWriter writer = fixture.runs.writer(1, STORED, Use.COMMIT)) {
                writer.append(Row.batchOf(numbered(Part.MAX_ROWS)));
                RowBatch late = Row.batchOf(List.of(entry(last, "")));

                assertThrows(IllegalArgumentException.class, () -> writer.append(late));
                assertEquals(1, fixture.store.names().size());
            }
            assertEquals(List.of(), fixture.store.names());
        }
    }

    @Test
    void noRowsMakeNoRun() {
        try (RunWriter writer = fixture.runs.writer(1, STORED, Use.COMMIT)) {
            writer.append(new RowBatch());
            assertNull(writer.finish());
        }
        assertEquals(List.of(), fixture.store.names());
    }

    @Test
    void aSmallRunStaysInlineUpToItsLimitAndIsOpenedOnce() {
        RunRef inline = fixture.write(numbered(10), INLINE).ref();

        assertEquals(List.of(), fixture.store.names());
        assertTrue(inline.bytes() < 256, inline.toString());
        assertSame(fixture.runs.open(inline), fixture.runs.open(inline));
        assertTrue(fixture.write(numbered(10), (int) inline.bytes()).ref().isInline());
        assertFalse(fixture.write(numbered(10), (int) inline.bytes() - 1).ref().isInline());
    }

    @Test
    void everyObjectNamesItsRunAndGoesWithIt() {
        RunRef ref = fixture.write(numbered(70_000), INLINE, 1).ref();

        assertEquals(2, ref.parts());
        assertEquals(ref.objectNames().stream().sorted().toList(), fixture.store.names());
        ref.objectNames().forEach(name -> assertEquals(ref.id(), RunId.ofObject(name)));
        assertNull(RunId.ofObject("log/000000000007"));
        fixture.runs.delete(ref);
        assertEquals(List.of(), fixture.store.names());
    }

    @Test
    void manyLongPartitionValuesEndAPartEarly() {
        List<Row> rows = numbered(3000).stream()
                .map(row -> entry(row.path(), row.path().repeat(100)))
                .toList();

        Run run = fixture.write(rows, STORED);

        assertTrue(run.partCount() > 1);
        assertSameRows(rows, Row.readAll(run));
    }

    @Test
    void whatCouldNotBeReadBackIsRefused() {
        Object longBound = "x".repeat(RunFormat.MAX_VALUE_BYTES + 1);
        for (Row row : List.of(
                entry("x".repeat(RunFormat.MAX_PATH_BYTES + 1), ""),
                entry("x", "x".repeat(RunFormat.MAX_PARTITION_TEXT_BYTES + 1)),
                new Row("x", 0, 0, 0, "", Map.of(StreamId.max(0, Kind.BYTES), longBound)))) {
            LedgerlineException refusal =
                    assertThrows(LedgerlineException.class, () -> fixture.write(List.of(row), STORED));
            assertEquals(ErrorCode.TOO_LARGE, refusal.code());
        }
    }

    private static List<Row> numbered(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> entry("f" + (1_000_000 + number), ""))
                .toList();
    }

    private static Row entry(String path, String partition) {
        return new Row(path, 1, 2, RowBatch.DATA_CHANGE, partition, Map.of());
    }
}
