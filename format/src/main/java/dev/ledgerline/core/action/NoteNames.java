package dev.ledgerline.core.action;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The names of the notes that writers and merges keep in a table's folder. Notes are deleted without asking the log, so
 * no commit may add such a name. Any other file beside them is a user's.
 */
public final class NoteNames {
    public static final String FOLDER = "_staging/";

    /** Begins the name of the rows that are staged for a merge. Those are no note, so the log is asked about them. */
    public static final String SOURCE = FOLDER + "source-";

    private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final String OF_A_WRITER = "write-\\d{15}-" + UUID;
    private static final String OF_A_MERGE =
            "\\d{12,}-\\p{XDigit}{32}/((stored|files)-" + UUID + "|(counts|matched|setback-\\d+)-\\d+|failure|stuck)";
    private static final Pattern NOTE = Pattern.compile(FOLDER + "(" + OF_A_WRITER + "|" + OF_A_MERGE + ")");

    private NoteNames() {}

    public static boolean isNote(String path) {
        return NOTE.matcher(path).matches();
    }

    public static boolean isSource(String path) {
        return path.matches(SOURCE + "[-\\p{XDigit}]+\\.parquet");
    }

    /** Decodes only the rare path that could be one. */
    static boolean isNote(byte[] utf8, int length) {
        return length > FOLDER.length()
                && utf8[0] == FOLDER.charAt(0)
                && isNote(new String(utf8, 0, length, StandardCharsets.UTF_8));
    }
}
