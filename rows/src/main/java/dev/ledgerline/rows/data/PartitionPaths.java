package dev.ledgerline.rows.data;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Hive's {@code column=value/} folders. They are for people: a table takes partition values from its log. */
public final class PartitionPaths {
    private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    /** With the file's own name these stay inside the limits of a file system's names and of a path in the log. */
    private static final int MAX_STEP_CHARACTERS = 200;

    private static final int MAX_FOLDER_CHARACTERS = 600;

    private PartitionPaths() {}

    /** A path that no other file has. It is all ASCII, so it does not depend on a machine's locale. */
    static String newPath(Map<String, @Nullable String> partitionValues) {
        StringBuilder path = new StringBuilder();
        partitionValues.forEach((column, value) -> {
            String step = escape(column) + "=" + (value == null ? NULL_VALUE : escape(value));
            if (step.length() <= MAX_STEP_CHARACTERS && path.length() + step.length() <= MAX_FOLDER_CHARACTERS) {
                path.append(step).append('/');
            }
        });
        return path + "part-" + UUID.randomUUID() + ".parquet";
    }

    /** The values that a path's folders state, by column name in any letter case. */
    public static Map<String, @Nullable String> valuesIn(String path) {
        Map<String, @Nullable String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String step : path.substring(0, path.lastIndexOf('/') + 1).split("/", -1)) {
            int sign = step.indexOf('=');
            if (sign > 0) {
                String value = step.substring(sign + 1);
                values.put(unescape(step.substring(0, sign)), value.equals(NULL_VALUE) ? null : unescape(value));
            }
        }
        return values;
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

    /** Unlike in a URL, a plus is itself, and so is a percent sign that starts no escape. */
    private static String unescape(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
