package dev.ledgerline.core.plan;

import java.util.List;

/** How many files a plan has, and disjoint ranges that cover all paths and hold about as many of them each. */
public record Splits(long files, List<KeyRange> ranges) {
    /** A range, and the path that it shares with the next. */
    private static final int RANGE_BYTES = 72;

    public long retainedBytes() {
        return ranges.stream()
                .mapToLong(range ->
                        RANGE_BYTES + (range.to() == null ? 0 : range.to().length()))
                .sum();
    }
}
