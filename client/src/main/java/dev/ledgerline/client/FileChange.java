package dev.ledgerline.client;

import dev.ledgerline.api.CommitInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files whose rows show what a commit, or a part of a large append, has changed. Rows that are on both sides cancel
 * out. The others of {@code before} were deleted, and those of {@code after} inserted.
 *
 * @param addsSoFar how many of the commit's adds this change and those before it cover
 * @param key a deleted and an inserted row that agree in these columns, each a path through structs, are an update.
 *     Null if none is
 */
public record FileChange(
        CommitInfo commit,
        long addsSoFar,
        List<DataFile> before,
        List<DataFile> after,
        @Nullable List<List<String>> key) {
    public static final String TYPE = "_change_type";
    public static final String VERSION = "_commit_version";
    public static final String TIME = "_commit_timestamp";

    /** A row's {@link #TYPE}. */
    public static String typeOf(boolean isAfter, boolean isUpdate) {
        if (isUpdate) {
            return isAfter ? "update_postimage" : "update_preimage";
        }
        return isAfter ? "insert" : "delete";
    }

    public int files() {
        return before.size() + after.size();
    }

    public long bytes() {
        return before.stream().mapToLong(DataFile::size).sum()
                + after.stream().mapToLong(DataFile::size).sum();
    }

    /** Whether every row of its files has changed, so that none need be compared. */
    public boolean isOneSided() {
        return before.isEmpty() || after.isEmpty();
    }
}
