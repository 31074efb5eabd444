package dev.ledgerline.bench.history;

import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.bench.model.Permutation;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What each commit of the load holds, as a function of its number, so that writers on many machines never collide and
 * the checker can rebuild any of them. Safe to share between threads.
 *
 * <p>Three files are removed for every four added. Of each hundred commits, all remove a few scattered files, and one
 * also removes a batch that arrived together. The table's live files are cut into chunks for this: even chunks go as
 * batches, and odd ones file by file.
 *
 * <p>A run that continues another goes on with the next commits, and merges the next days.
 */
public final class Workload {
    private static final int COMMITS_PER_BATCH = 100;

    private final Shipments table;
    private final LoadSettings settings;
    private final long firstCommit;
    private final List<Query> merges;
    /** Those of the earlier runs too. */
    private final List<Query> allMerges;

    private final int scatteredPerCommit;
    private final int chunkFiles;
    private final long chunkPairs;
    private final Permutation batchOrder;
    private final Permutation scatteredOrder;

    public Workload(Shipments table, History.Header run) {
        this.table = table;
        this.settings = run.load();
        Workload earlier = run.earlier() == null ? null : new Workload(table, run.earlier());
        this.firstCommit = earlier == null ? 0 : earlier.endCommit();
        List<Query> merged = earlier == null ? List.of() : earlier.allMerges;
        long mergeFiles = settings.mergeFilesIn(table.spec());
        Queries queries = new Queries(table);
        this.merges = IntStream.range(0, settings.merges())
                .mapToObj(index -> queries.merge(
                        (merged.size() + index) % Math.max(1, queries.mergesThatFit(mergeFiles)), mergeFiles))
                .toList();
        this.allMerges = Stream.concat(merged.stream(), merges.stream()).toList();
        this.scatteredPerCommit = settings.filesPerCommit() * 3 / 10;
        int removedPerBatchPeriod = settings.filesPerCommit() * COMMITS_PER_BATCH * 3 / 4;
        this.chunkFiles = removedPerBatchPeriod - scatteredPerCommit * COMMITS_PER_BATCH;
        this.chunkPairs = table.spec().files() / (2L * chunkFiles);
        this.batchOrder = new Permutation(chunkPairs, Hashes.of(table.spec().seed(), 20));
        this.scatteredOrder =
                new Permutation(chunkPairs * chunkFiles, Hashes.of(table.spec().seed(), 21));
    }

    public long firstCommit() {
        return firstCommit;
    }

    /** Each writer commits once in each period, so the last period may leave some numbers below this unused. */
    public long endCommit() {
        double periods = settings.plainSeconds() * settings.commitRate() / settings.writers();
        return firstCommit + (long) Math.ceil(periods) * settings.writers();
    }

    public List<Query> merges() {
        return merges;
    }

    /** The position of a commit's first file; the others follow it. */
    public long firstAdded(long commit) {
        return table.spec().rows() + commit * settings.filesPerCommit();
    }

    public long commitAdding(long position) {
        return (position - table.spec().rows()) / settings.filesPerCommit();
    }

    public LongStream added(long commit) {
        return LongStream.range(firstAdded(commit), firstAdded(commit + 1));
    }

    public LongStream removed(long commit) {
        return switch (settings.removals()) {
            case NONE -> LongStream.empty();
            case USUAL -> oldFiles(commit);
            case STEADY -> ownEarlierFiles(commit);
        };
    }

    /** Files of the synthetic table that no merge plans, for as long as there are any. */
    private LongStream oldFiles(long commit) {
        FileEntry entry = new FileEntry(table);
        return LongStream.concat(scatteredRanks(commit), batchRanks(commit))
                .map(table::livePosition)
                .filter(position -> allMerges.stream().noneMatch(merge -> merge.mayMatch(entry.moveTo(position))));
    }

    private LongStream scatteredRanks(long commit) {
        long end = Math.min((commit + 1) * scatteredPerCommit, chunkPairs * chunkFiles);
        return LongStream.range(commit * scatteredPerCommit, end)
                .map(scatteredOrder::apply)
                .map(file -> (2 * (file / chunkFiles) + 1) * chunkFiles + file % chunkFiles);
    }

    private LongStream batchRanks(long commit) {
        long batch = commit / COMMITS_PER_BATCH;
        if (commit % COMMITS_PER_BATCH != COMMITS_PER_BATCH - 1 || batch >= chunkPairs) {
            return LongStream.empty();
        }
        long first = 2 * batchOrder.apply(batch) * chunkFiles;
        return LongStream.range(first, first + chunkFiles);
    }

    /** As many files as the commit adds, each from a different earlier commit of the same writer. */
    private LongStream ownEarlierFiles(long commit) {
        return IntStream.range(0, settings.filesPerCommit())
                .mapToLong(file -> firstAdded(commit - (1 + 3L * file) * settings.writers()) + file)
                .filter(position -> position >= firstAdded(firstCommit));
    }
}
