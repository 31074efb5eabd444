package dev.ledgerline.core.plan.encode;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import java.nio.ByteBuffer;

record JsonLinesFormat(TableDefinition table, long version, StatsColumns stats, ImportedFiles imported)
        implements PlanFormat {
    /** Growing by steps to a chunk's size would allocate three times as much. */
    private static final int EXPECTED_LINE_BYTES = 200;

    @Override
    public ByteBuffer header() {
        return ByteBuffer.allocate(0);
    }

    @Override
    public Encoder newEncoder() {
        return newEncoder(new JsonBuffer(0));
    }

    @Override
    public Encoder newEncoder(JsonBuffer lines) {
        ActionWriter writer = new ActionWriter(table, stats, imported);

        return files -> {
            lines.clear();
            lines.makeRoom(files.count() * EXPECTED_LINE_BYTES);
            writer.planAdds(files, !stats.isNone(), lines);
            return lines.view();
        };
    }

    @Override
    public ByteBuffer trailer(long files) {
        return ByteBuffer.wrap(JsonBuffer.literal("{\"end\":{\"version\":" + version + ",\"files\":" + files + "}}\n"));
    }

    @Override
    public RowSizes sizes() {
        return RowSizes.of(table, stats);
    }
}
