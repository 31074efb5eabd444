package dev.ledgerline.bench.model;

/**
 * A file's number is its position in the order of arrival and a revision. A merge replaces a file with the next
 * revision, which has a new path and the same bounds in the queried columns.
 */
public final class FileNumbers {
    private static final int POSITION_BITS = 40;
    private static final long DROPPED_REVISION = 255;

    private FileNumbers() {}

    public static long position(long number) {
        return number & ((1L << POSITION_BITS) - 1);
    }

    public static long rewritten(long number) {
        return number + (1L << POSITION_BITS);
    }

    /** A file that came and went near this position, and of which only a removal record is left. */
    public static long dropped(long position, long copy) {
        return position + ((DROPPED_REVISION + copy) << POSITION_BITS);
    }
}
