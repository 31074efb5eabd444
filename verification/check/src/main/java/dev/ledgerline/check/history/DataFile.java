package dev.ledgerline.check.history;

import java.time.LocalDate;

/**
 * A file's entry. No two entries have the same {@code size}, and the partition and statistics follow from it, so one
 * number tells which commit an entry came from and what a plan must say about it.
 */
public record DataFile(String path, long size) {
    public static final int DAYS = 16;

    /** Paths under this folder are added again after their removal, and have no data file. */
    public static final String REVIVED_FOLDER = "revived/";

    /** Large batches go under this folder, in a hashed layout, and have no data files either. */
    public static final String BULK_FOLDER = "bulk/";

    public static boolean hasDataFile(String path) {
        return !path.startsWith(REVIVED_FOLDER) && !path.startsWith(BULK_FOLDER);
    }

    public static LocalDate date(int day) {
        return LocalDate.of(2026, 12, 1).plusDays(day);
    }

    public int day() {
        return (int) (size % DAYS);
    }

    public boolean hasStatistics() {
        return draw(-1, 2000) != 0;
    }

    /** A number below {@code bound} that follows from the size, and is unrelated to that for another {@code purpose}. */
    long draw(int purpose, int bound) {
        return Math.floorMod(mix(mix(size) + purpose), bound);
    }

    /** The sum of these over a plan stands for the plan, in any order. */
    public long digest() {
        return mix(mix(size) + path.hashCode());
    }

    private static long mix(long value) {
        long mixed = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 29)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }
}
