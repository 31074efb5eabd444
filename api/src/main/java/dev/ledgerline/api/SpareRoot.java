package dev.ledgerline.api;

import dev.ledgerline.api.schema.TableDefinition;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the folder in which a table keeps a spare of each imported file: a hard link or a copy. Plans give it as the
 * {@code root} of a file that may have left the table's read-only root. It ends with that root's path, so both are known
 * to name the same file.
 */
public final class SpareRoot {
    /** The property by which an import notes that the root's writers may give a file's name to another. */
    public static final String REUSES_NAMES = "rootReusesNames";

    private static final String FOLDER = "_ledgerline/imported";
    private static final String S3 = "s3://";
    private static final Pattern SPARE = Pattern.compile(".*/" + FOLDER + "(-s3)?/(.*)", Pattern.DOTALL);

    private SpareRoot() {}

    /** If so, a file in the root stands for its entry only if that has no spare. */
    public static boolean reusesNames(TableDefinition table) {
        return Boolean.parseBoolean(table.properties().get(REUSES_NAMES));
    }

    /** Whether this is an absolute path, or a folder on S3. */
    public static boolean isLocation(String text) {
        return text.startsWith("/") || text.startsWith(S3);
    }

    /** Relative to the table's folder, for a root that {@linkplain #isLocation is a location}. */
    public static String folderFor(String root) {
        return FOLDER + (root.startsWith(S3) ? "-s3/" + root.substring(S3.length()) : root);
    }

    /** Where the table in {@code location} would keep the spare of a file that a plan gave with this {@code root}. */
    public static String of(String root, String location) {
        String original = Objects.requireNonNull(original(root));
        return isLocation(original) ? location + "/" + folderFor(original) : root;
    }

    /** The read-only root for which a file's {@code root} stands. */
    public static @Nullable String original(@Nullable String root) {
        if (root == null || !root.contains(FOLDER)) {
            return root;
        }
        Matcher spare = SPARE.matcher(root);
        return spare.matches() ? (spare.group(1) == null ? "/" : S3) + spare.group(2) : root;
    }
}
