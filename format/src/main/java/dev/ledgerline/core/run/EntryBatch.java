package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.ValueDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Some files of a plan as columns, each with the run and the row that lead to its statistics. The entries of a run are
 * adjacent, and in no order. Arrays are valid until the next change. Not thread-safe.
 */
public final class EntryBatch {
    /** A path may be written in whole words. */
    private static final int SLACK_BYTES = 2 * Long.BYTES;

    /** A power of two. */
    private static final int RECENT_PARTITIONS = 64;

    /** The entries {@code [from, to)} are rows of this run. */
    public record Stretch(Run run, int from, int to) {}

    private final List<Stretch> stretches = new ArrayList<>();
    private final ValueDictionary partitions = new ValueDictionary();
    private byte[] pathBytes = {};
    private int[] pathOffsets = {0};
    private long[] sizes = {};
    private long[] modificationTimes = {};
    private int[] partitionsAndFlags = {};
    private int[] rows = {};
    private int count;

    // Some ids of a part's dictionary, each at its lowest bits, and this batch's ids for them.
    private final int[] recentPartIds = new int[RECENT_PARTITIONS];
    private final int[] recentOwnIds = new int[RECENT_PARTITIONS];
    private @Nullable BytesVector recentDictionary;
    private @Nullable EntryCursor cursor;

    public int count() {
        return count;
    }

    /** All paths, one after another. */
    public byte[] pathBytes() {
        return pathBytes;
    }

    /** Where each path starts, and then where the last one ends. */
    public int[] pathOffsets() {
        return pathOffsets;
    }

    public long size(int entry) {
        return sizes[entry];
    }

    public long modificationTime(int entry) {
        return modificationTimes[entry];
    }

    /** See {@link RowBatch#DATA_CHANGE} and its neighbours. */
    public int flags(int entry) {
        return partitionsAndFlags[entry] & RowBatch.ALL_FLAGS;
    }

    /** The entry's place in {@link #partitionValues}. */
    public int partitionId(int entry) {
        return partitionsAndFlags[entry] >>> RunFormat.FLAG_BITS;
    }

    /** The distinct partition values as JSON text. It is the same object, with other content, after {@link #clear}. */
    public BytesVector partitionValues() {
        return partitions.values();
    }

    public int row(int entry) {
        return rows[entry];
    }

    /** They cover the batch, in order. A run may have several. */
    public List<Stretch> stretches() {
        return stretches;
    }

    /** The stretch's entries, in the order of their rows. */
    public int[] inRowOrder(Stretch stretch) {
        long[] keys = new long[stretch.to - stretch.from];
        Arrays.setAll(keys, i -> (long) rows[stretch.from + i] << Integer.SIZE | (stretch.from + i));
        Arrays.sort(keys);
        int[] entries = new int[keys.length];
        Arrays.setAll(entries, i -> (int) keys[i]);
        return entries;
    }

    /** Forgets the entries, and makes room for this many. */
    public void clear(int expectedEntries) {
        count = 0;
        stretches.clear();
        partitions.clear();
        recentDictionary = null;
        if (expectedEntries > rows.length) {
            grow(expectedEntries + expectedEntries / 8);
        }
    }

    /** Forgets the entries, and lets go of every run. */
    public void release() {
        clear(0);
        cursor = null;
    }

    /** Adds rows from the run's own pages. */
    public void addRows(Run run, RoaringBitmap chosen) {
        EntryCursor entry = cursor == null ? run.entries(chosen) : cursor.restart(run, chosen);
        cursor = entry;
        while (entry.advance()) {
            int partition = partitionIdOf(entry.partitionDictionary(), entry.partitionId());
            int length = entry.pathLength();
            int at = add(entry.row(), length, entry.size(), entry.modificationTime(), entry.flags(), partition);
            System.arraycopy(entry.pathBytes(), 0, pathBytes, at, length);
        }
        endStretch(run);
    }

