package dev.ledgerline.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class PagesTest {
    @Test
    void aFalseLengthInAPagesHeaderIsNotAllocated() {
        // The header of a data page, its statistics, and their maximum of 64 MiB.
        byte[] page = {0x5C, 0x5C, 0x18, -128, -128, -128, 32, 0, 0, 0};
        FileBytes file = new FileBytes(
                "a",
                page.length,
                (position, into, at, length) -> System.arraycopy(page, (int) position, into, at, length));
        ColumnMetaData metadata = new ColumnMetaData().setNum_values(1).setTotal_compressed_size(page.length);
        StoredChunk chunk =
                new StoredChunk(StoredScalar.of(new SchemaElement("a").setType(Type.INT64)), 0, 0, metadata, -1);

        assertFailsCheaply(() -> Pages.forEach(file, chunk, 1 << 20, read -> {}));
    }

    @Test
    void aFalseLengthInAFrameOfLz4IsNotAllocated() throws IOException {
        byte[] plain = "several frames ".repeat(1_000).getBytes(StandardCharsets.UTF_8);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (OutputStream out = new Lz4HadoopStreams(4_096).createOutputStream(body)) {
            out.write(plain);
        }
        assertThat(PageCodecs.expand(CompressionCodec.LZ4, body.toByteArray(), 0, plain.length))
                .isEqualTo(plain);

        byte[] damaged = ByteBuffer.wrap(body.toByteArray())
                .putInt(Integer.BYTES, 64 << 20)
                .array();
        assertFailsCheaply(() -> PageCodecs.expand(CompressionCodec.LZ4, damaged, 0, plain.length));
    }

    private static void assertFailsCheaply(ThrowingCallable reading) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Throwable failure = catchThrowable(reading);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
        assertThat(failure).isInstanceOf(Exception.class);
    }
}
