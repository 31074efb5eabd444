package dev.ledgerline.core.action;

import static dev.ledgerline.core.action.JsonBuffer.literal;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StatisticsReader;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Prints rows of runs as JSON Lines that a commit would accept. A field that has its default value is left out. The
 * caller bounds memory by how many rows it asks for at once. Not thread-safe.
 */
public final class ActionWriter {
    private static final int MOST_GUESSED_BYTES = 512 << 10;
    private static final ShortLiteral ADD = ShortLiteral.of("{\"add\":{\"path\":\"");
    private static final byte[] REMOVE = literal("{\"remove\":{\"path\":");
    private static final ShortLiteral SIZE = ShortLiteral.of("\",\"size\":");
    private static final ShortLiteral MODIFICATION_TIME = ShortLiteral.of(",\"modificationTime\":");
    private static final ShortLiteral PARTITION_VALUES = ShortLiteral.of(",\"partitionValues\":");
    private static final byte[] NO_PARTITION_VALUES = literal("{}");
    private static final byte[] NO_DATA_CHANGE = literal(",\"dataChange\":false");
    private static final byte[] ROOT = literal(",\"root\":");
    private static final byte[] VECTOR = literal(",\"deletionVector\":");
    private static final byte[] CHECKSUM = literal(",\"" + EntryChecksum.FIELD + "\":");
    private static final byte[] STATS = literal(",\"stats\":");
    private static final ShortLiteral END = ShortLiteral.of("}}\n");

    private final ActionSchema schema;
    private final byte[] root;
    private final ImportedFiles imported;
    private final StatsColumns chosen;
    private @Nullable StatisticsReader statistics;
    private @Nullable StatisticsReader checksums;
    private @Nullable StatsWriter statsWriter;
    private @Nullable EntryCursor cursor;
    private @Nullable EntryBatch batch;
    private @Nullable StoredVectors vectors;

    public ActionWriter(TableDefinition table) {
        this(table, StatsColumns.ALL);
    }

    public ActionWriter(TableDefinition table, StatsColumns chosen) {
        this(table, chosen, ImportedFiles.asCommitted(table));
    }

    /** For lines by which files are opened. */
    public ActionWriter(TableDefinition table, StatsColumns chosen, ImportedFiles imported) {
        this.imported = imported;
        this.chosen = chosen;
        schema = ActionSchema.of(table);
        root = literal(schema.root == null ? "" : ",\"root\":" + new JsonBuffer(64).string(schema.root));
    }

    /**
     * Files as a scan plan lists them. Whether their commit changed data is no property of a file, so it is left out.
     */
    public void planAdds(EntryBatch files, boolean withStats, JsonBuffer out) {
        adds(files, withStats ? readStats(files) : null, RowBatch.DATA_CHANGE, out);
    }

    /** The chosen statistics of these files, for {@link #stats}. Valid until the next call. */
    public RowBatch readStats(EntryBatch files) {
        if (statistics == null) {
            statistics = new StatisticsReader(
                    schema.streams.stream().filter(chosen::has).toList());
        }
        return statistics.read(files);
    }

    /** Likewise their checksums. */
    public LongVector readChecksums(EntryBatch files) {
        if (checksums == null) {
            checksums = new StatisticsReader(List.of(StreamId.CHECKSUMS));
        }
        return checksums.read(files).longs(StreamId.CHECKSUMS);
    }

    public void planAdds(Run run, RoaringBitmap rows, boolean withStats, JsonBuffer out) {
        planAdds(batchOf(run, rows), withStats, out);
    }

    /** Adds as they were committed. */
    public void committedAdds(Run run, RoaringBitmap rows, JsonBuffer out) {
        EntryBatch files = batchOf(run, rows);
        adds(files, readStats(files), 0, out);
    }

    public void removes(Run run, RoaringBitmap rows, JsonBuffer out) {
        EntryCursor entry = entries(run, rows);
        while (entry.advance()) {
            out.raw(REMOVE).string(entry.pathBytes(), 0, entry.pathLength());
            if ((entry.flags() & RowBatch.DATA_CHANGE) == 0) {
                out.raw(NO_DATA_CHANGE);
            }
            out.raw(END);
        }
    }

    /** One row of a batch as an add, with its statistics. */
    public void add(RowBatch rows, int row, JsonBuffer out) {
        BytesVector paths = rows.paths();
        out.raw(ADD).escaped(paths.data(), paths.start(row), paths.length(row));
        fileFields(
                rows.sizes().get(row),
                rows.modificationTimes().get(row),
                (int) rows.flags().get(row),
                out);
        partitionValues(rows.partitionValues(), row, out);
        if (rows.streams().contains(StreamId.CHECKSUMS)) {
            checksum(rows.longs(StreamId.CHECKSUMS), row, out);
        }
        DeletionVector vector = StoredVectors.in(rows, row);
        if (vector != null) {
            out.raw(VECTOR).raw(Json.toBytes(vector));
        }
        endWithStats(rows, row, out);
    }

