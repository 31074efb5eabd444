package dev.ledgerline.api;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The limit on a commit's {@link CommitOptions#mergeKey}. */
public final class MergeKey {
    private static final int MOST_CHARACTERS = 1024;

    /** That of an update, which matches each row with itself. */
    public static final List<String> OF_UPDATE = List.of();

    private MergeKey() {}

    /** Null if there are no columns, or too many to state. */
    public static @Nullable List<String> of(List<String> columns) {
        return columns.isEmpty() || isTooLong(columns) ? null : columns;
    }

    public static void requireValid(@Nullable List<String> columns) {
        if (columns != null
                && (columns.stream().anyMatch(Objects::isNull)
                        || isTooLong(columns)
                        || !StandardCharsets.UTF_8.newEncoder().canEncode(String.join(",", columns)))) {
            throw LedgerlineException.badRequest(
                    "The mergeKey must name columns, in at most " + MOST_CHARACTERS + " characters.");
        }
    }

    private static boolean isTooLong(List<String> columns) {
        return String.join(",", columns).length() > MOST_CHARACTERS;
    }
}
