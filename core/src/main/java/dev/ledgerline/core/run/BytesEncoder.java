package dev.ledgerline.core.run;

/** Writes byte strings as a list, or as a list of the distinct ones and an id for each. Not thread-safe. */
final class BytesEncoder {
    /** Stands where the number of distinct values would. */
    static final int NO_DICTIONARY = 0;

    // If half of a block's values are repeats, about 16 of the first 256 are.
    private static final int SAMPLE_VALUES = 256;
    private static final int SAMPLE_REPEATS = 4;
    private static final int SLICE_BITS = 12;

    private final ValueDictionary dictionary = new ValueDictionary();
    private final LongScratch ids = new LongScratch();
    private final LongScratch lengths = new LongScratch();
    private final ByteSink text = new ByteSink(0);
    private int[] firstRows = {};

    /** By a hash of its start. Never cleared, since an entry is only a guess that is checked. */
    private int[] positionOfSlice = {};

    private int[] listedRows = {};
    private int listedCount;
    private int sharedBytes;

    void write(BytesVector values, int[] rows, int count, ByteSink out) {
        long[] valueIds = ids.of(count);
        boolean usesDictionary = numberValues(values, rows, count, valueIds);
        listedRows = usesDictionary ? firstRows : rows;
        listedCount = usesDictionary ? dictionary.values().size : count;
        out.writeVarint(usesDictionary ? listedCount : NO_DICTIONARY);
        writeList(values, listedRows, listedCount, out);
        if (usesDictionary) {
            BitPacking.write(valueIds, count, out);
        }
    }

    /** Of the values that were written last; with a dictionary, only the distinct ones need comparing. */
    Vector.Extremes extremes(BytesVector values) {
        return values.extremes(listedRows, listedCount, sharedBytes);
    }

    /** Gives up once more than half of the values are distinct, or the first few suggest that they are. */
    private boolean numberValues(BytesVector values, int[] rows, int count, long[] valueIds) {
        dictionary.clear();
        if (count >= SAMPLE_VALUES && positionOfSlice.length == 0) {
            positionOfSlice = new int[1 << SLICE_BITS];
        }
        if (firstRows.length < count / 2) {
            firstRows = new int[count / 2];
        }
        int distinct = 0;
        for (int i = 0; i < count; i++) {
            int id = count < SAMPLE_VALUES
                    ? dictionary.idOf(values.data, values.starts[rows[i]], values.lengths[rows[i]])
                    : idOf(values, rows, i, valueIds);
            if (id == distinct) {
                if (id == count / 2 || (id == SAMPLE_VALUES && i < SAMPLE_VALUES + SAMPLE_REPEATS)) {
                    return false;
                }
                firstRows[distinct++] = rows[i];
            }
            valueIds[i] = id;
        }
        return true;
    }

    /** Values that were decoded from a dictionary share slices, and one that was seen need not be hashed again. */
    private int idOf(BytesVector values, int[] rows, int position, long[] valueIds) {
        int start = values.starts[rows[position]];
        int length = values.lengths[rows[position]];
        int slot = (start * 0x9E3779B9) >>> (Integer.SIZE - SLICE_BITS);
        int earlier = positionOfSlice[slot];
        if (earlier < position && values.starts[rows[earlier]] == start && values.lengths[rows[earlier]] == length) {
            return (int) valueIds[earlier];
        }
        positionOfSlice[slot] = position;
        return dictionary.idOf(values.data, start, length);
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
        Compression.write(text.bytes, text.size, out);
    }
}
