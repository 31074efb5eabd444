package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.parquet.PositionDeletes;
import dev.ledgerline.server.iceberg.FileValues;
import dev.ledgerline.server.iceberg.Misreadings;
import dev.ledgerline.server.iceberg.SoundFiles;
import dev.ledgerline.server.iceberg.manifests.ManifestWriter.Listed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Stores the manifests of pieces of one version, with a position delete file for each deletion vector. Thread-safe.
 */
record PieceWriter(
        Means means,
        Shelf shelf,
        TableInfo table,
        ImportedFiles imported,
        ManifestLayout layout,
        Supplier<SoundFiles> sound) {
    /** What one piece holds at most: decoded statistics, and the manifests on their way to the store. */
    private static final long PIECE_BYTES = 6 << 20;

    private static final int MOST_PIECES_AT_ONCE = 8;
    private static final int ROWS_PER_SLICE = 128;
    private static final int CACHED_BYTES = 512;

    /** A delete file then has up to 3 MB. */
    private static final long MOST_DELETED_ROWS = 1 << 25;

    /**
     * What all of a process's writers share.
     *
     * @param places together they take half of the memory that is the plans' own
     */
    record Means(Resources resources, WaitingThreads waiters, Semaphore places) {
        Means(Resources resources, WaitingThreads waiters) {
            this(resources, waiters, new Semaphore(placesIn(resources), true));
        }

        private static int placesIn(Resources resources) {
            long affordable = resources.memory().shareBytes(Use.PLAN) / 2 / PIECE_BYTES;
            return (int) Math.max(1, Math.min(MOST_PIECES_AT_ONCE, affordable));
        }
    }

    private record Vectored(Run run, int row, int flags, String location) {}

    private record DeletesKey(Generation generation, String digest) {}

    List<Manifest> write(List<Selection> files) {
        Turns.leave();
        means.places.acquireUninterruptibly();
        try {
            Misreadings misreadings =
                    new Misreadings(means.resources, means.waiters, table, imported, shelf.client(), sound, files);
            List<Vectored> vectored = new ArrayList<>();
            List<Manifest> manifests = new ArrayList<>();
            try (Reservation unused = reserve(PIECE_BYTES);
                    ManifestSeries data = new ManifestSeries(shelf, layout, false, means.resources.cores())) {
                writeData(files, misreadings, data, vectored);
                manifests.addAll(data.finish());
            }
            manifests.addAll(writeDeletes(vectored));
            return List.copyOf(manifests);
        } finally {
            means.places.release();
        }
    }

    private void writeData(
            List<Selection> files, Misreadings misreadings, ManifestSeries out, List<Vectored> vectored) {
        FileValues values = new FileValues(layout.partitionTypes());
        Statistics statistics = new Statistics(layout);
        ListedFolders folders = new ListedFolders(shelf, table.location(), imported);
        int written = 0;
        for (Selection some : files) {
            Run run = some.run();
            for (EntryCursor entry = run.entries(some.rows()); entry.advance(); ) {
                if (written++ % ROWS_PER_SLICE == 0) {
                    means.resources.cores().yieldToUrgent();
                }
                int row = entry.row();
                int index = values.seek(run, row);
                long rows = values.recordCounts().isPresent(index)
                        ? values.recordCounts().get(index)
                        : misreadings.recordCount(run.ref().id(), row);
                byte[] folder =
                        folders.of(entry, misreadings.problemOf(run.ref().id(), row));
                if (RowBatch.hasVector(entry.flags())) {
                    vectored.add(new Vectored(run, row, entry.flags(), new String(folder, UTF_8) + entry.path()));
                }
                out.withRoom().addData(folder, entry, run, rows, values, statistics);
            }
        }
    }

    private List<Manifest> writeDeletes(List<Vectored> files) {
        Listed[] deletes = new Listed[files.size()];
        means.waiters.forEach(files.size(), i -> deletes[i] = deleteFileOf(files.get(i)));
        FileValues values = new FileValues(layout.partitionTypes());
        try (ManifestSeries out = new ManifestSeries(shelf, layout, true, means.resources.cores())) {
            for (int i = 0; i < files.size(); i++) {
                Vectored file = files.get(i);
                out.withRoom().addDeletes(deletes[i], file.location, values, values.seek(file.run, file.row));
            }
            return out.finish();
        }
    }

    /** One for each data file, since Polars reads no other kind. */
    private Listed deleteFileOf(Vectored file) {
        DeletionVector vector = Objects.requireNonNull(new StoredVectors().read(file.run, file.row, file.flags));
        long count = vector.cardinality();
        if (count > MOST_DELETED_ROWS) {
            throw LedgerlineException.badRequest(file.location + " has over " + MOST_DELETED_ROWS
                    + " deleted rows, which is more than Iceberg's readers are given. Run 'optimize'.");
        }
        DeletesKey key =
                new DeletesKey(shelf.generation(), KeySearch.hash(vector.pathOrInlineDv() + " " + file.location));
        return means.resources
                .cache()
                .get(
                        key,
                        () -> {
                            try (Reservation unused = reserve(Math.min(PIECE_BYTES, (16 << 10) + 16 * count))) {
                                byte[] content = PositionDeletes.of(file.location, DeletedRows.of(vector));
                                return new Listed(
                                        shelf.put(Shelf.newEnding("parquet"), ByteBuffer.wrap(content)),
                                        count,
                                        content.length);
                            }
                        },
                        listed -> CACHED_BYTES);
    }

    private Reservation reserve(long bytes) {
        return means.resources.memory().reserve(Use.PLAN, "Iceberg's manifests", bytes);
    }
}
