package dev.ledgerline.api;

import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers by which a coordinator knows how old a keyed write is. Each holds a number of milliseconds. */
public final class TimeHeaders {
    /** In a reply: the coordinator's clock. */
    public static final String TIME = "Ledgerline-Time-Ms";

    /** When this copy was sent, by the coordinator's clock as far as the client knows it. */
    public static final String SENT = "Ledgerline-Sent-Ms";

    /** How long before this copy the first was sent. */
    public static final String AGE = "Ledgerline-Age-Ms";

    private static final Pattern MILLISECONDS = Pattern.compile("[0-9]{1,15}");

    private TimeHeaders() {}

    /** Empty if the value is absent or no such number. */
    public static OptionalLong parse(@Nullable String value) {
        return value != null && MILLISECONDS.matcher(value).matches()
                ? OptionalLong.of(Long.parseLong(value))
                : OptionalLong.empty();
    }
}
