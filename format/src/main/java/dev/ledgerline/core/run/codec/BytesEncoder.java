package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** Writes byte strings as a list, or as a list of the distinct ones and an id for each. Not thread-safe. */
final class BytesEncoder {
    /** Stands where the number of distinct values would. */
    static final int NO_DICTIONARY = 0;

    // If half of a block's values are repeats, about 16 of the first 256 are.
    private static final int SAMPLE_VALUES = 256;
    private static final int SAMPLE_REPEATS = 4;
    /** If half of a tile's values are repeats, there is nearly always one among so many. */
    private static final int TILE_SAMPLE_VALUES = 16;

    /** Sparse, because a collision costs a mispredicted branch. */
    private static final int SLOTS_PER_VALUE = 4;

    private final LongScratch ids = new LongScratch();
    private final LongScratch lengths = new LongScratch();
    private final PackedLetters letters = new PackedLetters();
    private final ByteSink text = new ByteSink(0);
    private int[] firstRows = {};

    /** Open addressing: an id plus one, or zero where free. */
    private int[] slots = {};

    private int[] listedRows = {};
    private int listedCount;
    private int sharedBytes;

    void write(BytesVector values, int[] rows, int count, ByteSink out) {
        long[] valueIds = ids.of(count);
        int distinct = numberValues(values, rows, count, valueIds);
        boolean usesDictionary = distinct != NO_DICTIONARY;
        listedRows = usesDictionary ? firstRows : rows;
        listedCount = usesDictionary ? distinct : count;
        out.writeVarint(distinct);
        writeList(values, listedRows, listedCount, out);
        if (usesDictionary) {
            BitPacking.write(valueIds, count, out);
        }
    }

    /** Of the values that were written last; with a dictionary, only the distinct ones need comparing. */
    Vector.Extremes extremes(BytesVector values) {
        return values.extremes(listedRows, listedCount, sharedBytes);
    }

    /** Counts the distinct values. Gives up once more than half are, or the first few suggest that they are. */
    private int numberValues(BytesVector values, int[] rows, int count, long[] valueIds) {
        int slotCount = Integer.highestOneBit(count) * SLOTS_PER_VALUE;
        if (slots.length < slotCount) {
            slots = new int[slotCount];
        }
        Arrays.fill(slots, 0, slotCount, 0);
        if (firstRows.length < count / 2) {
            firstRows = new int[count / 2];
        }
        int distinct = 0;
        for (int i = 0; i < count; i++) {
            // Values that were decoded from a dictionary share slices.
            if (i > 0
                    && values.starts[rows[i]] == values.starts[rows[i - 1]]
                    && values.lengths[rows[i]] == values.lengths[rows[i - 1]]) {
                valueIds[i] = valueIds[i - 1];
                continue;
            }
            int slot = slotOf(values, rows[i], slotCount - 1);
            if (slots[slot] == 0) {
                if (distinct == count / 2
                        || (distinct == TILE_SAMPLE_VALUES && i == distinct && count <= RunFormat.TILE_ROWS)
                        || (distinct == SAMPLE_VALUES && i < SAMPLE_VALUES + SAMPLE_REPEATS)) {
                    return NO_DICTIONARY;
                }
                firstRows[distinct++] = rows[i];
                slots[slot] = distinct;
            }
            valueIds[i] = slots[slot] - 1L;
        }
        return distinct;
    }

    private int slotOf(BytesVector values, int row, int mask) {
        byte[] data = values.data;
        int start = values.starts[row];
        int length = values.lengths[row];
        int slot = hash(data, start, length) & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int other = firstRows[slots[slot] - 1];
            if (values.lengths[other] == length && ShortBytes.equal(data, values.starts[other], data, start, length)) {
                break;
            }
        }
        return slot;
    }

    /** Values that repeat are mostly short, and those take one multiplication. */
    private static int hash(byte[] data, int start, int length) {
        if (length > 2 * Long.BYTES) {
            return (int) Hashes.of(data, start, length);
        }
        long last = length > Long.BYTES ? LittleEndian.getLong(data, start + length - Long.BYTES) : 0;
        long mixed = ShortBytes.firstWord(data, start, length) ^ Long.rotateLeft(last, 29);
        return (int) (((mixed ^ mixed >>> Integer.SIZE) * 0x9E3779B97F4A7C15L) >>> 40);
    }

    private void writeList(BytesVector values, int[] rows, int count, ByteSink out) {
        int shared = values.sharedPrefix(rows, count);
        sharedBytes = shared;
        long[] rests = lengths.of(count);
        text.size = 0;
        for (int i = 0; i < count; i++) {
            int rest = values.lengths[rows[i]] - shared;
            rests[i] = rest;
            text.write(values.data, values.starts[rows[i]] + shared, rest);
        }
        Limits.checkSection(text.size + (long) shared * count);
        out.writeVarint(shared);
        out.write(values.data, values.starts[rows[0]], shared);
        BitPacking.write(rests, count, out);
        Compression.write(text.bytes, text.size, letters, out);
    }
}
