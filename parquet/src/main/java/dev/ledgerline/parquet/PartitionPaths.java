package dev.ledgerline.parquet;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Hive's {@code column=value/} folders. They are for people: a table takes partition values from its log. */
public final class PartitionPaths {
    /** With the file's own name these stay inside the limits of a file system's names and of a path in the log. */
    private static final int MAX_STEP_CHARACTERS = 200;

    private static final int MAX_FOLDER_CHARACTERS = 600;

    private PartitionPaths() {}

    /** The path of a new file. It is all ASCII, so it does not depend on a machine's locale. */
    public static String newPath(Map<String, @Nullable String> partitionValues, UUID file) {
        StringBuilder path = new StringBuilder();
        partitionValues.forEach((column, value) -> {
            String step = escape(column) + "=" + (value == null ? HiveFolders.NULL_VALUE : escape(value));
            if (step.length() <= MAX_STEP_CHARACTERS && path.length() + step.length() <= MAX_FOLDER_CHARACTERS) {
                path.append(step).append('/');
            }
        });
        return path + "part-" + file + ".parquet";
    }

    private static String escape(String text) {
        StringBuilder escaped = new StringBuilder();
        for (byte unit : text.getBytes(StandardCharsets.UTF_8)) {
            if (unit > 0 && (Character.isLetterOrDigit(unit) || unit == '-' || unit == '_' || unit == '.')) {
                escaped.append((char) unit);
            } else {
                escaped.append("%%%02X".formatted(unit & 0xFF));
            }
        }
        return escaped.toString();
    }
}
