package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes pages into an index's pieces. Closing it deletes them, unless they are to be {@linkplain #keep kept}. For one thread. */
final class IndexPieceWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 60 << 10;

    /** A tree of up to this size lies in its head. */
    private static final int INLINE_BYTES = 8 << 10;

    /** Where the next page's bytes go. */
    final ByteSink out = new ByteSink(INLINE_BYTES);

    private final Store store;
    private final String headName;
    private final long nonce;
    private final List<Integer> sizes = new ArrayList<>();
    private final List<String> begun = new ArrayList<>();
    private @Nullable Upload upload;
    private int flushedBytes;
    private int pageStart;

    IndexPieceWriter(Store store, String headName, long nonce) {
        this.store = store;
        this.headName = headName;
        this.nonce = nonce;
    }

    /** Where the next page starts in its piece. */
    int offset() {
        return flushedBytes + pageStart;
    }

    /** Returns the page's address. */
    long endPage() {
        int length = out.size - pageStart;
        long address = WantedPages.address(sizes.size(), offset(), (long) length + Integer.BYTES);
        out.writeInt(Crc32c.of(out.bytes, pageStart, length) ^ Pieces.salt(nonce, address));
        if (out.size >= BUFFER_BYTES) {
            flush();
        }
        pageStart = out.size;
        return address;
    }

    void endPiece() {
        try (Upload whole = flush()) {
            whole.finish();
        }
        sizes.add(flushedBytes);
        upload = null;
        flushedBytes = 0;
        pageStart = 0;
    }

    private Upload flush() {
        if (upload == null) {
            begun.add(Pieces.name(headName, nonce, sizes.size()));
            upload = store.upload(begun.get(sizes.size()));
        }
        upload.write(ByteBuffer.wrap(out.bytes, 0, out.size));
        flushedBytes += out.size;
        out.size = 0;
        return upload;
    }

    /** Stores the last piece, and describes all for {@link Pieces}. */
    void finish(ByteSink head) {
        if (offset() > (sizes.isEmpty() ? INLINE_BYTES : 0)) {
            endPiece();
        }
        head.writeLong(nonce);
        head.writeVarint(sizes.size());
        sizes.forEach(head::writeVarint);
        head.writeVarint(out.size);
        head.write(out.bytes, 0, out.size);
    }

    void keep() {
        begun.clear();
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
        if (!begun.isEmpty()) {
            store.delete(begun);
        }
    }
}
