package dev.ledgerline.parquet;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the {@code column=value/} folders in a data file's path. */
public final class HiveFolders {
    public static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    private HiveFolders() {}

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

    /** Unlike in a URL, a plus is itself, and so is a percent sign that starts no escape. */
    private static String unescape(String text) {
        return text.indexOf('%') < 0
                ? text
                : URLDecoder.decode(
                        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
