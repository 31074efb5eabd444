package dev.ledgerline.core.index;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that hold an index's pages. Each build names and salts them with a random number of its own, so no name is
 * used twice, and no page passes for one of another index or another place. Thread-safe.
 */
final class Pieces {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** A search needs a few kilobytes at each place, and dozens of places a plan. */
    private static final int BLOCK_BYTES = 32 << 10;

    private final Store store;
    private final String headName;
    final long nonce;
    private final List<Integer> sizes;
    private final List<String> names;

    /** The head, in which the pages lie if there are no pieces. */
    private final byte[] head;

    private final int inlineStart;

    /** Finding an object's local copy costs as much as reading a page. A race does no harm. */
    private final @Nullable CachedObject[] cached;

    Pieces(Store store, String headName, ByteSource in) {
        this.store = store;
        this.headName = headName;
        this.nonce = in.readLong();
        this.sizes = IndexHead.readList(in, size -> size.readCount(Integer.MAX_VALUE));
        this.names = IntStream.range(0, sizes.size())
                .mapToObj(piece -> name(headName, nonce, piece))
                .toList();
        this.head = in.bytes;
        this.inlineStart = in.skip(in.readCount(in.remaining()));
        this.cached = new CachedObject[sizes.size()];
    }

    static String name(String headName, long nonce, int piece) {
        return headName + "-" + HexFormat.of().toHexDigits(nonce) + "-" + piece;
    }

    static int salt(long nonce, long address) {
        return (int) (((nonce + address) * GOLDEN) >>> Integer.SIZE);
    }

    List<String> names() {
        return names;
    }

    long storedBytes() {
        return sizes.stream().mapToLong(Integer::longValue).sum();
    }

    /** @param fromStore whether a kept copy will not do */
    void read(int piece, int offset, byte[] into, int length, boolean fromStore) {
        if (names.isEmpty()) {
            System.arraycopy(head, inlineStart + offset, into, 0, length);
            return;
        }
        CachedObject near = fromStore ? null : cached(piece);
        if (near == null) {
            store.read(names.get(piece), offset, into, 0, length);
        } else {
            near.read(offset, into, 0, length);
        }
    }

    boolean isSound(long address, byte[] bytes, int start) {
        int length = WantedPages.lengthOf(address) - Integer.BYTES;
        return (Crc32c.of(bytes, start, length) ^ salt(nonce, address)) == LittleEndian.getInt(bytes, start + length);
    }

    String nameOf(int piece) {
        return names.isEmpty() ? headName : names.get(piece);
    }

    /** Reads a range past all caches, after a check has failed, and drops the copies of its piece. The head came past them. */
    void readAgain(int piece, int offset, byte[] into, int length) {
        store.distrust(nameOf(piece));
        if (!names.isEmpty()) {
            store.readUncached(names.get(piece), offset, into, 0, length);
        }
    }

    /** Whether no read costs a request. */
    boolean areLocal() {
        return all(CachedObject::isKept);
    }

    /** Whether a read costs a request to another member at most. */
    boolean areNear() {
        return all(CachedObject::isKeptOrOutlined);
    }

    private boolean all(Predicate<CachedObject> test) {
        for (int piece = 0; piece < cached.length && store instanceof BlockCache; piece++) {
            if (!test.test(Objects.requireNonNull(cached(piece)))) {
                return false;
            }
        }
        return true;
    }

    /** @param branches the addresses of the pages that every member keeps, so that a search borrows in one round */
    boolean keepLocally(CachedObject.Share share, long[] branches) {
        boolean isShared = storedBytes() > CachedObject.LARGEST_UNSHARED_BYTES;
        boolean fits = true;
        for (int i = 0; i < cached.length && store instanceof BlockCache; i++) {
            int piece = i;
            CachedObject near = Objects.requireNonNull(cached(piece));
            Supplier<List<Span>> all = () -> List.of(new Span(0, sizes.get(piece)));
            fits &= isShared
                    ? near.keepShare(share, all, () -> spansIn(piece, branches))
                    : near.keep(share.owner(), all, null);
        }
        return fits;
    }

    private static List<Span> spansIn(int piece, long[] addresses) {
        return Span.joined(
                Arrays.stream(addresses)
                        .filter(address -> WantedPages.pieceOf(address) == piece)
                        .mapToObj(address -> new Span(WantedPages.offsetOf(address), WantedPages.lengthOf(address)))
                        .toList(),
                0);
    }

    /** Adds the page's place, if a request may be needed for it. */
    void locate(long address, List<CachedObject.Range> ranges) {
        CachedObject near = names.isEmpty() ? null : cached(WantedPages.pieceOf(address));
        if (near != null && !near.isKept()) {
            ranges.add(new CachedObject.Range(
                    near, new Span(WantedPages.offsetOf(address), WantedPages.lengthOf(address))));
        }
    }

    private @Nullable CachedObject cached(int piece) {
        CachedObject known = cached[piece];
        if (store instanceof BlockCache blocks && (known == null || known.isRetired())) {
            known = blocks.object(names.get(piece), BLOCK_BYTES);
            cached[piece] = known;
        }
        return known;
    }
}