    /** A file's {@code deletionVector} object, if it has one. */
    public byte @Nullable [] vector(EntryBatch files, int entry) {
        if (!RowBatch.hasVector(files.flags(entry))) {
            return null;
        }
        vectors = vectors == null ? new StoredVectors() : vectors;
        return Json.toBytes(
                Objects.requireNonNull(vectors.read(files.runOf(entry), files.row(entry), files.flags(entry))));
    }

    /** Writes one row's {@code stats} object, or nothing and returns false if the row has no statistics. */
    public boolean stats(RowBatch rows, int row, JsonBuffer out) {
        if (statsWriter == null) {
            statsWriter = new StatsWriter(schema, chosen);
        }
        return statsWriter.write(rows, row, out);
    }

    private EntryCursor entries(Run run, RoaringBitmap rows) {
        cursor = cursor == null ? run.entries(rows) : cursor.restart(run, rows);
        return cursor;
    }

    private EntryBatch batchOf(Run run, RoaringBitmap rows) {
        batch = batch == null ? new EntryBatch() : batch;
        batch.clear(rows.getCardinality());
        batch.addRows(run, rows);
        return batch;
    }

    private void adds(EntryBatch files, @Nullable RowBatch stats, int extraFlags, JsonBuffer out) {
        // Statistics have opened the runs' footers, which a plan by an index need not.
        boolean hasChecksums = (chosen.hasChecksums() || stats != null)
                && files.stretches().stream().anyMatch(stretch -> StoredChecksums.mayBeIn(stretch.run()));
        LongVector sums = hasChecksums ? readChecksums(files) : null;
        int start = out.size();
        int[] offsets = files.pathOffsets();
        byte[] paths = files.pathBytes();
        int plainBytes = ByteSearch.firstToEscape(paths, 0, offsets[files.count()]);
        for (int i = 0; i < files.count(); i++) {
            if (offsets[i + 1] <= plainBytes) {
                out.raw(ADD).raw(paths, offsets[i], offsets[i + 1] - offsets[i]);
            } else {
                out.raw(ADD).escaped(paths, offsets[i], offsets[i + 1] - offsets[i]);
            }
            int flags = files.flags(i) | extraFlags;
            boolean isSpared = files.isSpared(i, imported);
            fileFields(files.size(i), files.modificationTime(i), isSpared ? flags & ~RowBatch.EXTERNAL : flags, out);
            if (isSpared) {
                out.raw(ROOT).string(imported.spareRoot());
            }
            partitionValues(files.partitionValues(), files.partitionId(i), out);
            if (sums != null) {
                checksum(sums, i, out);
            }
            byte[] vector = vector(files, i);
            if (vector != null) {
                out.raw(VECTOR).raw(vector);
            }
            endWithStats(stats, i, out);
            if (i == 0 && stats != null) {
                // Growing by steps would allocate three times as much.
                out.makeRoom((int) Math.min(MOST_GUESSED_BYTES, 17L * (out.size() - start) / 16 * (files.count() - 1)));
            }
        }
    }

    private static void checksum(LongVector sums, int row, JsonBuffer out) {
        Long sum = StoredChecksums.in(sums, row);
        if (sum != null) {
            out.raw(CHECKSUM).makeRoom(Digits.MOST_BYTES);
            out.extendTo(Digits.put(sum, out.array(), out.size()));
        }
    }

    private void endWithStats(@Nullable RowBatch rows, int row, JsonBuffer out) {
        int beforeStats = out.size();
        if (rows != null && !stats(rows, row, out.raw(STATS))) {
            out.truncate(beforeStats);
        }
        out.raw(END);
    }

    /** Begins with the quote that ends the path. */
    private void fileFields(long size, long modificationTime, int flags, JsonBuffer out) {
        out.makeRoom(2 * (ShortLiteral.MOST_BYTES + Digits.MOST_BYTES));
        byte[] line = out.array();
        int end = Digits.put(size, line, SIZE.put(line, out.size()));
        out.extendTo(
                modificationTime == 0 ? end : Digits.put(modificationTime, line, MODIFICATION_TIME.put(line, end)));
        if ((flags & RowBatch.DATA_CHANGE) == 0) {
            out.raw(NO_DATA_CHANGE);
        }
        if ((flags & RowBatch.EXTERNAL) != 0) {
            out.raw(root);
        }
    }

    private static void partitionValues(BytesVector texts, int index, JsonBuffer out) {
        out.raw(PARTITION_VALUES);
        if (texts.length(index) == 0) {
            out.raw(NO_PARTITION_VALUES);
        } else {
            out.raw(texts.data(), texts.start(index), texts.length(index));
        }
    }
}
