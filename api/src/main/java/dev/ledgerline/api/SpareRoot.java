package dev.ledgerline.api;

import org.jspecify.annotations.Nullable;

/**
 * Names the folder in which a table keeps a hard link to each imported file. Plans give it as the {@code root} of a file
 * that has left the table's read-only root. It ends with that root's path, so both are known to name the same file.
 */
public final class SpareRoot {
    private static final String FOLDER = "_ledgerline/imported";

    private SpareRoot() {}

    /** Relative to the table's folder, for a root that is an absolute path. */
    public static String folderFor(String root) {
        return FOLDER + root;
    }

    /** The read-only root for which a file's {@code root} stands. */
    public static @Nullable String original(@Nullable String root) {
        int start = root == null ? -1 : root.lastIndexOf("/" + FOLDER + "/");
        return root == null || start < 0 ? root : root.substring(start + 1 + FOLDER.length());
    }
}
