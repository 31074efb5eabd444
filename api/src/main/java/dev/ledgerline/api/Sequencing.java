package dev.ledgerline.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The work that only one coordinator can do, which it states in its replies so that clients take other work elsewhere.
 *
 * @param here commits a second to the tables that this coordinator sequences
 * @param everywhere commits a second to all tables
 */
public record Sequencing(long here, long everywhere) {
    public static final String HEADER = "Ledgerline-Sequencing";
    public static final Sequencing NONE = new Sequencing(0, 0);

    private static final Pattern VALUE = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

    /** Commits a second that take about half of a coordinator. */
    private static final int HEAVY = 500;

    /** A header that is absent or unreadable claims nothing. */
    public static Sequencing parse(@Nullable String header) {
        if (header == null) {
            return NONE;
        }
        Matcher value = VALUE.matcher(header);
        return value.matches() ? new Sequencing(Long.parseLong(value.group(1)), Long.parseLong(value.group(2))) : NONE;
    }

    public String toHeader() {
        return here + "/" + everywhere;
    }

    /** Whether it sequences more than twice its share, which fewer than half of so many coordinators can. */
    public boolean standsOutAmong(int coordinators) {
        return here * coordinators > 2 * everywhere;
    }

    /** Whether to keep all requests off it. The more others there are, the less it costs to do without it. */
    public boolean deservesSparingAmong(int coordinators) {
        return standsOutAmong(coordinators) && here * (coordinators - 1) >= HEAVY;
    }
}
