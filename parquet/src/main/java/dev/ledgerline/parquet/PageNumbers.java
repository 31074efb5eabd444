package dev.ledgerline.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongSupplier;

/**
 * Decodes Parquet's two codes for a series of numbers, one number at a time, so that no count in a damaged page is ever
 * allocated. Damage may throw any unchecked exception.
 */
final class PageNumbers {
    private PageNumbers() {}

    static long varint(ByteBuffer bytes) {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes.get();
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    /** Number {@code index} of those that lie in {@code packed} with {@code width} bits each, lowest bit first. */
    static long unpack(ByteBuffer packed, long index, int width) {
        long firstBit = index * width;
        int at = Math.toIntExact(firstBit >>> 3);
        long number = 0;
        for (int shift = -(int) (firstBit & 7); shift < width; shift += Byte.SIZE) {
            long next = packed.get(at++) & 0xFFL;
            number |= shift < 0 ? next >>> -shift : next << shift;
        }
        return width == Long.SIZE ? number : number & ((1L << width) - 1);
    }

    /** The mix of repeated and bit-packed runs. */
    static final class Runs implements LongSupplier {
        private final ByteBuffer bytes;
        private final int width;

        private ByteBuffer run;
        private boolean isPacked;
        private long length;
        private long next;

        Runs(ByteBuffer bytes, int width) {
            this.bytes = bytes;
            this.run = bytes;
            this.width = requireWidth(width, Integer.SIZE);
        }

        @Override
        public long getAsLong() {
            while (next == length) {
                long header = varint(bytes);
                long groups = Math.toIntExact(header >>> 1);
                isPacked = (header & 1) == 1;
                length = isPacked ? groups * Byte.SIZE : groups;
                next = 0;
                // Some writers leave the padding of the last group out.
                run = Pages.take(bytes, isPacked ? (int) Math.min(bytes.remaining(), groups * width) : (width + 7) / 8);
            }
            next++;
            return unpack(run, isPacked ? next - 1 : 0, width);
        }
    }

    /** Differences, packed in blocks of miniblocks. Sums wrap around, so those of 32 bits are right once cut. */
    static final class Deltas implements LongSupplier {
        private final ByteBuffer bytes;
        private final int miniblocks;
        private final int miniblockLength;
        private final int count;

        private ByteBuffer widths = ByteBuffer.allocate(0);
        private ByteBuffer miniblock;
        private int width;
        private int nextInMiniblock;
        private long leastDelta;
        private long value;
        private int given;

        Deltas(ByteBuffer bytes) {
            this.bytes = bytes;
            this.miniblock = bytes;
            int blockLength = Math.toIntExact(varint(bytes));
            miniblocks = Math.toIntExact(varint(bytes));
            miniblockLength = blockLength / miniblocks;
            nextInMiniblock = miniblockLength;
            count = Math.toIntExact(varint(bytes));
            value = zigzag();
        }

        /** The series at the position of {@code page}, which moves behind it. */
        static Deltas split(ByteBuffer page, int count) {
            Deltas series = new Deltas(page.slice().order(ByteOrder.LITTLE_ENDIAN));
            Deltas passed = new Deltas(page);
            if (passed.count < count) {
                throw new IllegalArgumentException("a page has too few values");
            }
            while (passed.given < passed.count) {
                passed.advance();
            }
            return series;
        }

        @Override
        public long getAsLong() {
            if (given >= count) {
                throw new IllegalArgumentException("a page has too few values");
            }
            advance();
            return value;
        }

        private void advance() {
            if (given++ == 0) {
                return;
            }
            if (nextInMiniblock >= miniblockLength) {
                if (!widths.hasRemaining()) {
                    leastDelta = zigzag();
                    widths = Pages.take(bytes, miniblocks);
                }
                width = requireWidth(widths.get(), Long.SIZE);
                miniblock = Pages.take(bytes, (int) Math.min(bytes.remaining(), (long) miniblockLength * width / 8));
                nextInMiniblock = 0;
            }
            value += leastDelta + unpack(miniblock, nextInMiniblock++, width);
        }

        private long zigzag() {
            long coded = varint(bytes);
            return coded >>> 1 ^ -(coded & 1);
        }
    }

    private static int requireWidth(int width, int most) {
        if (width < 0 || width > most) {
            throw new IllegalArgumentException("a page has numbers of " + width + " bits");
        }
        return width;
    }
}
