package dev.ledgerline.delta.parquet;

import dev.ledgerline.core.store.Store;
import java.io.BufferedInputStream;
import java.io.InputStream;

/** A range of a stored object as a stream. It holds nothing that needs closing. */
public final class StoreInput extends InputStream {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Store store;
    private final String name;
    private final long end;
    private long position;

    private StoreInput(Store store, String name, long start, long end) {
        this.store = store;
        this.name = name;
        this.position = start;
        this.end = end;
    }

    public static InputStream of(Store store, String name, long offset, long length) {
        return new BufferedInputStream(new StoreInput(store, name, offset, offset + length), (int)
                Math.max(1, Math.min(length, BUFFER_BYTES)));
    }

    @Override
    public int available() {
        return (int) Math.min(Integer.MAX_VALUE, end - position);
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int at, int length) {
        if (position == end && length > 0) {
            return -1;
        }
        int count = (int) Math.min(length, end - position);
        store.read(name, position, into, at, count);
        position += count;
        return count;
    }
}
