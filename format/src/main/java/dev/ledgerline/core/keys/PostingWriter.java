package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes postings of one column, in the order of hash and then row, as groups of pages. Writers of one column may work
 * side by side if their ranges of hashes are apart. Closing it writes the last page. Not thread-safe.
 */
public final class PostingWriter implements AutoCloseable {
    private final KeyOutput output;
    private final int column;
    private final byte[] page = new byte[PageShape.PAGE_BYTES + Long.BYTES];
    private final long[] hashes = new long[PageShape.MAX_POSTINGS];
    private final long[] rows = new long[PageShape.MAX_POSTINGS];
    /** How many distinct hashes have come up to each posting. Only differences count, so it may wrap. */
    private final int[] ranks = new int[PageShape.MAX_POSTINGS];

    private int count;
    private int rank;
    private long lastHash = -1;
    private int lastRow;
    private @Nullable ObjectOutput object;
    private int groupOffset;
    private int groupPages;
    private boolean hasFailed;

    PostingWriter(KeyOutput output, int column) {
        this.output = output;
        this.column = column;
    }

    /** A repeat of the last posting is dropped. */
    public void add(long hash, int row) {
        long order = compare(hash, row, lastHash, lastRow);
        if (order <= 0 || hash >>> KeyHash.BITS != 0 || row < 0) {
            if (order == 0) {
                return;
            }
            throw new IllegalArgumentException("The posting (" + hash + ", " + row + ") is out of order or range");
        }
        if (count == PageShape.MAX_POSTINGS) {
            writePage(false);
        }
        rank += Long.signum(hash - lastHash);
        hashes[count] = hash;
        rows[count] = row;
        ranks[count++] = rank;
        lastHash = hash;
        lastRow = row;
    }

    /**
     * Like {@link #add} for each of some ascending numbers: a hash less {@code firstHash}, above {@code rowBits} of a row less
     * {@code firstRow}.
     */
    void addAll(long[] postings, int size, int rowBits, long firstHash, int firstRow) {
        long rowMask = (1L << rowBits) - 1;
        for (int from = 0; from < size; ) {
            add(firstHash + (postings[from] >>> rowBits), firstRow + (int) (postings[from] & rowMask));
            int to = Math.min(size, from + 1 + PageShape.MAX_POSTINGS - count);
            int at = count - 1;
            int hashRank = rank;
            for (int i = from + 1; i < to; i++) {
                long change = postings[i] ^ postings[i - 1];
                at += (int) (-change >>> 63);
                hashRank += (int) (-(change >>> rowBits) >>> 63);
                hashes[at] = firstHash + (postings[i] >>> rowBits);
                rows[at] = firstRow + (postings[i] & rowMask);
                ranks[at] = hashRank;
            }
            count = at + 1;
            rank = hashRank;
            lastHash = hashes[at];
            lastRow = (int) rows[at];
            from = to;
        }
    }

    /** Orders two postings without a branch on whether the hash repeats, which no processor could predict. */
    static long compare(long hash, int row, long otherHash, int otherRow) {
        return ((long) Long.signum(hash - otherHash) << Integer.SIZE) + row - otherRow;
    }

    @Override
    public void close() {
        while (count > 0 && !hasFailed) {
            writePage(true);
        }
    }

    private void writePage(boolean isEnding) {
        hasFailed = true;
        PageShape shape = fullestPage();
        encode(shape);
        count -= shape.postings();
        System.arraycopy(hashes, shape.postings(), hashes, 0, count);
        System.arraycopy(rows, shape.postings(), rows, 0, count);
        System.arraycopy(ranks, shape.postings(), ranks, 0, count);
        if (object == null) {
            object = output.takeObject();
            groupOffset = object.size();
            groupPages = 0;
        }
        boolean isLast = isEnding && count == 0;
        Extent written = object.writeSection(page, isLast ? shape.bytes() : PageShape.PAGE_BYTES);
        output.count(column, shape.postings());
        if (isLast || ++groupPages == PageShape.GROUP_PAGES) {
            output.addGroup(
                    column, shape.lastHash(), new Extent(written.object(), groupOffset, object.size() - groupOffset));
            output.giveBack(object);
            object = null;
        }
        hasFailed = false;
    }

    private PageShape fullestPage() {
        long allRows = 0;
        for (int i = 0; i < count; i++) {
            allRows |= rows[i];
        }
        int fitting = 1;
        for (int most = count; fitting < most; ) {
            int middle = (fitting + most + 1) >>> 1;
            if (shapeOf(middle, allRows).bytes() <= PageShape.PAGE_BYTES) {
                fitting = middle;
            } else {
                most = middle - 1;
            }
        }
        return shapeOf(fitting, allRows);
    }

    private PageShape shapeOf(int postings, long allRows) {
        return new PageShape(
                postings, ranks[postings - 1] - ranks[0] + 1, Bits.width(allRows), hashes[0], hashes[postings - 1]);
    }

    private void encode(PageShape shape) {
        Arrays.fill(page, (byte) 0);
        shape.writeTo(page);
        encodeStarts(shape);
        int lowBits = shape.lowBits();
        encodeHighs(shape.distinct(), lowBits);
        int rowsOffset = Bits.pack(hashes, shape.distinct(), lowBits, page, shape.lowsOffset());
        Bits.pack(rows, shape.postings(), shape.rowBits(), page, rowsOffset);
    }

    /** Also overwrites the page's hashes with their distinct distances from the first. */
    private void encodeStarts(PageShape shape) {
        long firstHash = shape.firstHash();
        int postings = shape.postings();
        if (shape.distinct() == postings) {
            for (int i = 0; i < postings; i++) {
                hashes[i] -= firstHash;
            }
            return;
        }
        int starts = shape.startsOffset();
        int firstRank = ranks[0];
        int before = -1;
        for (int from = 0; from < postings; from += Long.SIZE) {
            long word = 0;
            for (int i = from, to = Math.min(postings, from + Long.SIZE); i < to; i++) {
                int place = ranks[i] - firstRank;
                hashes[place] = hashes[i] - firstHash;
                word |= (long) (place - before) << i;
                before = place;
            }
            Bits.putWord(page, starts + from / Byte.SIZE, word);
        }
    }

    private void encodeHighs(int distinct, int lowBits) {
        long word = 0;
        int wordNumber = 0;
        for (int i = 0; i < distinct; i++) {
            int bit = (int) (hashes[i] >>> lowBits) + i;
            if (bit >>> 6 != wordNumber) {
                Bits.putWord(page, PageShape.HEADER_BYTES + Long.BYTES * wordNumber, word);
                word = 0;
                wordNumber = bit >>> 6;
            }
            word |= 1L << bit;
        }
        Bits.putWord(page, PageShape.HEADER_BYTES + Long.BYTES * wordNumber, word);
    }
}
