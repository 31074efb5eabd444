package dev.ledgerline.parquet;

import java.io.InputStream;

/** A footer or a column of any length, read a chunk at a time. */
final class RangeStream extends InputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final FileBytes file;
    private final long start;
    private final int length;
    private final byte[] chunk;
    private int chunkStart;
    private int chunkEnd;
    private int position;

    RangeStream(FileBytes file, long start, int length) {
        this.file = file;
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
            file.ranges().read(start + position, chunk, 0, bytes);
            chunkStart = position;
            chunkEnd = position + bytes;
        }
        return position < length;
    }
}
