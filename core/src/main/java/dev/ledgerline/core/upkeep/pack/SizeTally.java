package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sizes of some files of one run.
 *
 * @param partitions the small files by {@link PartitionTexts#keyOf}; empty unless upkeep is automatic
 * @param isPartial whether partitions with few files were left out, to bound memory
 */
record SizeTally(
        @Tag("b") long bytes,
        @Tag("s") long smallFiles,
        @Tag("p") Map<String, Tiers> partitions,
        @Tag("x") boolean isPartial) {
    static final SizeTally NONE = new SizeTally(0, 0, Map.of(), false);
    static final int MOST_PARTITIONS = 1024;

    /** A map's entry, its key and its {@link Tiers}. */
    static final int PARTITION_BYTES = 300;

    long retainedBytes() {
        return (long) PARTITION_BYTES * partitions.size();
    }

    /** Whether so many of its {@code places} are free that the partitions left out should take them. */
    boolean isUsedUp(int places) {
        return isPartial && 2 * partitions.size() < places;
    }

    /** Keeps the partitions with the most files. */
    SizeTally within(int places) {
        if (partitions.size() <= places) {
            return this;
        }
        Map<String, Tiers> kept = new TreeMap<>(partitions);
        keepFullest(kept, tiers -> tiers.filesFrom(0), places);
        return new SizeTally(bytes, smallFiles, kept, true);
    }

    /** Ties go by the key, so that like runs keep the same partitions, and their few files of each add up. */
    private static <T> void keepFullest(Map<String, T> partitions, ToLongFunction<T> files, int places) {
        partitions.entrySet().stream()
                .sorted(Comparator.<Map.Entry<String, T>>comparingLong(entry -> -files.applyAsLong(entry.getValue()))
                        .thenComparing(Map.Entry::getKey))
                .skip(places)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(partitions::remove);
    }

    /** Changes a tally by the rows that it is shown. Not thread-safe. */
    static final class Counter {
        private final PackingPolicy policy;
        private final Map<String, Tiers.Sum> partitions = new HashMap<>();
        private long bytes;
        private long smallFiles;
        private boolean isPartial;

        Counter(PackingPolicy policy, SizeTally start) {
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
                        countIn(texts.keyOf(file), file, sign);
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
                keepFullest(partitions, Tiers.Sum::files, MOST_PARTITIONS);
            }
        }

        SizeTally total() {
            Map<String, Tiers> totals = new TreeMap<>();
            partitions.forEach((values, sum) -> totals.put(values, sum.total()));
            return new SizeTally(bytes, smallFiles, totals, isPartial);
        }
    }
}
