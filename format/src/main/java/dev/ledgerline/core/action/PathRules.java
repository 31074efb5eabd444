package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** What a path must be. Vacuum deletes files by these names, so none may lead out of the table's data. */
public final class PathRules {
    public static final int LONGEST_PATH_BYTES = 1024;
    private static final byte[] METADATA_FOLDER = JsonBuffer.literal("_ledgerline");

    private static final String NOT_TEXT = "is not valid Unicode of at most " + LONGEST_PATH_BYTES + " bytes";

    private PathRules() {}

    /** Refuses a path that did not come through the parser, if the parser would have. */
    public static void check(byte[] utf8, int length) {
        if (length > LONGEST_PATH_BYTES || !ByteSearch.isUtf8(utf8, 0, length)) {
            throw refusal(utf8, length, NOT_TEXT);
        }
        checkSteps(utf8, length);
    }

    /** Encodes the path into its token's bytes, or refuses it. */
    static void check(Token path) {
        if (!path.encode(LONGEST_PATH_BYTES)) {
            throw refusal(path.toString(), NOT_TEXT);
        }
        checkSteps(path.bytes, path.byteCount);
    }

    private static void checkSteps(byte[] path, int length) {
        if (NoteNames.isNote(path, length)) {
            throw refusal(path, length, "has the name of one of Ledgerline's own notes");
        }
        int start = 0;
        while (start <= length) {
            int end = ByteSearch.firstSlashOrNul(path, start, length);
            if (end < length && path[end] == 0) {
                throw refusal(path, length, "holds a NUL character");
            }
            checkStep(path, length, start, end);
            start = end + 1;
        }
    }

    private static void checkStep(byte[] path, int length, int start, int end) {
        if (start == 0 && end < length && (end == 0 || isScheme(path, end))) {
            throw refusal(path, length, "is absolute");
        }
        if (start == end || (end - start <= 2 && path[start] == '.' && path[end - 1] == '.')) {
            throw refusal(path, length, "has an empty, '.' or '..' step");
        }
        if (start == 0 && end == METADATA_FOLDER.length && Arrays.equals(path, 0, end, METADATA_FOLDER, 0, end)) {
            throw refusal(path, length, "lies under _ledgerline/, which holds the table's log");
        }
    }

    /** Whether the first step is like {@code s3a:}, {@code file:} or {@code C:}. */
    private static boolean isScheme(byte[] bytes, int end) {
        boolean scheme = bytes[end - 1] == ':' && Character.isLetter(bytes[0]);
        for (int at = 1; scheme && at < end - 1; at++) {
            scheme = Character.isLetterOrDigit(bytes[at]);
        }
        return scheme;
    }

    private static LedgerlineException refusal(byte[] path, int length, String fault) {
        return refusal(new String(path, 0, length, StandardCharsets.UTF_8), fault);
    }

    private static LedgerlineException refusal(String path, String fault) {
        return badRequest(
                "the path " + Token.excerpt(path) + " " + fault + ". Give the file's name under the table's folder.");
    }
}
