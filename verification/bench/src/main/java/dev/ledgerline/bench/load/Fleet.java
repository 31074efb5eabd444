package dev.ledgerline.bench.load;

import dev.ledgerline.api.LedgerlineException;
import java.util.Optional;

/**
 * One load generator's place among all of a run, and so its share of each kind of work. The writers' shards come first,
 * then the analysts', then the workers'. A kind that has no shards of its own is done by the writers'.
 */
public record Fleet(Shard self, int analysts, int workers) {
    public static final Fleet ALONE = new Fleet(new Shard(0, 1), 0, 0);

    public Fleet {
        if (analysts < 0 || workers < 0 || (long) analysts + workers >= self.count()) {
            throw LedgerlineException.badRequest(
                    "--analyst-shards and --worker-shards must not be negative, and must leave a shard for the writers.");
        }
    }

    /** The first shard opens and commits the merges, and redoes lost tasks. */
    boolean leads() {
        return self.index() == 0;
    }

    Optional<Shard> amongWriters() {
        return among(0, self.count() - analysts - workers);
    }

    Optional<Shard> amongAnalysts() {
        return analysts == 0 ? amongWriters() : among(self.count() - workers - analysts, analysts);
    }

    Optional<Shard> amongWorkers() {
        return workers == 0 ? amongWriters() : among(self.count() - workers, workers);
    }

    private Optional<Shard> among(int first, int count) {
        int index = self.index() - first;
        return index >= 0 && index < count ? Optional.of(new Shard(index, count)) : Optional.empty();
    }
}
