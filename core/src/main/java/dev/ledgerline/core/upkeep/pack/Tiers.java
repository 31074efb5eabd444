package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.core.envelope.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * Some small files of one partition.
 *
 * @param files how many lie in each of the {@link PackingPolicy}'s tiers
 * @param firstRow with {@code lastRow}, encloses them if they are of one run
 */
record Tiers(
        @Tag("n") List<Long> files,
        @Tag("b") long bytes,
        @Tag("f") int firstRow,
        @Tag("l") int lastRow) {
    long filesFrom(int tier) {
        return files.stream().skip(tier).mapToLong(count -> count).sum();
    }

    /** Adds files up. Not thread-safe. */
    static final class Sum {
        private final long[] files = new long[PackingPolicy.TIERS];
        private long bytes;
        private int firstRow = Integer.MAX_VALUE;
        private int lastRow;

        /** @param sign 1 to add the file, and -1 to take it away */
        void add(int tier, long fileBytes, int row, int sign) {
            files[tier] += sign;
            bytes += sign * fileBytes;
            firstRow = Math.min(firstRow, row);
            lastRow = Math.max(lastRow, row);
        }

        Sum add(Tiers more) {
            Arrays.setAll(files, tier -> files[tier] + more.files.get(tier));
            bytes += more.bytes;
            firstRow = Math.min(firstRow, more.firstRow);
            lastRow = Math.max(lastRow, more.lastRow);
            return this;
        }

        long files() {
            return Arrays.stream(files).sum();
        }

        Tiers total() {
            return new Tiers(Arrays.stream(files).boxed().toList(), bytes, firstRow, lastRow);
        }
    }
}
