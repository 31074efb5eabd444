package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A column of the model table, with the awkward values of its type in ascending order. It shares no code with the
 * product.
 *
 * @param strangers literals that the column cannot hold
 */
record ModelColumn(String name, String type, boolean partition, List<Object> values, List<Object> strangers) {
    static final String LONG_TEXT = "abcdefghijklmnopqrstuvwxyz012345";

    private static final List<Object> LONGS = parse(
            "-9223372036854775808 -9007199254740993 -2 -1 0 1 2 3 9007199254740992 9007199254740993 9223372036854775807",
            BigDecimal::new);
    private static final List<Object> ODD_NUMBERS =
            parse("-1e50 -9223372036854775809 -0.001 1.5 1.255 9223372036854775808 1e50", BigDecimal::new);
    private static final List<Object> TEXTS = List.of(
            "",
            "a",
            "a'b\\",
            "ab",
            LONG_TEXT.substring(0, 31),
            LONG_TEXT,
            LONG_TEXT + "6",
            LONG_TEXT + "6789",
            LONG_TEXT + "\uDBFF\uDFFF",
            "b",
            "é".repeat(16),
            "é".repeat(17),
            "é".repeat(40),
            "\uFFFD",
            "😀".repeat(16),
            "😀".repeat(17));
    private static final List<Object> DATES =
            parse("1969-12-31 1970-01-01 2026-11-30 2026-12-01 2026-12-02", LocalDate::parse);
    private static final List<Object> TIMES = parse(
            "1969-12-31T23:59:59.999Z 1969-12-31T23:59:59.999500Z 2026-12-01T00:00:00Z 2026-12-01T08:00:00Z"
                    + " 2026-12-01T08:00:00.000001Z 2026-12-01T08:00:00.000999Z 2026-12-01T08:00:00.001Z"
                    + " 2026-12-01T08:00:00.002500Z",
            Instant::parse);

    static final List<ModelColumn> ALL = List.of(
            new ModelColumn("id", "long", false, LONGS, ODD_NUMBERS),
            new ModelColumn(
                    "price",
                    "decimal(10,2)",
                    false,
                    parse("-5.50 0.00 1.25 1.26 99999999.99", BigDecimal::new),
                    ODD_NUMBERS),
            new ModelColumn(
                    "wide",
                    "decimal(38,4)",
                    false,
                    parse(
                            "-9999999999999999999999999999999999.9999 -1.0000 0.0001 1844674407370955.1616 1844674407370955.1617 9999999999999999999999999999999999.9999",
                            BigDecimal::new),
                    ODD_NUMBERS),
            new ModelColumn(
                    "weight",
                    "double",
                    false,
                    parse("-Infinity -1.5 -0.0 0.0 4.9E-324 0.1 0.3 1.0E300 Infinity NaN", Double::valueOf),
                    List.of(0.2, -7.0)),
            new ModelColumn(
                    "ratio", "float", false, parse("-0.7 -0.0 0.0 0.1 0.7 3.0E38 NaN", Float::valueOf), List.of(0.2f)),
            new ModelColumn("note", "string", false, TEXTS, List.of("aa", LONG_TEXT + "5", "z")),
            new ModelColumn("fragile", "boolean", false, List.of(false, true), List.of()),
            new ModelColumn("due", "date", false, DATES, TIMES),
            new ModelColumn("seen", "timestamp", false, TIMES, DATES),
            new ModelColumn("day", "date", true, DATES, TIMES),
            new ModelColumn("region", "string", true, TEXTS.subList(1, 9), List.of("", "z")),
            new ModelColumn("shift", "timestamp", true, TIMES.subList(2, 6), TIMES));

    private static List<Object> parse(String words, Function<String, Object> parser) {
        return Stream.of(words.split(" ")).map(parser).toList();
    }

    /** SQL's order. */
    static int compare(Object a, Object b) {
        if (a instanceof String x) {
            return Arrays.compareUnsigned(x.getBytes(UTF_8), ((String) b).getBytes(UTF_8));
        } else if (a instanceof BigDecimal x) {
            return x.compareTo((BigDecimal) b);
        } else if (a instanceof Number x) {
            return Double.compare(x.doubleValue() + 0.0, ((Number) b).doubleValue() + 0.0);
        } else if (a instanceof Boolean x) {
            return x.compareTo((Boolean) b);
        }
        return instant(a).compareTo(instant(b));
    }

    private static Instant instant(Object time) {
        return time instanceof LocalDate date ? date.atStartOfDay().toInstant(ZoneOffset.UTC) : (Instant) time;
    }

    /** A bound as a writer that cuts bounds short would record it. */
    static Object cut(Object value) {
        if (value instanceof String text && text.codePointCount(0, text.length()) > 32) {
            return text.substring(0, text.offsetByCodePoints(0, 32));
        }
        return value instanceof Instant time ? time.truncatedTo(ChronoUnit.MILLIS) : value;
    }

    static String json(Object value) {
        boolean bare = value instanceof Boolean
                || value instanceof BigDecimal
                || (value instanceof Number number && Double.isFinite(number.doubleValue()));
        return bare ? value.toString() : new TextNode(value.toString()).toString();
    }

    static String sql(Object value) {
        if (value instanceof String text) {
            return "'" + text.replace("'", "''") + "'";
        } else if (value instanceof LocalDate) {
            return "DATE '" + value + "'";
        } else if (value instanceof Instant time) {
            return "TIMESTAMP '"
                    + time.atOffset(ZoneOffset.ofHours(-2)).toString().replace('T', ' ') + "'";
        }
        return value == null ? "NULL" : json(value).replace('"', '\'');
    }
}
