package dev.ledgerline.api;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A point in one history of a table's log. A reply gives one, and a client sends the newest that it has seen.
 *
 * @param incarnation names the log; empty for one that began in format 1 or 2
 * @param digest the log's running digest at {@code slot}
 */
public record Position(String incarnation, long slot, long digest) {
    public static final String HEADER = "Ledgerline-Position";

    private static final Pattern TEXT = Pattern.compile("([0-9a-z]{0,64})-([0-9]{1,18})-([0-9a-f]{16})");

    /** Null if the text is absent, or is no position. */
    public static @Nullable Position parse(@Nullable String text) {
        Matcher parts = TEXT.matcher(text == null ? "" : text);
        return parts.matches()
                ? new Position(
                        parts.group(1), Long.parseLong(parts.group(2)), HexFormat.fromHexDigitsToLong(parts.group(3)))
                : null;
    }

    /** The later of the two. Incarnations have no order, so there it is {@code heard}. */
    public static Position newer(@Nullable Position known, Position heard) {
        return known != null && known.incarnation.equals(heard.incarnation) && known.slot > heard.slot ? known : heard;
    }

    @Override
    public String toString() {
        return incarnation + "-" + slot + "-" + HexFormat.of().toHexDigits(digest);
    }
}
