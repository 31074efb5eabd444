package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.LocalDisk;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one reader of whole rows from decoding the same blocks over and over. In a part without tiles, any row costs a block of every stream,
 * and of a wide table only a few rows fit in memory at once. So a block that is read in many small steps is first
 * turned into a {@link StagedBlock}. Thread-safe.
 */
public final class Staging implements AutoCloseable {
    /** Staging and reading back cost about half as much as this many more reads of a block. */
    private static final int READS_WORTH_STAGING = 24;

    /** One or two reads say nothing: they may be of scattered rows. */
    private static final int READS_BEFORE_STAGING = 2;

    /** Steps are taken side by side, so they do not quite arrive in order. */
    private static final int MOST_BLOCKS = 4;

    private record Key(RunId run, int firstRow) {}

    private static final class Use {
        int reads;

        @Nullable
        StagedBlock staged;
    }

    private final LocalDisk disk;

    // Guarded by this.
    private final Map<Key, Use> recent = new LinkedHashMap<>(2 * MOST_BLOCKS, 1, true);
    private boolean closed;

    public Staging(LocalDisk disk) {
        this.disk = disk;
    }

    /** Notes a read of these rows, and returns their block if it is staged or should be. */
    synchronized @Nullable StagedBlock forRead(BlockSlice slice, int[] rows) {
        if (closed) {
            return null;
        }
        Part part = slice.part();
        int start = part.blockFirstRow(slice.block());
        Use use = recent.computeIfAbsent(new Key(part.object.run, start), key -> new Use());
        keepOnly(MOST_BLOCKS);
        int step = rows[slice.to() - 1] + 1 - rows[slice.from()];
        int rest = start + part.blockRows(slice.block()) - rows[slice.from()];
        if (++use.reads > READS_BEFORE_STAGING && use.staged == null && rest / step >= READS_WORTH_STAGING) {
            use.staged = new StagedBlock(part, slice.block(), step, disk.newCacheFile());
        }
        return use.staged;
    }

    private void keepOnly(int blocks) {
        for (Iterator<Use> oldest = recent.values().iterator(); recent.size() > blocks; oldest.remove()) {
            StagedBlock staged = oldest.next().staged;
            if (staged != null) {
                staged.delete();
            }
        }
    }

    /** Frees the disk. Reads that are under way go on without it. */
    @Override
    public synchronized void close() {
        closed = true;
        keepOnly(0);
    }
}
