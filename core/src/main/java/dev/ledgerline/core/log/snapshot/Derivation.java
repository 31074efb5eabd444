package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.RunId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Works a newly saved bitmap of dead rows out from the deaths that this process has seen, so that no plan or commit
 * waits for the store to send it. The cache holds the means for as long as it likes. Thread-safe.
 *
 * @param before a run's dead rows just before the log adopted the bitmap
 * @param unsaved those of them that the bitmap lacks
 */
public record Derivation(DeadRows before, RoaringBitmap unsaved) {
    private record Key(RunId bitmap) {}

    /** For the same run, just before and after a rewrite. Reads nothing. */
    public static void note(Storage storage, DeadRows before, DeadRows after) {
        DeadRows.Saved saved = after.saved();
        if (saved != null && saved.checksum() != null && !saved.equals(before.saved())) {
            long bytes = before.recent().getLongSizeInBytes() + after.recent().getLongSizeInBytes();
            storage.resources().cache().put(new Key(saved.id()), new Derivation(before, after.recent()), bytes);
        }
    }

    /** The bytes that the store holds for {@code saved}, or null if they must be fetched. */
    static byte @Nullable [] objectOf(Storage storage, DeadRows.Saved saved) {
        Cache cache = storage.resources().cache();
        Derivation how = cache.glance(new Key(saved.id()));
        cache.remove(new Key(saved.id()));
        RoaringBitmap rows = how == null ? null : how.derive(cache);
        if (rows == null) {
            return null;
        }
        rows.runOptimize();
        byte[] object = Envelope.DEAD_ROWS.seal(rows);
        return rows.getCardinality() == saved.count() && Objects.equals(Envelope.checksumIn(object), saved.checksum())
                ? object
                : null;
    }

    private @Nullable RoaringBitmap derive(Cache cache) {
        RoaringBitmap rows = RoaringBitmap.andNot(before.recent(), unsaved);
        if (before.saved() == null) {
            return rows;
        }
        SavedRows atHand = cache.peekCostly(before.saved());
        RoaringBitmap earlier = atHand == null ? null : atHand.among(RoaringBitmap.bitmapOfRange(0, Integer.MAX_VALUE));
        return earlier == null ? null : RoaringBitmap.or(earlier, rows);
    }
}
