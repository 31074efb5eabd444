package dev.ledgerline.core.keys;

/** A position among the postings of one page, which it reads as they lie. Not thread-safe. */
final class PageDecoder {
    private byte[] bytes = {};
    private PageShape shape = new PageShape(0, 0, 0, -1, -1);
    private int lowBits;
    private int highs;
    private int starts;
    private int lows;
    private int rows;

    private int posting;
    /** Which of the distinct hashes the posting has, and that one's bit among the highs. */
    private int rank;

    private int highBit;
    private long hash;

    /** Moves to the first posting of a page. False if no writer could have produced the page. */
    boolean open(byte[] array, int start, int length) {
        if (length < PageShape.HEADER_BYTES) {
            return false;
        }
        shape = PageShape.readFrom(array, start);
        if (!shape.isPossible() || shape.bytes() > length) {
            return false;
        }
        bytes = array;
        lowBits = shape.lowBits();
        highs = start + PageShape.HEADER_BYTES;
        starts = start + shape.startsOffset();
        lows = start + shape.lowsOffset();
        rows = start + shape.rowsOffset();
        posting = 0;
        rank = 0;
        highBit = 0;
        hash = shape.firstHash();
        int lastRank = shape.distinct() - 1;
        int lastBit = (int) ((shape.lastHash() - hash) >>> lowBits) + lastRank;
        return isBitmapOfAllHashes(highs, starts)
                && (starts == lows || isBitmapOfAllHashes(starts, lows))
                && postingOf(lastRank) < shape.postings()
                && Bits.word(bytes, starts - Long.BYTES) >>> lastBit == 1
                && hashAt(0, 0) == hash
                && hashAt(lastRank, lastBit) == shape.lastHash();
    }

    PageShape shape() {
        return shape;
    }

    long hash() {
        return hash;
    }

    int row() {
        return (int) Bits.get(bytes, rows, posting, shape.rowBits());
    }

    boolean next() {
        if (posting + 1 >= shape.postings()) {
            return false;
        }
        posting++;
        if (starts == lows || Bits.get(bytes, starts, posting, 1) == 1) {
            nextHash();
        }
        return true;
    }

    /** Moves to the first posting whose hash is not below {@code target}, which must not be above the page's last. */
    void skipTo(long target) {
        if (hash >= target) {
            return;
        }
        // A hash has as many zeros before its bit as its high part says.
        long zeros = (target - shape.firstHash()) >>> lowBits;
        while (true) {
            int wordEnd = (highBit + 1) | (Long.SIZE - 1);
            int ones = Long.bitCount(highsFrom(highBit + 1));
            if (wordEnd - rank - ones >= zeros) {
                break;
            }
            rank += ones;
            highBit = wordEnd;
        }
        do {
            nextHash();
        } while (hash < target);
        posting = postingOf(rank);
    }

    /** Decodes the whole page, and returns the position in it. */
    int decode(long[] hashes, int[] rowNumbers) {
        int found = 0;
        for (int at = highs; at < starts; at += Long.BYTES) {
            for (long word = Bits.word(bytes, at); word != 0; word &= word - 1) {
                hashes[found] = hashAt(found, (at - highs) * Byte.SIZE + Long.numberOfTrailingZeros(word));
                found++;
            }
        }
        // From the end, so that no hash is overwritten before it has been spread.
        for (int i = shape.postings() - 1; i >= found; i--) {
            hashes[i] = hashes[found - 1];
            found -= bytes[starts + (i >>> 3)] >>> (i & 7) & 1;
        }
        int rowBits = shape.rowBits();
        for (int i = 0; i < shape.postings(); i++) {
            rowNumbers[i] = (int) Bits.get(bytes, rows, i, rowBits);
        }
        return posting;
    }

    private void nextHash() {
        int bit = highBit + 1;
        while (highsFrom(bit) == 0) {
            bit = (bit | (Long.SIZE - 1)) + 1;
        }
        highBit = bit + Long.numberOfTrailingZeros(highsFrom(bit));
        hash = hashAt(++rank, highBit);
    }

    /** The bits from {@code bit} to the end of its word. */
    private long highsFrom(int bit) {
        return Bits.word(bytes, highs + (bit >>> 6 << 3)) >>> bit;
    }

    private long hashAt(int ofRank, int bit) {
        return shape.firstHash() + ((long) (bit - ofRank) << lowBits | Bits.get(bytes, lows, ofRank, lowBits));
    }

    private int postingOf(int ofRank) {
        if (starts == lows) {
            return ofRank;
        }
        int left = ofRank;
        int at = starts;
        for (; Long.bitCount(Bits.word(bytes, at)) <= left; at += Long.BYTES) {
            left -= Long.bitCount(Bits.word(bytes, at));
        }
        long word = Bits.word(bytes, at);
        for (; left > 0; left--) {
            word &= word - 1;
        }
        return (at - starts) * Byte.SIZE + Long.numberOfTrailingZeros(word);
    }

    private boolean isBitmapOfAllHashes(int from, int to) {
        int ones = 0;
        for (int at = from; at < to; at += Long.BYTES) {
            ones += Long.bitCount(Bits.word(bytes, at));
        }
        return ones == shape.distinct() && (bytes[from] & 1) == 1;
    }
}
