package dev.ledgerline.core.run;

import org.jspecify.annotations.Nullable;

/**
 * The commit that removed a path. A merged run of removal records has it in each row: the version as the size, and the
 * complement of the date as the modification time, which in an action is never negative.
 */
public record RemovalDate(long version, long millis) {
    /** Null for a row as it was committed, or as an earlier release merged it. */
    public static @Nullable RemovalDate of(EntryCursor row) {
        return row.modificationTime() < 0 ? new RemovalDate(row.size(), ~row.modificationTime()) : null;
    }

    public long asModificationTime() {
        return ~millis;
    }
}
