package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.LittleEndian;
import java.util.Arrays;

/**
 * Entries on their way into an index. Each lies in one piece, so that moving it costs one cache miss, and it can be
 * spilled as it is: a header, the partition ids, the packed texts and the interval. Not thread-safe.
 */
final class Records {
    private static final int SIZE = 4;
    private static final int TIME = 12;
    private static final int PATH_CODE = 20;
    private static final int PARTITION_CODE = 24;
    private static final int TEXT_BYTES = 28;
    private static final int PARTITION_IDS = 32;

    final ByteSink bytes;
    final Intervals keys;
    final int partitionColumns;
    private final int headerBytes;
    private int[] starts = new int[64];
    private long keyBytes;

    Records(Intervals emptyKeys, int partitionColumns, ByteSink bytes) {
        this.keys = emptyKeys;
        this.partitionColumns = partitionColumns;
        this.headerBytes = PARTITION_IDS + Short.BYTES * partitionColumns;
        this.bytes = bytes;
    }

    int count() {
        return keys.size();
    }

    long keyBytes() {
        return keyBytes;
    }

    /** Growing by steps would allocate three times as much. */
    void makeRoom(int records) {
        keys.makeRoom(records);
        starts = records + 1 < starts.length ? starts : Arrays.copyOf(starts, records + 2);
    }

    void clear() {
        bytes.size = 0;
        keys.clear();
        keyBytes = 0;
    }

    /** The caller then sets the partition ids in order, may {@link #setEntry}, and calls {@link #end}. */
    void begin(int row) {
        bytes.reserve(headerBytes + Integer.BYTES);
        LittleEndian.putInt(bytes.bytes, bytes.size, row);
        bytes.size += headerBytes;
    }

    void setPartitionId(int column, int id) {
        LittleEndian.putInt(bytes.bytes, starts[count()] + PARTITION_IDS + Short.BYTES * column, id);
    }

    /** The entry's two texts have been appended to {@link #bytes}. */
    void setEntry(long size, long modificationTime, int pathCode, int partitionCodeAndFlags) {
        int start = starts[count()];
        LittleEndian.putLong(bytes.bytes, start + SIZE, size);
        LittleEndian.putLong(bytes.bytes, start + TIME, modificationTime);
        LittleEndian.putInt(bytes.bytes, start + PATH_CODE, pathCode);
        LittleEndian.putInt(bytes.bytes, start + PARTITION_CODE, partitionCodeAndFlags);
    }

    void end(Intervals source, int number) {
        int start = starts[count()];
        LittleEndian.putInt(bytes.bytes, start + TEXT_BYTES, bytes.size - start - headerBytes);
        source.write(number, bytes);
        takeAppended();
    }

    /** Takes in the whole records that have been appended to {@link #bytes}. */
    void takeAppended() {
        for (int i = count(); starts[i] < bytes.size; i++) {
            if (i + 1 == starts.length) {
                starts = Arrays.copyOf(starts, starts.length + starts.length / 2);
            }
            int keyStart = textStart(i) + textBytes(i);
            starts[i + 1] = keys.addWritten(bytes.bytes, keyStart);
            keyBytes += starts[i + 1] - keyStart;
        }
    }

    int start(int i) {
        return starts[i];
    }

    int length(int i) {
        return starts[i + 1] - starts[i];
    }

    int row(int i) {
        return LittleEndian.getInt(bytes.bytes, starts[i]);
    }

    long size(int i) {
        return LittleEndian.getLong(bytes.bytes, starts[i] + SIZE);
    }

    long modificationTime(int i) {
        return LittleEndian.getLong(bytes.bytes, starts[i] + TIME);
    }

    int pathCode(int i) {
        return LittleEndian.getInt(bytes.bytes, starts[i] + PATH_CODE);
    }

    int partitionCodeAndFlags(int i) {
        return LittleEndian.getInt(bytes.bytes, starts[i] + PARTITION_CODE);
    }

    int partitionId(int i, int column) {
        return LittleEndian.getInt(bytes.bytes, starts[i] + PARTITION_IDS + Short.BYTES * column) & 0xFFFF;
    }

    int textStart(int i) {
        return starts[i] + headerBytes;
    }

    int textBytes(int i) {
        return LittleEndian.getInt(bytes.bytes, starts[i] + TEXT_BYTES);
    }
}
