package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.LongVector;
import org.jspecify.annotations.Nullable;

/** Reads the checksums that entries state of their files. Not thread-safe. */
public final class StoredChecksums {
    private final BlockReader reader = new BlockReader();
    private final LongVector values = new LongVector();

    /** False only if no row of the run, live or dead, has one. */
    public static boolean mayBeIn(Run run) {
        return (run.hasManifest() ? run.manifest() : run.part(0).footer).sectionOf(StreamId.CHECKSUMS) >= 0;
    }

    public static @Nullable Long in(LongVector checksums, int row) {
        return row < checksums.size() && checksums.isPresent(row) ? checksums.get(row) : null;
    }

    public @Nullable Long read(Run run, int row) {
        if (!mayBeIn(run)) {
            return null;
        }
        Part part = run.part(run.partOf(row));
        int block = part.blockOf(row);
        int inBlock = row - part.blockFirstRow(block);
        reader.read(part, StreamId.CHECKSUMS, block, inBlock, inBlock + 1, values);
        return in(values, 0);
    }
}
