package dev.ledgerline.server.routes;

import dev.ledgerline.server.http.Listing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the bytes of another source, but never ends a piece where that one does. Arrow's readers take a stream that
 * stops between two messages for a whole one, and refuse one that stops inside a message.
 */
final class UnalignedPieces implements Listing.Source {
    private final Listing.Source source;

    /** The last byte of one piece, and the first of the next. */
    private final ByteBuffer joint = ByteBuffer.allocate(2);

    private ByteBuffer unsent = ByteBuffer.allocate(0);
    private boolean ended;

    UnalignedPieces(Listing.Source source) {
        this.source = source;
    }

    @Override
    public @Nullable ByteBuffer next() {
        if (unsent.remaining() > 1) {
            ByteBuffer middle = unsent.slice(unsent.position(), unsent.remaining() - 1);
            unsent.position(unsent.limit() - 1);
            return middle;
        }
        joint.clear().put(unsent);
        while (!ended && !unsent.hasRemaining()) {
            ByteBuffer piece = source.next();
            if (piece == null) {
                ended = true;
            } else {
                unsent = piece;
            }
        }
        if (unsent.hasRemaining()) {
            joint.put(unsent.get());
        }
        return joint.flip().hasRemaining() ? joint : null;
    }

    @Override
    public void failedMidway(RuntimeException failure) {
        source.failedMidway(failure);
    }

    @Override
    public void close() {
        source.close();
    }
}
