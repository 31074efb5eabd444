package dev.ledgerline.core.cache;

import dev.ledgerline.core.cache.Borrowing.Want;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Fills a new copy of some spans of an object from one source after another. For one thread, and one use. */
final class CopyFiller {
    /** Passing over a gap of this size costs about as much as another request. */
    private static final int GAP_BYTES = 256 << 10;

    private static final int BUFFER_BYTES = 64 << 10;

    private final String name;
    private final LocalCopy copy;
    private List<Span> lacking;

    CopyFiller(String name, LocalCopy copy, List<Span> spans) {
        this.name = name;
        this.copy = copy;
        this.lacking = spans;
    }

    void from(byte[] whole) {
        lacking.forEach(span -> requireWithin(span, whole.length));
        copy.write(0, ByteBuffer.wrap(whole));
        lacking = List.of();
    }

    void from(Blocks blocks) {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, copy.file().size())];
        lacking =
                lacking.stream().filter(span -> !copyFrom(blocks, span, buffer)).toList();
    }

    private boolean copyFrom(Blocks blocks, Span span, byte[] buffer) {
        for (Span piece : span.pieces(buffer.length)) {
            if (!blocks.readIfHere(piece.offset(), buffer, 0, (int) piece.length())) {
                return false;
            }
            copy.write(piece.offset(), ByteBuffer.wrap(buffer, 0, (int) piece.length()));
        }
        return true;
    }

    /** One request at a time, until something is lacking. Returns whether anything came. */
    boolean fromMembers(SharedCache sharing, CachedObject object, RangeRequest.Kind kind) {
        List<Span> pieces = lacking.stream()
                .flatMap(span -> span.pieces(RangeRequest.MOST_BYTES).stream())
                .toList();
        int done = 0;
        while (done < pieces.size()) {
            List<Want> wants = firstRequest(object, pieces.subList(done, pieces.size()));
            sharing.borrow(kind, wants);
            if (wants.stream().anyMatch(want -> want.found == null)) {
                break;
            }
            wants.forEach(want -> copy.write(want.item.offset(), Objects.requireNonNull(want.found)));
            done += wants.size();
        }
        lacking = pieces.subList(done, pieces.size());
        return done > 0;
    }

    private static List<Want> firstRequest(CachedObject object, List<Span> pieces) {
        List<Want> wants = new ArrayList<>();
        long bytes = 0;
        for (Span piece : pieces) {
            int length = (int) piece.length();
            bytes += length;
            if (bytes > RangeRequest.MOST_BYTES || wants.size() == RangeRequest.MOST_ITEMS) {
                break;
            }
            wants.add(new Want(object, object.item(piece.offset(), length, length)));
        }
        return wants;
    }

    void from(Store store) {
        for (Span stretch : Span.joined(lacking, GAP_BYTES)) {
            // Small requests let the log's pass between them.
            for (Span piece : stretch.pieces(IoScheduler.LARGEST_HEDGED_BYTES)) {
                requireWithin(
                        piece,
                        store.stream(
                                name,
                                piece,
                                (offset, bytes, length, size) ->
                                        copy.write(offset, ByteBuffer.wrap(bytes, 0, length))));
            }
        }
    }

    private void requireWithin(Span span, long objectBytes) {
        if (span.end() > objectBytes) {
            throw CorruptException.shorterThan(name, span.end());
        }
    }
}
