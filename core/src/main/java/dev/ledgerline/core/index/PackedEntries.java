package dev.ledgerline.core.index;

import dev.ledgerline.core.run.ByteSink;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.LittleEndian;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.ShortBytes;

/** Entries that have been copied out of their leaves, with their texts still packed. Threads may read it side by side. */
final class PackedEntries {
    private static final int TIME = 8;
    private static final int PATH_CODE = 16;
    private static final int PARTITION_CODE = 20;
    static final int HEADER_BYTES = 24;

    private final ByteSink out = new ByteSink(0);

    void makeRoom(int entries, int textBytesEach) {
        out.reserve(entries * (HEADER_BYTES + textBytesEach) + Long.BYTES);
    }

    /** Returns where the entry starts. */
    int begin(long size, long modificationTime, int pathCode, int partitionCodeAndFlags) {
        int start = out.size;
        out.reserve(HEADER_BYTES);
        LittleEndian.putLong(out.bytes, start, size);
        LittleEndian.putLong(out.bytes, start + TIME, modificationTime);
        LittleEndian.putInt(out.bytes, start + PATH_CODE, pathCode);
        LittleEndian.putInt(out.bytes, start + PARTITION_CODE, partitionCodeAndFlags);
        out.size = start + HEADER_BYTES;
        return start;
    }

    void addTexts(byte[] page, int start, int length) {
        out.reserve(length + Long.BYTES);
        out.write(page, start, length);
    }

    /** Adds the entries that start at {@code starts[from, to)}. Their rows begin at {@code rows[firstRow]}. */
    void unpack(TextShapes shapes, int[] starts, int from, int to, int[] rows, int firstRow, EntryBatch into) {
        byte[] bytes = out.bytes;
        ByteSink text = new ByteSink(0);
        int lastCode = -1;
        int lastStart = 0;
        int partition = 0;
        for (int i = from; i < to; i++) {
            int entry = starts[i];
            int pathCode = LittleEndian.getInt(bytes, entry + PATH_CODE);
            int codeAndFlags = LittleEndian.getInt(bytes, entry + PARTITION_CODE);
            int code = codeAndFlags >>> Leaf.FLAG_BITS;
            int start = entry + HEADER_BYTES + shapes.packedBytes(pathCode);
            int length = shapes.packedBytes(code);
            if (code != lastCode || ShortBytes.sharedPrefix(bytes, start, length, bytes, lastStart, length) < length) {
                text.reserve(shapes.length(code) + Long.BYTES);
                shapes.unpack(code, bytes, start, text.bytes, 0);
                partition = into.partitionIdOf(text.bytes, 0, shapes.length(code));
                lastCode = code;
                lastStart = start;
            }
            int at = into.add(
                    rows[firstRow + i - from],
                    shapes.length(pathCode),
                    LittleEndian.getLong(bytes, entry),
                    LittleEndian.getLong(bytes, entry + TIME),
                    codeAndFlags & RowBatch.ALL_FLAGS,
                    partition);
            shapes.unpack(pathCode, bytes, entry + HEADER_BYTES, into.pathBytes(), at);
        }
    }

    void clear() {
        out.size = 0;
    }
}
