package dev.ledgerline.command;

import java.util.Locale;

/** Numbers of things, for people to read. */
public final class Counts {
    private Counts() {}

    /** Such as {@code 1 file} or {@code 2,000 files}. */
    public static String count(long number, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
    }
}
