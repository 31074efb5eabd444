package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunRef;
import org.jspecify.annotations.Nullable;

/**
 * Paths that vacuum keeps out of the table.
 *
 * @param madeMillis when a tombstone was made, and null for all others
 * @param heldUntilMillis until when a second copy of a tombstone's deletes may land. Null if none can
 * @param concealedSlot at which an erasure put hashes in the place of its paths. Null while it has the paths themselves
 */
public record Claim(
        @Tag("r") RunRef ref,
        @Tag("s") Status status,
        @Tag("t") @Nullable Long madeMillis,
        @Tag("h") @Nullable Long heldUntilMillis,
        @Tag("c") @Nullable Long concealedSlot) {
    public enum Status {
        /** One vacuum may be deleting the files, and drops the claim when it is done. */
        @Tag("owned")
        OWNED,
        /** It can never be dropped, since a paused vacuum, a held-up delete or a paused writer may yet act on it. */
        @Tag("shared")
        SHARED,
        /** A shared claim whose files are gone. */
        @Tag("spent")
        SPENT,
        /** The files were deleted, and each path can be added once it has a file again and is no longer held. */
        @Tag("tombstone")
        TOMBSTONE
    }

    public Claim(RunRef ref, Status status) {
        this(ref, status, null, null, null);
    }

    public static Claim tombstone(RunRef paths, long nowMillis) {
        return new Claim(paths, Status.TOMBSTONE, nowMillis, null, null);
    }

    public boolean isConcealed() {
        return concealedSlot != null;
    }

    public boolean isTombstone() {
        return status == Status.TOMBSTONE;
    }

    /** Whether a vacuum may have files left to delete. */
    public boolean isUnfinished() {
        return status == Status.OWNED || status == Status.SHARED;
    }
}