    /** Becomes a copy of the entries {@code [from, to)} of another batch. */
    public void copy(EntryBatch source, int from, int to) {
        clear(to - from);
        for (Stretch stretch : source.stretches) {
            for (int i = Math.max(from, stretch.from); i < Math.min(to, stretch.to); i++) {
                int length = source.pathOffsets[i + 1] - source.pathOffsets[i];
                int partition = partitionIdOf(source.partitionValues(), source.partitionId(i));
                int at = add(
                        source.row(i), length, source.size(i), source.modificationTime(i), source.flags(i), partition);
                System.arraycopy(source.pathBytes, source.pathOffsets[i], pathBytes, at, length);
            }
            endStretch(stretch.run);
        }
    }

    /** Whether it is an imported file whose spare is to be read. */
    public boolean isSpared(int entry, ImportedFiles imported) {
        return (flags(entry) & RowBatch.EXTERNAL) != 0
                && imported.isSpared(pathBytes(), pathOffsets()[entry], pathOffsets()[entry + 1]);
    }

    public boolean hasVectors() {
        int all = 0;
        for (int i = 0; i < count; i++) {
            all |= partitionsAndFlags[i];
        }
        return RowBatch.hasVector(all);
    }

    public Run runOf(int entry) {
        int stretch = 0;
        while (stretches.get(stretch).to <= entry) {
            stretch++;
        }
        return stretches.get(stretch).run;
    }

    /** The id of these partition values, for {@link #add}. */
    public int partitionIdOf(byte[] text, int start, int length) {
        return partitions.idOf(text, start, length);
    }

    /**
     * Adds an entry, and returns where in {@link #pathBytes} the caller must put its path. Up to 16 bytes after that
     * may be overwritten. The caller ends with {@link #endStretch}.
     */
    public int add(int row, int pathLength, long size, long modificationTime, int flags, int partitionId) {
        if (count == rows.length) {
            grow(16 + 2 * count);
        }
        int at = pathOffsets[count];
        if (at + pathLength + SLACK_BYTES > pathBytes.length) {
            growPaths(at + pathLength);
        }
        rows[count] = row;
        sizes[count] = size;
        modificationTimes[count] = modificationTime;
        partitionsAndFlags[count] = partitionId << RunFormat.FLAG_BITS | flags;
        pathOffsets[++count] = at + pathLength;
        return at;
    }

    /** Says whose rows the entries since the last stretch are. */
    public void endStretch(Run run) {
        int from = stretches.isEmpty() ? 0 : stretches.get(stretches.size() - 1).to;
        if (count > from) {
            stretches.add(new Stretch(run, from, count));
        }
    }

    public long retainedBytes() {
        return pathBytes.length + 28L * rows.length + partitions.values().retainedBytes();
    }

    private int partitionIdOf(BytesVector dictionary, int id) {
        if (dictionary != recentDictionary) {
            recentDictionary = dictionary;
            Arrays.fill(recentPartIds, -1);
        }
        int slot = id & (RECENT_PARTITIONS - 1);
        if (recentPartIds[slot] != id) {
            recentPartIds[slot] = id;
            recentOwnIds[slot] = partitionIdOf(dictionary.data, dictionary.start(id), dictionary.length(id));
        }
        return recentOwnIds[slot];
    }

    /** Expects the other paths to be as long as these, unless these are very long. */
    private void growPaths(int usedBytes) {
        int usualBytes = Math.min(usedBytes / (count + 1) + 1, 256);
        int more = Math.max(usedBytes / 4, (rows.length - count - 1) * usualBytes);
        pathBytes = Arrays.copyOf(pathBytes, usedBytes + more + SLACK_BYTES);
    }

    private void grow(int capacity) {
        rows = Arrays.copyOf(rows, capacity);
        sizes = Arrays.copyOf(sizes, capacity);
        modificationTimes = Arrays.copyOf(modificationTimes, capacity);
        partitionsAndFlags = Arrays.copyOf(partitionsAndFlags, capacity);
        pathOffsets = Arrays.copyOf(pathOffsets, capacity + 1);
    }
}
