package dev.ledgerline.core.keyset;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.keys.KeyCursor;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.runtime.Cores;
import java.util.List;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Joins a set's hashes with a run's, in one pass over both. The shorter list leads, and the other skips. */
final class HashJoin {
    private static final int HASHES_PER_PIECE = 2048;

    private HashJoin() {}

    /** Those of the {@code wanted} rows of {@code run} that have one of the hashes of {@code set}. */
    static RoaringBitmap rows(KeyIndex set, Run run, RoaringBitmap wanted, int column, Cores cores) {
        KeyIndex files = run.keys(column);
        RoaringBitmap all = new RoaringBitmap();
        long shorter = Math.min(set.count(), files.count());
        // Hashes are uniform, so equal ranges of them are equal work.
        int pieces = (int) ((shorter + HASHES_PER_PIECE - 1) / HASHES_PER_PIECE);
        long width = KeyHash.END / Math.max(1, pieces) + 1;
        cores.forEach(Cores.Priority.BULK, pieces, piece -> {
            long from = piece * width;
            RoaringBitmap found = files.count() < set.count()
                    ? ledByFiles(set, files, from, from + width)
                    : ledBySet(hashes(set, from, from + width), run, column);
            found.and(wanted);
            synchronized (all) {
                all.or(found);
            }
        });
        return all;
    }

    private static RoaringBitmap ledBySet(long[] hashes, Run run, int column) {
        RunKeys.prefetch(List.of(run.keys()), column, hashes);
        return run.keys(column).rowsWith(hashes);
    }

    private static long[] hashes(KeyIndex set, long from, long until) {
        LongStream.Builder hashes = LongStream.builder();
        KeyCursor key = set.cursor();
        for (boolean more = key.seek(from); more && key.hash() < until; more = key.seek(key.hash() + 1)) {
            hashes.add(key.hash());
        }
        return hashes.build().toArray();
    }

    private static RoaringBitmap ledByFiles(KeyIndex set, KeyIndex files, long from, long until) {
        RoaringBitmap found = new RoaringBitmap();
        KeyCursor wanted = set.cursor();
        KeyCursor held = files.cursor();
        for (boolean more = held.seek(from);
                more && held.hash() < until && wanted.seek(held.hash());
                more = held.next()) {
            if (wanted.hash() == held.hash()) {
                found.add(held.row());
            }
        }
        return found;
    }
}
