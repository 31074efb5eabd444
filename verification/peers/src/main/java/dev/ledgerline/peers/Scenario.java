package dev.ledgerline.peers;

import dev.ledgerline.bench.history.Oracle;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.parts.Checkpoints;
import dev.ledgerline.bench.rig.CpuSet;
import java.nio.file.Path;
import java.util.stream.LongStream;

/**
 * What every contestant is given: a synthetic table as its base, then 100 commits of 5,000 files as its tail.
 *
 * @param folder the contestant's own
 */
record Scenario(Shipments table, Path folder, CpuSet cores) {
    static final int TAIL_FILES = Checkpoints.COMMITS * Checkpoints.FILES_PER_COMMIT;

    private static final int MERGED_ONE_IN = 5;

    TableSpec spec() {
        return table.spec();
    }

    /** The base's live files among the positions {@code [from, to)}, in the order of arrival. */
    LongStream live(long from, long to) {
        return LongStream.range(from, Math.min(to, spec().rows())).filter(position -> !table.isDeadRow(position));
    }

    long[] tailCommit(int commit) {
        long first = spec().rows() + (long) commit * Checkpoints.FILES_PER_COMMIT;
        return LongStream.range(first, first + Checkpoints.FILES_PER_COMMIT).toArray();
    }

    /** The position after the tail. */
    long end() {
        return spec().rows() + TAIL_FILES;
    }

    long mergeFiles() {
        return (spec().files() + TAIL_FILES) / MERGED_ONE_IN;
    }

    Query merge() {
        return new Queries(table).merge(0, mergeFiles());
    }

    /** Knows the base and the tail. */
    Oracle oracle() {
        return Oracle.afterAppends(spec(), Checkpoints.FILES_PER_COMMIT, Checkpoints.COMMITS);
    }
}
