package dev.ledgerline.bench.load;

import dev.ledgerline.bench.model.Fingerprint;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** Reads a plan in Arrow's stream format, plain or compact, a batch at a time, and looks at paths and sizes. */
public final class ArrowPlanReader {
    private static final int PATH_OFFSETS_BUFFER = 1;
    private static final int PATH_BYTES_BUFFER = 2;
    private static final int SIZES_BUFFER = 4;

    private ArrowPlanReader() {}

    /** {@code chunks} gives null after the last. */
    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
    public static Fingerprint files(Supplier<@Nullable ByteBuffer> chunks) {
        Iterator<InputStream> streams = Stream.generate(chunks)
                .takeWhile(Objects::nonNull)
                .map(chunk -> copyOf(Objects.requireNonNull(chunk)))
                .iterator();
        try {
            return Objects.requireNonNull(read(new SequenceInputStream(new Enumeration<>() {
                        @Override
                        public boolean hasMoreElements() {
                            return streams.hasNext();
                        }

                        @Override
                        public InputStream nextElement() {
                            return streams.next();
                        }
                    }))
                    .files());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InputStream copyOf(ByteBuffer chunk) {
        byte[] bytes = new byte[chunk.remaining()];
        chunk.get(bytes);
        return new ByteArrayInputStream(bytes);
    }

    static Answer read(InputStream stream) throws IOException {
        DataInputStream in = new DataInputStream(stream);
        long version = version((Schema) Objects.requireNonNull(nextMessage(in)).header(new Schema()));
        Pieces pieces = new Pieces();
        Message message = nextMessage(in);
        long firstBytesNanos = System.nanoTime();
        CompactBatches compact = null;
        for (; message != null; message = nextMessage(in)) {
            ByteBuffer body = readBytes(in, Math.toIntExact(message.bodyLength()));
            if (message.headerType() == MessageHeader.DictionaryBatch) {
                compact = new CompactBatches(((DictionaryBatch) message.header(new DictionaryBatch())).data(), body);
            } else {
                RecordBatch batch = (RecordBatch) message.header(new RecordBatch());
                CompactBatches templates = compact;
                pieces.add(() -> templates == null ? fingerprint(batch, body) : templates.fingerprint(batch, body));
            }
        }
        if (in.read() >= 0) {
            throw new IOException("The plan goes on after its end marker.");
        }
        long lastBytesNanos = System.nanoTime();
        return new Answer(version, pieces.sum(), firstBytesNanos, lastBytesNanos);
    }

    private static long version(Schema schema) throws IOException {
        for (int index = 0; index < schema.customMetadataLength(); index++) {
            if (schema.customMetadata(index).key().equals("version")) {
                return Long.parseLong(schema.customMetadata(index).value());
            }
        }
        throw new IOException("The plan's schema names no version.");
    }

    /** Null at the end marker. */
    private static @Nullable Message nextMessage(DataInputStream in) throws IOException {
        int length = readBytes(in, 2 * Integer.BYTES).getInt(Integer.BYTES);
        return length == 0 ? null : Message.getRootAsMessage(readBytes(in, length));
    }

    private static ByteBuffer readBytes(DataInputStream in, int length) throws IOException {
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @SuppressWarnings("ByteBufferBackingArray") // The body wraps a whole array.
    private static Fingerprint fingerprint(RecordBatch batch, ByteBuffer body) {
        int offsets = (int) batch.buffers(PATH_OFFSETS_BUFFER).offset();
        int paths = (int) batch.buffers(PATH_BYTES_BUFFER).offset();
        int sizes = (int) batch.buffers(SIZES_BUFFER).offset();
        int rows = (int) batch.length();
        Fingerprint.Builder files = new Fingerprint.Builder();
        for (int row = 0; row < rows; row++) {
            int start = body.getInt(offsets + row * Integer.BYTES);
            int end = body.getInt(offsets + (row + 1) * Integer.BYTES);
            files.add(body.array(), paths + start, end - start, body.getLong(sizes + row * Long.BYTES));
        }
        return files.build();
    }
}
