package dev.ledgerline.bench.load;

import dev.ledgerline.api.LedgerlineException;
import java.util.stream.IntStream;

/** One of the load generators that share some work. */
public record Shard(int index, int count) {
    public Shard {
        if (index < 0 || index >= count) {
            throw LedgerlineException.badRequest("--shard must be from 0 to one less than --shards.");
        }
    }

    /** This shard's part of the numbers below {@code total}. */
    int[] shareOf(int total) {
        return IntStream.iterate(index, item -> item < total, item -> item + count)
                .toArray();
    }
}
