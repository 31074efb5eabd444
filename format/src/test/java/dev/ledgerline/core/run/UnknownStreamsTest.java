package dev.ledgerline.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownStreamsTest {
    private static final StreamId KEPT = StreamId.min(1000, Kind.LONG);
    private static final StreamId LATER = StreamId.min(60_000, Kind.LONG);

    @Test
    void aStreamOfARoleBeyondTheEighthIsPassedOverByReadsAndMerges() {
        try (RunFixture fixture = new RunFixture()) {
            Row row = new Row("a", 1, 2, RowBatch.DATA_CHANGE, "", Map.of(KEPT, 5L, LATER, 6L));
            RunRef written = fixture.write(List.of(row), RunFixture.INLINE).ref();
            Run run = fixture.runs.open(withLaterRole(written));
            List<Row> expected = List.of(new Row("a", 1, 2, RowBatch.DATA_CHANGE, "", Map.of(KEPT, 5L)));

            run.verify();
            assertThat(Row.readAll(run)).isEqualTo(expected);
            RunRef merged = RunMerger.merge(
                    List.of(MaskedRun.whole(run)),
                    fixture.runs,
                    9,
                    RunFixture.STORED,
                    Duplicates.REFUSE,
                    Use.MAINTENANCE,
                    Cores.Priority.BULK);
            assertThat(Row.readAll(fixture.runs.open(merged))).isEqualTo(expected);
        }
    }

    /** The footer holds the distance between the two codes, and the new one takes as many bytes. */
    private static RunRef withLaterRole(RunRef run) {
        int ninthRole = 1 << 21 | Kind.LONG.code();
        String text = new String(RunFixture.bytesOf(run), StandardCharsets.ISO_8859_1);
        assertThat(text).containsOnlyOnce(varint(LATER.code() - KEPT.code()));
        byte[] bytes = text.replace(varint(LATER.code() - KEPT.code()), varint(ninthRole - KEPT.code()))
                .getBytes(StandardCharsets.ISO_8859_1);
        int checksum = Crc32c.of(bytes, bytes.length - run.footerLength(), run.footerLength() - Integer.BYTES);
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(bytes.length - Integer.BYTES, checksum);
        return RunRef.readFrom(ByteBuffer.wrap(bytes));
    }

    private static String varint(int number) {
        ByteSink out = new ByteSink(8);
        out.writeVarint(number);
        return new String(out.bytes, 0, out.size, StandardCharsets.ISO_8859_1);
    }
}
