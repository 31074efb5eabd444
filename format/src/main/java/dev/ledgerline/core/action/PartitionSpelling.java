package dev.ledgerline.core.action;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The spellings of a partition value that every reader takes as the planner does. Plans give the text back as it was
 * committed, and Spark, DuckDB and Delta Lake's readers each cast it by rules of their own.
 */
enum PartitionSpelling {
    WHOLE("[+-]?[0-9]+", "Write a whole number in digits alone, such as 12."),
    NUMBER(
            "[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?|(?i:nan|[+-]?inf(inity)?)",
            "Write a number such as 12.5."),
    INSTANT(timestampWith("Z|[+-][0-9]{2}(:?[0-9]{2})?"), "Write a timestamp such as 2026-12-01T08:00:00Z."),
    LOCAL_TIME(
            timestampWith("Z|\\+00(:?00)?"),
            "Write a timestamp without an offset, such as 2026-12-01 08:00:00. Readers would drop the offset.");

    private final Pattern pattern;
    private final String advice;

    PartitionSpelling(String pattern, String advice) {
        this.pattern = Pattern.compile(pattern);
        this.advice = advice;
    }

    private static String timestampWith(String offset) {
        return "[+-]?[0-9-]+([T ][0-9]{2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]+)?(" + offset + ")?)?)?";
    }

    /** Null if readers agree on all that the type's codec accepts. */
    static @Nullable PartitionSpelling of(DataType type) {
        if (!(type instanceof Primitive primitive)) {
            return NUMBER;
        }
        return switch (primitive) {
            case BYTE, SHORT, INTEGER, LONG -> WHOLE;
            case FLOAT, DOUBLE -> NUMBER;
            case TIMESTAMP -> INSTANT;
            case TIMESTAMP_NTZ -> LOCAL_TIME;
            case BOOLEAN, DATE, STRING, BINARY -> null;
        };
    }

    /** @throws IllegalArgumentException with the advice, if {@code text} is spelled otherwise */
    void require(CharSequence text) {
        if (!pattern.matcher(text).matches()) {
            throw new IllegalArgumentException(advice);
        }
    }
}
