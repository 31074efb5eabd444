package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.cache.Stores;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the manifests of pieces of one version, with a position delete file for each deletion vector. A file that the
 * client may misread is listed under a name that does not exist and that says why, so just the scans that need it fail.
 * Thread-safe.
 */
record PieceWriter(
        Means means,
        Shelf shelf,
        TableInfo table,
        ImportedFiles imported,
        ManifestLayout layout,
        Supplier<SoundFiles> sound) {
    /** What one piece holds at most: decoded statistics, and a manifest with its copies. */
    private static final long PIECE_BYTES = 6 << 20;

    private static final int MANIFEST_BYTES = 1 << 20;
    private static final int MOST_PIECES_AT_ONCE = 8;
    private static final int ROWS_PER_SLICE = 128;
    private static final int LONGEST_REASON = 160;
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
            List<Manifest> manifests = new ArrayList<>();
            List<Vectored> vectored = new ArrayList<>();
            try (Reservation unused = reserve(PIECE_BYTES)) {
                writeData(files, misreadings, manifests, vectored);
            }
            writeDeletes(vectored, manifests);
            return List.copyOf(manifests);
        } finally {
            means.places.release();
        }
    }

    private void writeData(
            List<Selection> files, Misreadings misreadings, List<Manifest> manifests, List<Vectored> vectored) {
        FileValues values = new FileValues(layout.partitionTypes());
        Statistics statistics = new Statistics(layout);
        ManifestWriter writer = null;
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
                String location =
                        locationOf(entry, misreadings.problemOf(run.ref().id(), row));
                if (RowBatch.hasVector(entry.flags())) {
                    vectored.add(new Vectored(run, row, entry.flags(), location));
                }
                writer = withRoom(writer, false, manifests);
                writer.addData(
                        new Listed(location, rows, entry.size()),
                        values,
                        index,
                        out -> statistics.write(run, row, rows, values, out));
            }
        }
        finish(writer, manifests);
    }

    private String locationOf(EntryCursor entry, @Nullable String misreading) {
        String path = entry.path();
        String folder = (entry.flags() & RowBatch.EXTERNAL) == 0 ? table.location() : imported.lastingRootOf(path);
        String problem = misreading;
        if (problem == null && (path.indexOf('#') >= 0 || path.indexOf('?') >= 0) && Stores.isRemote(folder)) {
            problem = "has a character in its name at which clients of S3 cut the name short";
        }
        if (problem == null) {
            return shelf.client().spell(folder.endsWith("/") ? folder + path : folder + "/" + path);
        }
        String reason = problem.replaceAll("[^A-Za-z0-9_]+", "-");
        return shelf.absent(
                "refused-since-it-" + reason.substring(0, Math.min(reason.length(), LONGEST_REASON)) + "/" + path);
    }

    private void writeDeletes(List<Vectored> files, List<Manifest> manifests) {
        Listed[] deletes = new Listed[files.size()];
        means.waiters.forEach(files.size(), i -> deletes[i] = deleteFileOf(files.get(i)));
        FileValues values = new FileValues(layout.partitionTypes());
        ManifestWriter writer = null;
        for (int i = 0; i < files.size(); i++) {
            Vectored file = files.get(i);
            writer = withRoom(writer, true, manifests);
            writer.addDeletes(deletes[i], file.location, values, values.seek(file.run, file.row));
        }
        finish(writer, manifests);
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
                                        shelf.put(Shelf.newEnding("parquet"), content), count, content.length);
                            }
                        },
                        listed -> CACHED_BYTES);
    }

    private ManifestWriter withRoom(@Nullable ManifestWriter writer, boolean hasDeletes, List<Manifest> manifests) {
        if (writer != null && writer.bytesSoFar() < MANIFEST_BYTES) {
            return writer;
        }
        finish(writer, manifests);
        return new ManifestWriter(layout, hasDeletes);
    }

    private void finish(@Nullable ManifestWriter writer, List<Manifest> manifests) {
        if (writer != null) {
            manifests.add(writer.finish(content -> shelf.put(Shelf.newEnding("avro"), content)));
        }
    }

    private Reservation reserve(long bytes) {
        return means.resources.memory().reserve(Use.PLAN, "Iceberg's manifests", bytes);
    }
}
