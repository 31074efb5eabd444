package dev.ledgerline.core.envelope;

import dev.ledgerline.core.store.Store;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.Checksum;

/** A range of a stored object, of which one piece is in memory at a time. For one thread. */
final class StoredBytes extends InputStream {
    private static final int PIECE_BYTES = 1 << 20;

    private final Store store;
    private final String name;
    private final long end;
    private final ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES).limit(0);
    private long next;

    StoredBytes(Store store, String name, long start, long end) {
        this.store = store;
        this.name = name;
        this.next = start;
        this.end = end;
    }

    /** Reads all that is left. */
    void addTo(Checksum checksum) {
        while (hasMore()) {
            checksum.update(piece);
        }
    }

    @Override
    public int read() {
        return hasMore() ? Byte.toUnsignedInt(piece.get()) : -1;
    }

    @Override
    public int read(byte[] into, int at, int length) {
        if (!hasMore()) {
            return -1;
        }
        int count = Math.min(length, piece.remaining());
        piece.get(into, at, count);
        return count;
    }

    @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
    private boolean hasMore() {
        if (!piece.hasRemaining() && next < end) {
            int length = (int) Math.min(PIECE_BYTES, end - next);
            store.readUncached(name, next, piece.array(), 0, length);
            piece.clear().limit(length);
            next += length;
        }
        return piece.hasRemaining();
    }
}
