package dev.ledgerline.parquet;

import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;

/** Decompresses Parquet's pages. */
public final class PageCodecs {
    private PageCodecs() {}

    /** Expands the body from {@code offset} on, to {@code size} bytes. */
    public static byte[] expand(CompressionCodec codec, byte[] body, int offset, int size) throws IOException {
        return switch (codec) {
            case UNCOMPRESSED -> offset == 0 ? body : Arrays.copyOfRange(body, offset, body.length);
            case SNAPPY -> expand(new SnappyDecompressor(), body, offset, size);
            case ZSTD -> expand(new ZstdDecompressor(), body, offset, size);
            case LZ4_RAW -> expand(new Lz4Decompressor(), body, offset, size);
            case LZ4 -> expandHadoopFrames(body, offset, size);
            case GZIP -> readAll(new GZIPInputStream(streamOf(body, offset)), size);
            default -> throw new IOException("its compression, " + codec + ", is not supported");
        };
    }

    private static byte[] expand(Decompressor codec, byte[] body, int offset, int size) throws IOException {
        byte[] expanded = new byte[size];
        if (codec.decompress(body, offset, body.length - offset, expanded, 0, size) != size) {
            throw new IOException("a page is cut short");
        }
        return expanded;
    }

    /** A block states its expanded length, and each of its pieces its own. The library's stream would allocate those. */
    private static byte[] expandHadoopFrames(byte[] bytes, int offset, int size) throws IOException {
        ByteBuffer body = ByteBuffer.wrap(bytes).position(offset);
        byte[] expanded = new byte[size];
        for (int filled = 0; filled < size; ) {
            for (long blockEnd = (long) filled + body.getInt(); filled < blockEnd; ) {
                int length = body.getInt();
                if (length < 0 || length > body.remaining()) {
                    throw new IOException("a page is cut short");
                }
                filled += new Lz4Decompressor()
                        .decompress(bytes, body.position(), length, expanded, filled, size - filled);
                body.position(body.position() + length);
            }
        }
        return expanded;
    }

    private static InputStream streamOf(byte[] body, int offset) {
        return new ByteArrayInputStream(body, offset, body.length - offset);
    }

    private static byte[] readAll(InputStream expanded, int size) throws IOException {
        try (expanded) {
            return expanded.readNBytes(size);
        }
    }
}
