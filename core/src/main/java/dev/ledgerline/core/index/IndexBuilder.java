package dev.ledgerline.core.index;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds and stores the index of one run and column, on the caller's thread. */
public final class IndexBuilder {
    /** A block's vectors, the sample, the shapes and the buffers of a large run. */
    private static final long MOST_FIXED_BYTES = 2 << 20;

    private static final long LEAST_FIXED_BYTES = 256 << 10;
    private static final int USUAL_BYTES_PER_ROW = 192;
    private static final long LEAST_SORTING_BYTES = 1 << 20;

    /** With more, sorting misses the processor's caches too often. */
    private static final long MOST_SORTING_BYTES = 22 << 20;

    private IndexBuilder() {}

    /** The least memory in which a run of so many rows can be indexed. */
    public static long leastBytes(int rows) {
        return fixedBytes(rows) + Math.min(LEAST_SORTING_BYTES, sortingBytes(rows));
    }

    /** More would not make it faster. */
    public static long usefulBytes(int rows) {
        return fixedBytes(rows) + sortingBytes(rows);
    }

    private static long fixedBytes(int rows) {
        return Math.min(MOST_FIXED_BYTES, LEAST_FIXED_BYTES + 32L * rows);
    }

    private static long sortingBytes(int rows) {
        return Math.min(MOST_SORTING_BYTES, LEAST_FIXED_BYTES + (long) USUAL_BYTES_PER_ROW * rows);
    }

    /**
     * What does not fit in memory is spilled, at about 70 bytes a row. Of two builders, the first to store its head wins,
     * and the other returns the winner's index.
     *
     * @param memory at least {@link #leastBytes}
     * @param betweenSlices called every few milliseconds; it may pause the build, or end it by throwing
     * @throws CorruptException if the run is damaged, or a damaged head has the index's name
     */
    public static ColumnIndex build(
            Run run, FacetStreams column, Store home, Reservation memory, Resources resources, Runnable betweenSlices) {
        return build(run, column, true, home, memory, resources, betweenSlices);
    }

    /**
     * Without entries in the leaves, plans read them from the run. That takes half the time to build and a quarter of the
     * space, and suits small runs, which come in hundreds and are soon compacted.
     */
    static ColumnIndex build(
            Run run,
            FacetStreams column,
            boolean withEntries,
            Store home,
            Reservation memory,
            Resources resources,
            Runnable betweenSlices) {
        return resources
                .cores()
                .inTurn(
                        withEntries ? Effort.costly() : Effort.aheadOfBulk(),
                        () -> write(run, column, withEntries, home, memory, resources, betweenSlices));
    }

    private static ColumnIndex write(
            Run run,
            FacetStreams column,
            boolean withEntries,
            Store home,
            Reservation memory,
            Resources resources,
            Runnable betweenSlices) {
        String name = ColumnIndex.headName(run.ref().id(), column);
        long bytes = Math.max(leastBytes(run.rows()), Math.min(memory.bytes(), usefulBytes(run.rows())));
        byte[] head;
        try (PieceWriter pieces =
                new PieceWriter(home, name, resources.platform().randomLong())) {
            RunRecords source = new RunRecords(run, column, withEntries);
            TreeWriter tree = new TreeWriter(column, withEntries, pieces);
            new CurveSorter(
                            column,
                            source.partitions.size(),
                            bytes - fixedBytes(run.rows()),
                            resources.disk(),
                            tree,
                            betweenSlices)
                    .sort(source);
            head = IndexHead.write(run.ref(), column, source, tree, pieces);
            // Even a create that fails may land later.
            pieces.keep();
        }
        ColumnIndex built = new ColumnIndex(run.ref(), column, home, head);
        byte[] winner = home.create(name, ByteBuffer.wrap(head)) ? head : home.read(name);
        if (Arrays.equals(winner, head)) {
            return built;
        }
        home.delete(built.head.pieces.names());
        if (winner == null) {
            throw LedgerlineException.busy("Another process stored the index " + name + " and deleted it. Try again.");
        }
        return new ColumnIndex(run.ref(), column, home, winner);
    }
}
