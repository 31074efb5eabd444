package dev.ledgerline.parquet;

import dev.ledgerline.core.store.Store;
import java.io.InputStream;

/** A footer or a column of any length, read from the store a chunk at a time. */
final class FooterStream extends InputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final Store store;
    private final String name;
    private final long start;
    private final int length;
    private final byte[] chunk;
    private int chunkStart;
    private int chunkEnd;
    private int position;

    FooterStream(Store store, String name, long start, int length) {
        this.store = store;
        this.name = name;
        this.start = start;
        this.length = length;
        chunk = new byte[Math.min(length, CHUNK_BYTES)];
    }

    @Override
    public int read() {
        return fill() ? chunk[position++ - chunkStart] & 0xFF : -1;
    }

    @Override
    public int read(byte[] into, int offset, int wanted) {
        if (!fill()) {
            return -1;
        }
        int bytes = Math.min(wanted, chunkEnd - position);
        System.arraycopy(chunk, position - chunkStart, into, offset, bytes);
        position += bytes;
        return bytes;
    }

    @Override
    public long skip(long wanted) {
        int bytes = (int) Math.max(0, Math.min(wanted, available()));
        position += bytes;
        return bytes;
    }

    @Override
    public int available() {
        return length - position;
    }

    private boolean fill() {
        if (position >= chunkEnd && position < length) {
            int bytes = Math.min(chunk.length, available());
            store.read(name, start + position, chunk, 0, bytes);
            chunkStart = position;
            chunkEnd = position + bytes;
        }
        return position < length;
    }
}
