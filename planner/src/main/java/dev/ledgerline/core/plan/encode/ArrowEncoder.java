package dev.ledgerline.core.plan.encode;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes files as one record batch of {@link ArrowFormat}'s schema, straight from the heap. */
final class ArrowEncoder implements PlanFormat.Encoder {
    private final ArrowFrames frames = new ArrowFrames();
    private final ArrowText roots = new ArrowText();
    private final ArrowPartitions partitions;
    private final byte @Nullable [] root;
    private final ImportedFiles imported;
    private final @Nullable ArrowStats stats;
    private ByteBuffer pathOffsets = ArrowFrames.allocate(0);
    private ByteBuffer sizes = ArrowFrames.allocate(0);
    private ByteBuffer modificationTimes = ArrowFrames.allocate(0);

    ArrowEncoder(TableDefinition table, StatsColumns chosen, ImportedFiles imported) {
        this.imported = imported;
        this.partitions = new ArrowPartitions(
                table.partitionColumns().stream().map(Field::name).toList());
        this.root = table.root() == null ? null : table.root().getBytes(UTF_8);
        this.stats = ArrowStats.ifNeeded(table, chosen);
    }

    @Override
    public ByteBuffer encode(EntryBatch files) {
        int rows = files.count();
        roots.start(root == null ? 0 : rows);
        partitions.start(rows);
        sizes = ArrowFrames.reuse(sizes, rows * Long.BYTES);
        modificationTimes = ArrowFrames.reuse(modificationTimes, rows * Long.BYTES);
        addEntries(files);

        addPaths(files);
        frames.addArray(rows, 0, ArrowText.NO_NULLS, sizes.flip());
        frames.addArray(rows, 0, ArrowText.NO_NULLS, modificationTimes.flip());
        partitions.addTo(frames);
        if (root != null) {
            roots.addTo(frames);
        }
        if (stats != null) {
            stats.addTo(frames, files);
        }
        return frames.endBatch(rows);
    }

    /** A batch holds them as Arrow does. */
    private void addPaths(EntryBatch files) {
        int rows = files.count();
        pathOffsets = ArrowFrames.reuse(pathOffsets, (rows + 1) * Integer.BYTES);
        pathOffsets.asIntBuffer().put(files.pathOffsets(), 0, rows + 1);
        frames.addArray(
                rows,
                0,
                ArrowText.NO_NULLS,
                pathOffsets.limit((rows + 1) * Integer.BYTES),
                ByteBuffer.wrap(files.pathBytes(), 0, files.pathOffsets()[rows]));
    }

    private void addEntries(EntryBatch files) {
        for (int i = 0; i < files.count(); i++) {
            sizes.putLong(files.size(i));
            modificationTimes.putLong(files.modificationTime(i));
            partitions.add(files.partitionValues(), files.partitionId(i));
            if (files.isSpared(i, imported)) {
                roots.add(imported.spareRoot().getBytes(UTF_8));
            } else if (root != null) {
                roots.add((files.flags(i) & RowBatch.EXTERNAL) == 0 ? null : root);
            }
        }
    }
}
