package dev.ledgerline.core.store;

/** Numbers in object names, spelled so that a listing is in order. */
public final class Ordinals {
    private static final int DIGITS = 12;
    private static final long LARGEST = 999_999_999_999L;

    private Ordinals() {}

    public static String ascending(long number) {
        String digits = Long.toString(number);
        return "0".repeat(DIGITS - digits.length()) + digits;
    }

    /** Lists the largest number first, so that one short listing finds the newest of a series. */
    public static String descending(long number) {
        return ascending(LARGEST - number);
    }

    public static long parseDescending(String digits) {
        return LARGEST - Long.parseLong(digits);
    }
}
