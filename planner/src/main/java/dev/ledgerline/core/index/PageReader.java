package dev.ledgerline.core.index;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads pages, neighbours together, and checks their sums. For one thread. */
final class PageReader {
    /** Copying a gap of this size costs about as much as another read. */
    private static final int LONGEST_GAP_BYTES = 4 << 10;

    private static final int LONGEST_READ_BYTES = 60 << 10;

    interface Visitor {
        /** The page is valid during this call. */
        void visit(int number, ByteSource page);
    }

    final boolean fromStore;
    private final ByteSink buffer = new ByteSink(0);
    private final ByteSource page = new ByteSource();

    /** @param fromStore whether kept copies will not do */
    PageReader(boolean fromStore) {
        this.fromStore = fromStore;
    }

    /** Visits the pages at {@code addresses[from, to)}, which ascend, or throws {@link CorruptException}. */
    void read(Pieces pieces, long[] addresses, int from, int to, Visitor visitor) {
        if (to - from > 1 && !pieces.areLocal()) {
            List<CachedObject.Range> ranges = new ArrayList<>();
            Arrays.stream(addresses, from, to).forEach(address -> pieces.locate(address, ranges));
            CachedObject.fetchAll(ranges);
        }
        for (int first = from; first < to; ) {
            int end = first + 1;
            while (end < to && isNear(addresses[first], addresses[end - 1], addresses[end])) {
                end++;
            }
            readNeighbours(pieces, addresses, first, end, visitor);
            first = end;
        }
    }

    private static boolean isNear(long first, long last, long next) {
        return WantedPages.pieceOf(next) == WantedPages.pieceOf(first)
                && WantedPages.offsetOf(next) - WantedPages.endOf(last) <= LONGEST_GAP_BYTES
                && WantedPages.endOf(next) - WantedPages.offsetOf(first) <= LONGEST_READ_BYTES;
    }

    private void readNeighbours(Pieces pieces, long[] addresses, int from, int to, Visitor visitor) {
        int piece = WantedPages.pieceOf(addresses[from]);
        int offset = WantedPages.offsetOf(addresses[from]);
        int length = WantedPages.endOf(addresses[to - 1]) - offset;
        buffer.reserve(length + ByteSource.SLACK_BYTES);
        pieces.read(piece, offset, buffer.bytes, length, fromStore);
        if (!areSound(pieces, addresses, from, to)) {
            // It may be only the local copy that is damaged.
            pieces.readAgain(piece, offset, buffer.bytes, length);
            if (!areSound(pieces, addresses, from, to)) {
                throw new CorruptException(
                        pieces.nameOf(piece), "a checksum near offset " + offset + " does not match");
            }
        }
        try {
            for (int i = from; i < to; i++) {
                int end = WantedPages.endOf(addresses[i]) - offset - Integer.BYTES;
                visitor.visit(i, page.wrap(buffer.bytes, WantedPages.offsetOf(addresses[i]) - offset, end));
            }
        } catch (MalformedException e) {
            throw new CorruptException(pieces.nameOf(piece), String.valueOf(e.getMessage()), e);
        }
    }

    private boolean areSound(Pieces pieces, long[] addresses, int from, int to) {
        int offset = WantedPages.offsetOf(addresses[from]);
        for (int i = from; i < to; i++) {
            if (!pieces.isSound(addresses[i], buffer.bytes, WantedPages.offsetOf(addresses[i]) - offset)) {
                return false;
            }
        }
        return true;
    }
}
