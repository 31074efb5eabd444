package dev.ledgerline.core.index;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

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
        long bytes = Math.max(leastBytes(run.rows()), Math.min(memory.bytes(), usefulBytes(run.rows())));
        return writeInTurn(run, column, withEntries, home, resources, tree -> {
            RunRecords source = new RunRecords(run, column, withEntries);
            new CurveSorter(
                            column,
                            source.unbounded().partitionColumns,
                            bytes - fixedBytes(run.rows()),
                            resources,
                            tree,
                            betweenSlices)
                    .sort(source);
            return source;
        });
    }

    /**
     * Like {@link #build} and several times as fast, for a run that holds just the live rows of {@code origin}.
     *
     * @return null if the origin has no sound index of the column in {@code home}, or the memory is too little
     */
    public static @Nullable ColumnIndex derive(
            Run run,
            MaskedRun origin,
            FacetStreams column,
            Store home,
            Reservation memory,
            Resources resources,
            Runnable betweenSlices) {
        if (origin.liveRows() != run.rows()) {
            throw new IllegalArgumentException("Run " + run.ref().id() + " is not what is left of run "
                    + origin.run().ref().id() + ".");
        }
        if (SurvivingRecords.FIXED_BYTES + LiveRowNumbers.bytesFor(origin.run().rows()) > memory.bytes()) {
            return null;
        }
        try {
            ColumnIndex old = ColumnIndex.open(origin.run().ref(), column, home);
            return old == null
                    ? null
                    : writeInTurn(run, column, true, home, resources, tree -> {
                        SurvivingRecords survivors = new SurvivingRecords(old, new LiveRowNumbers(origin));
                        survivors.addTo(tree, betweenSlices);
                        return survivors;
                    });
        } catch (CorruptException damage) {
            LoggerFactory.getLogger(IndexBuilder.class).debug("An index is built from its run: {}", damage.detail());
            return null;
        }
    }

    private static ColumnIndex writeInTurn(
            Run run,
            FacetStreams column,
            boolean withEntries,
            Store home,
            Resources resources,
            Function<TreeWriter, IndexContent> fill) {
        return resources
                .cores()
                .inTurn(
                        withEntries ? Effort.costly() : Effort.aheadOfBulk(),
                        () -> write(
                                run,
                                column,
                                withEntries,
                                home,
                                resources.platform().randomLong(),
                                fill));
    }

    private static ColumnIndex write(
            Run run,
            FacetStreams column,
            boolean withEntries,
            Store home,
            long nonce,
            Function<TreeWriter, IndexContent> fill) {
        String name = ColumnIndex.headName(run.ref().id(), column);
        byte[] head;
        try (IndexPieceWriter pieces = new IndexPieceWriter(home, name, nonce)) {
            TreeWriter tree = new TreeWriter(column, withEntries, pieces);
            head = IndexHead.write(run.ref(), column, fill.apply(tree), tree, pieces);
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
