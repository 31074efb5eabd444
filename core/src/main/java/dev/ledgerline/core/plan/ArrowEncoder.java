package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes files as one record batch of {@link ArrowFormat}'s schema, straight from the heap. */
final class ArrowEncoder implements PlanFormat.Encoder {
    private final ArrowFrames frames = new ArrowFrames();
    private final ArrowText paths = new ArrowText();
    private final ArrowText roots = new ArrowText();
    private final ArrowPartitions partitions;
    private final byte @Nullable [] root;
    private final @Nullable StatsColumn stats;
    private @Nullable EntryCursor cursor;
    private ByteBuffer sizes = ArrowFrames.allocate(0);
    private ByteBuffer modificationTimes = ArrowFrames.allocate(0);

    ArrowEncoder(TableDefinition table, boolean withStats) {
        this.partitions = new ArrowPartitions(
                table.partitionColumns().stream().map(Field::name).toList());
        this.root = table.root() == null ? null : table.root().getBytes(UTF_8);
        this.stats = withStats ? new StatsColumn(table) : null;
    }

    @Override
    public ByteBuffer encode(List<Selection> files) {
        int rows = Selection.count(files);
        paths.start(rows);
        roots.start(root == null ? 0 : rows);
        partitions.start(rows);
        sizes = ArrowFrames.reuse(sizes, rows * Long.BYTES);
        modificationTimes = ArrowFrames.reuse(modificationTimes, rows * Long.BYTES);
        files.forEach(this::addEntries);

        paths.addTo(frames);
        frames.addArray(rows, 0, ArrowText.NO_NULLS, sizes.flip());
        frames.addArray(rows, 0, ArrowText.NO_NULLS, modificationTimes.flip());
        partitions.addTo(frames);
        if (root != null) {
            roots.addTo(frames);
        }
        if (stats != null) {
            stats.of(files, rows).addTo(frames);
        }
        return frames.endBatch(rows);
    }

    private void addEntries(Selection selection) {
        Run run = selection.run();
        EntryCursor entry = cursor == null ? run.entries(selection.rows()) : cursor.restart(run, selection.rows());
        cursor = entry;
        while (entry.advance()) {
            paths.bytes().raw(entry.pathBytes(), 0, entry.pathLength());
            paths.endValue(true);
            sizes.putLong(entry.size());
            modificationTimes.putLong(entry.modificationTime());
            partitions.add(entry.partitionDictionary(), entry.partitionId());
            if (root != null) {
                roots.add((entry.flags() & RowBatch.EXTERNAL) == 0 ? null : root);
            }
        }
    }

    /** Statistics as JSON text, as in Delta Lake's checkpoints. */
    private static final class StatsColumn {
        private final ArrowText texts = new ArrowText();
        private final BlockReader blocks = new BlockReader();
        private final RowBatch wholeRows = new RowBatch();
        private final ActionWriter writer;

        StatsColumn(TableDefinition table) {
            this.writer = new ActionWriter(table);
        }

        ArrowText of(List<Selection> files, int rows) {
            texts.start(rows);
            for (Selection selection : files) {
                int[] chosen = selection.rows().toArray();
                wholeRows.clear();
                blocks.readRows(selection.run(), chosen, 0, chosen.length, wholeRows);
                for (int row = 0; row < chosen.length; row++) {
                    texts.endValue(writer.stats(wholeRows, row, texts.bytes()));
                }
            }
            return texts;
        }
    }
}
