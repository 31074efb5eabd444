package dev.ledgerline.core.pack;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sizes of some files of one run.
 *
 * @param partitions the small files by their partition values as JSON; empty unless upkeep is automatic
 * @param isPartial whether partitions with few files were left out, to bound memory
 */
record Tally(
        @Tag("b") long bytes,
        @Tag("s") long smallFiles,
        @Tag("p") Map<String, Tiers> partitions,
        @Tag("x") boolean isPartial) {
    static final Tally NONE = new Tally(0, 0, Map.of(), false);
    private static final int MOST_PARTITIONS = 512;
    private static final int PARTITION_BYTES = 200;

    long retainedBytes() {
        return partitions.keySet().stream()
                .mapToLong(values -> PARTITION_BYTES + values.length())
                .sum();
    }

    /** Whether so many partitions have been packed that those left out should take their place. */
    boolean isUsedUp() {
        return isPartial && partitions.size() < MOST_PARTITIONS / 2;
    }

    /** Changes a tally by the rows that it is shown. Not thread-safe. */
    static final class Counter {
        private final PackingPolicy policy;
        private final Map<String, Tiers.Sum> partitions = new HashMap<>();
        private long bytes;
        private long smallFiles;
        private boolean isPartial;

        Counter(PackingPolicy policy, Tally start) {
            this.policy = policy;
            this.bytes = start.bytes;
            this.smallFiles = start.smallFiles;
            this.isPartial = start.isPartial;
            start.partitions.forEach((values, tiers) -> partitions.put(values, new Tiers.Sum().add(tiers)));
        }

        /** @param sign 1 to add the rows, and -1 to take them away */
        Counter count(Run run, RoaringBitmap rows, int sign) {
            if (rows.isEmpty()) {
                return this;
            }
            PartitionTexts texts = new PartitionTexts();
            for (EntryCursor file = run.entries(rows); file.advance(); ) {
                bytes += sign * file.size();
                if (policy.settings().isSmall(file.size())) {
                    smallFiles += sign;
                    if (policy.settings().isAutomatic()) {
                        countIn(texts.of(file), file, sign);
                    }
                }
            }
            return this;
        }

        private void countIn(String partition, EntryCursor file, int sign) {
            Tiers.Sum sum = partitions.computeIfAbsent(partition, values -> new Tiers.Sum());
            sum.add(policy.tierOf(file.size()), file.size(), file.row(), sign);
            if (sign < 0 && sum.files() <= 0) {
                partitions.remove(partition);
            } else if (partitions.size() == 2 * MOST_PARTITIONS) {
                isPartial = true;
                partitions.entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                entry -> entry.getValue().files()))
                        .limit(MOST_PARTITIONS)
                        .map(Map.Entry::getKey)
                        .toList()
                        .forEach(partitions::remove);
            }
        }

        Tally total() {
            Map<String, Tiers> totals = new TreeMap<>();
            partitions.forEach((values, sum) -> totals.put(values, sum.total()));
            return new Tally(bytes, smallFiles, totals, isPartial);
        }
    }
}
