package dev.ledgerline.core.log.snapshot;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** What the cache holds of a stored bitmap of dead rows. Immutable. */
interface SavedRows {
    /** Those of {@code rows} that are in the bitmap, for the caller to own. Null if they could not be read soundly. */
    @Nullable
    RoaringBitmap among(RoaringBitmap rows);

    long retainedBytes();
}
