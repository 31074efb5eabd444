package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;

/**
 * A page's header, from which the places of its four arrays follow. The distinct hashes are Elias-Fano coded, as
 * <b>highs</b> in unary and packed <b>lows</b>. <b>Starts</b> has a bit for each posting, set where a hash begins, and is
 * left out if all differ. The <b>rows</b> are packed.
 */
record PageShape(int postings, int distinct, int rowBits, long firstHash, long lastHash) {
    /** Every page has this size, but for the last of a group. */
    static final int PAGE_BYTES = 4096;

    static final int GROUP_PAGES = 64;
    static final int MAX_POSTINGS = 2048;
    static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final int ROW_BITS_SHIFT = 56;

    static PageShape readFrom(byte[] bytes, int start) {
        long first = Bits.word(bytes, start);
        long last = Bits.word(bytes, start + Long.BYTES);
        return new PageShape(
                (int) (first >>> KeyHash.BITS),
                (int) (last >>> KeyHash.BITS) & 0xFFFF,
                (int) (last >>> ROW_BITS_SHIFT),
                first & (KeyHash.END - 1),
                last & (KeyHash.END - 1));
    }

    void writeTo(byte[] bytes) {
        Bits.putWord(bytes, 0, firstHash | (long) postings << KeyHash.BITS);
        Bits.putWord(bytes, Long.BYTES, lastHash | (long) distinct << KeyHash.BITS | (long) rowBits << ROW_BITS_SHIFT);
    }

    boolean isPossible() {
        return distinct > 0
                && distinct <= postings
                && postings <= MAX_POSTINGS
                && rowBits < Integer.SIZE
                && firstHash <= lastHash;
    }

    int lowBits() {
        return Bits.width((lastHash - firstHash) / distinct / 2);
    }

    int startsOffset() {
        return HEADER_BYTES + Bits.bitmapBytes((int) ((lastHash - firstHash) >>> lowBits()) + distinct);
    }

    int lowsOffset() {
        return startsOffset() + (distinct == postings ? 0 : Bits.bitmapBytes(postings));
    }

    int rowsOffset() {
        return lowsOffset() + Bits.packedBytes(distinct, lowBits());
    }

    /** With the checksum, and without padding. */
    int bytes() {
        return rowsOffset() + Bits.packedBytes(postings, rowBits) + KeyObjects.CHECKSUM_BYTES;
    }
}
