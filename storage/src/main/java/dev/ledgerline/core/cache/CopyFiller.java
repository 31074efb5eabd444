package dev.ledgerline.core.cache;

import dev.ledgerline.core.cache.Borrowing.Want;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Fills a new copy of some spans of an object from one source after another. For one thread, and one use. */
final class CopyFiller {
    /** Passing over a gap of this size costs about as much as another request. */
    private static final int GAP_BYTES = 256 << 10;

    /** A small run's. More come one after another, which lets the log's requests pass between them. */
    private static final int MOST_REQUESTS_AT_ONCE = 8;

    private static final int LARGEST_REQUEST_BYTES = 4 << 20;
    private static final int REQUESTS_PER_SECOND = 100;

    private static final int BUFFER_BYTES = 64 << 10;

    private interface LocalSource {
        /** Returns false if any of the range is not there. */
        boolean read(long offset, byte[] into, int at, int length);
    }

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
        lacking = lacking.stream()
                .filter(span -> !copyFrom(blocks::readIfHere, span, buffer))
                .toList();
    }

    /** Takes over an {@code earlier} copy, whose spans are among this one's. */
    void from(LocalCopy earlier) {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (Span taken : earlier.spans()) {
            if (copyFrom(earlier::read, taken, buffer)) {
                lacking = lacking.stream().flatMap(span -> without(span, taken)).toList();
            }
        }
    }

    private static Stream<Span> without(Span span, Span taken) {
        long before = Math.min(span.end(), taken.offset()) - span.offset();
        long after = span.end() - Math.max(span.offset(), taken.end());
        return Stream.concat(
                before > 0 ? Stream.of(new Span(span.offset(), before)) : Stream.empty(),
                after > 0 ? Stream.of(new Span(span.end() - after, after)) : Stream.empty());
    }

    private boolean copyFrom(LocalSource source, Span span, byte[] buffer) {
        for (Span piece : span.pieces(buffer.length)) {
            if (!source.read(piece.offset(), buffer, 0, (int) piece.length())) {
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

    void from(Store store, BlockCache.Shared cache) {
        boolean isBackground = IoClass.current().isBackground();
        int requestBytes =
                isBackground ? requestBytesAt(cache.io.backgroundBytesPerSecond()) : IoScheduler.LARGEST_HEDGED_BYTES;
        List<Span> pieces = Span.joined(lacking, GAP_BYTES).stream()
                .flatMap(stretch -> stretch.pieces(requestBytes).stream())
                .toList();
        if (isBackground || pieces.size() > MOST_REQUESTS_AT_ONCE) {
            pieces.forEach(piece -> fetch(store, piece));
        } else {
            cache.fetchers.forEach(pieces.size(), i -> fetch(store, pieces.get(i)));
        }
    }

    /** A request of a mebibyte mostly waits for its first byte. On a narrow link, a larger one would hold up the log's. */
    private static int requestBytesAt(long bytesPerSecond) {
        return (int) Math.max(
                IoScheduler.LARGEST_HEDGED_BYTES,
                Math.min(LARGEST_REQUEST_BYTES, bytesPerSecond / REQUESTS_PER_SECOND));
    }

    private void fetch(Store store, Span piece) {
        requireWithin(
                piece,
                store.stream(
                        name,
                        piece,
                        (offset, bytes, length, size) -> copy.write(offset, ByteBuffer.wrap(bytes, 0, length))));
    }

    private void requireWithin(Span span, long objectBytes) {
        if (span.end() > objectBytes) {
            throw CorruptException.shorterThan(name, span.end());
        }
    }
}
