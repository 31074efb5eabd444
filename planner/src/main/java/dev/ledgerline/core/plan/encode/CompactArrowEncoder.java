package dev.ledgerline.core.plan.encode;

import static dev.ledgerline.core.action.JsonBuffer.literal;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.BytesVector;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes files as a dictionary of templates and one record batch of {@link ArrowFormat}'s compact schema. */
final class CompactArrowEncoder implements PlanFormat.Encoder {
    private static final byte[] PATH = literal("{\"path\":");
    private static final byte[] TIME = literal(",\"modificationTime\":");
    private static final byte[] PARTITION_VALUES = literal(",\"partitionValues\":");

    private final ArrowFrames frames = new ArrowFrames();
    private final PathTemplates templates = new PathTemplates();
    private final ArrowText texts = new ArrowText();
    private final ArrowText rests = new ArrowText();
    private final byte[] root;
    private final ImportedFiles imported;
    private final @Nullable ArrowStats stats;
    private ByteBuffer ids = ArrowFrames.allocate(0);
    private ByteBuffer sizes = ArrowFrames.allocate(0);
    private ByteBuffer timeOffsets = ArrowFrames.allocate(0);

    CompactArrowEncoder(TableDefinition table, StatsColumns chosen, ImportedFiles imported) {
        this.imported = imported;
        this.root = literal(table.root() == null ? "" : ",\"root\":" + new JsonBuffer(64).string(table.root()));
        this.stats = ArrowStats.ifNeeded(table, chosen);
    }

    @Override
    public ByteBuffer encode(EntryBatch files) {
        int rows = files.count();
        writeDictionary(templates.divide(files, imported), files);
        rests.start(rows);
        ids = ArrowFrames.reuse(ids, rows * Short.BYTES);
        sizes = ArrowFrames.reuse(sizes, rows * Long.BYTES);
        timeOffsets = ArrowFrames.reuse(timeOffsets, rows * Integer.BYTES);
        int[] offsets = files.pathOffsets();
        for (int i = 0; i < rows; i++) {
            PathTemplate template = templates.of(i);
            ids.putShort((short) template.id);
            template.writeRest(offsets[i], offsets[i + 1] - offsets[i], rests.bytes());
            rests.endValue(true);
            sizes.putLong(files.size(i));
            timeOffsets.putInt((int) files.modificationTime(i));
        }
        frames.addArray(rows, 0, ArrowText.NO_NULLS, ids.flip());
        rests.addTo(frames);
        frames.addArray(rows, 0, ArrowText.NO_NULLS, sizes.flip());
        frames.addArray(rows, 0, ArrowText.NO_NULLS, timeOffsets.flip());
        if (stats != null) {
            stats.addTo(frames, files);
        }
        return frames.endBatch(rows);
    }

    private void writeDictionary(List<PathTemplate> used, EntryBatch files) {
        if (used.size() > Short.MAX_VALUE) {
            throw new IllegalArgumentException("A chunk of " + files.count() + " files has too many templates");
        }
        texts.start(used.size());
        for (PathTemplate template : used) {
            JsonBuffer out = texts.bytes().raw(PATH);
            template.writePieces(out);
            out.raw(TIME).number(PathTemplates.timeBase(files, template.first)).raw(PARTITION_VALUES);
            BytesVector partitions = files.partitionValues();
            int partition = files.partitionId(template.first);
            if (partitions.length(partition) == 0) {
                out.raw("{}");
            } else {
                out.raw(partitions.data(), partitions.start(partition), partitions.length(partition));
            }
            if (templates.isSpared(template.first)) {
                out.raw(",\"root\":").string(imported.spareRoot());
            } else if ((files.flags(template.first) & RowBatch.EXTERNAL) != 0) {
                out.raw(root);
            }
            out.raw('}');
            texts.endValue(true);
        }
        texts.addTo(frames);
        frames.endDictionary(used.size());
    }
}
