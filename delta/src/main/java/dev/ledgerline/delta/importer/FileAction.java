package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.delta.log.DeletionVector;
import dev.ledgerline.delta.log.LogPaths;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An add or a remove of the Delta log.
 *
 * @param name the file's literal name under the Delta table's folder, or null if it lies elsewhere
 */
record FileAction(
        boolean isAdd,
        JsonNode fields,
        @Nullable String name,
        @Nullable DeletionVector deleted) {
    private static final int LONGEST_KEY_BYTES = 1024;
    private static final Pattern COPY =
            Pattern.compile("\\.\\p{XDigit}{8}-\\p{XDigit}{4}-3[-\\p{XDigit}]{21}\\.parquet$");

    static FileAction of(String kind, JsonNode fields, String root) {
        String name = LogPaths.nameUnder(root, fields.path("path").asText(""));
        return new FileAction(kind.equals("add"), fields, name, DeletionVector.of(fields));
    }

    /**
     * The file's path in Ledgerline. Delta tells files apart by name and deletion vector, and a file with a vector
     * becomes a copy that is named after both, so this path identifies an action's file in both systems.
     */
    String path() {
        String path = name == null ? fields.path("path").asText() : name;
        return deleted == null ? path : path.replaceFirst("\\.parquet$", "") + "." + deleted.id() + ".parquet";
    }

    /** Whether the {@link #path} is that of a copy. */
    static boolean isCopy(String path) {
        return COPY.matcher(path).find();
    }

    byte[] key() {
        String path = path();
        byte[] key = path.getBytes(UTF_8);
        if (key.length == 0 || key.length > LONGEST_KEY_BYTES || path.indexOf('\0') >= 0) {
            throw LedgerlineException.badRequest("The Delta log has an action whose path is missing, holds NUL or is"
                    + " longer than " + LONGEST_KEY_BYTES + " bytes: '" + path + "'.");
        }
        return key;
    }
}
