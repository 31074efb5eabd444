package dev.ledgerline.parquet;

import dev.ledgerline.parquet.PageNumbers.Deltas;
import dev.ledgerline.parquet.PageNumbers.Runs;
import dev.ledgerline.parquet.Pages.Page;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;

/** Counts a page's values, and decodes those of varying length. Damage may throw any unchecked exception. */
final class PageValues {
    private PageValues() {}

    /** How many of a data page's values are not null. */
    static int presentIn(Page page, StoredChunk chunk) {
        if (chunk.levels() == 0) {
            return page.count();
        }
        Runs levels = new Runs(page.definitions(), Integer.SIZE - Integer.numberOfLeadingZeros(chunk.definedLevel()));
        int present = 0;
        for (int i = 0; i < page.count(); i++) {
            present += levels.getAsLong() == chunk.definedLevel() ? 1 : 0;
        }
        return present;
    }

    static Supplier<byte[]> byteArrays(Encoding encoding, ByteBuffer values, int count) {
        return switch (encoding) {
            case PLAIN -> () -> take(values, values.getInt());
            case DELTA_LENGTH_BYTE_ARRAY -> {
                Deltas lengths = Deltas.split(values, count);
                yield () -> take(values, (int) lengths.getAsLong());
            }
            case DELTA_BYTE_ARRAY -> withSharedStarts(values, count);
            default -> throw unsupported(encoding);
        };
    }

    static ByteBuffer joinStreams(ByteBuffer streams, int count) {
        byte[] plain = new byte[streams.remaining()];
        int width = plain.length / count;
        for (int i = 0; i < plain.length; i++) {
            plain[i] = streams.get(streams.position() + i % width * count + i / width);
        }
        return ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    }

    static IllegalArgumentException unsupported(Encoding encoding) {
        return new IllegalArgumentException("its encoding, " + encoding + ", is not supported");
    }

    private static Supplier<byte[]> withSharedStarts(ByteBuffer values, int count) {
        Deltas starts = Deltas.split(values, count);
        Deltas rests = Deltas.split(values, count);
        byte[][] last = {{}};
        return () -> {
            int start = Objects.checkIndex((int) starts.getAsLong(), last[0].length + 1);
            ByteBuffer rest = Pages.take(values, (int) rests.getAsLong());
            last[0] = Arrays.copyOf(last[0], start + rest.remaining());
            rest.get(last[0], start, rest.remaining());
            return last[0];
        };
    }

    static byte[] take(ByteBuffer values, int length) {
        byte[] value = new byte[Objects.checkIndex(length, values.remaining() + 1)];
        values.get(value);
        return value;
    }
}
