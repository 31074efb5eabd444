package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.run.lookup.KeyZones;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one part: entries and tiles in any order, then the bounds and the footer. Not thread-safe. */
public final class PartWriter implements AutoCloseable {
    private final RunOutput run;
    private final int index;
    private final ObjectWriter out;
    private final VectorEncoder encoder;
    private final EntryWriter entries;
    private final Extents sections = new Extents(0);
    private final TileWriter tiles;

    private int[] blockStarts = new int[2];
    private int blocks;
    private @Nullable KeyZones segments;

    PartWriter(RunOutput run, int index, ObjectWriter out, ByteSink lastPath, VectorEncoder encoder) {
        this.run = run;
        this.index = index;
        this.out = out;
        this.encoder = encoder;
        this.entries = new EntryWriter(out, lastPath);
        this.tiles = new TileWriter(out, encoder);
    }

    public EntryWriter entries() {
        return entries;
    }

    /** Call it after the last entry and before the next part gets its first. */
    public KeyZones endEntries() {
        if (segments == null) {
            segments = entries.finish(sections, encoder);
        }
        return segments;
    }

    public int blockCount() {
        return blocks;
    }

    /** The first row of a block; for {@link #blockCount()}, the first row that is in no block yet. */
    public int blockStart(int block) {
        return blockStarts[block];
    }

    /** Cuts the rows from the last block's end up to {@code endRow} into blocks. */
    public void addBlocksUpTo(int endRow) {
        while (blockStarts[blocks] < endRow) {
            if (blocks + 1 == blockStarts.length) {
                blockStarts = Arrays.copyOf(blockStarts, blockStarts.length * 2);
            }
            blockStarts[blocks + 1] = Math.min(endRow, blockStarts[blocks] + RunFormat.BLOCK_ROWS);
            blocks++;
        }
    }

    /**
     * Encodes the part's rows {@code [firstRow, endRow)}, which lie in blocks. Their values are at {@code order[from...]},
     * or at {@code from...} without an order.
     */
    public void writeBand(Band band, int firstRow, int endRow, int @Nullable [] order, int from) {
        for (int block = 0; block < blocks; block++) {
            int first = Math.max(firstRow, blockStarts[block]);
            int count = Math.min(endRow, blockStarts[block + 1]) - first;
            if (count > 0) {
                TileWriter.Rows rows = new TileWriter.Rows(block, first == blockStarts[block], first, count);
                tiles.write(band, rows, order, from + first - firstRow);
            }
        }
    }

    /** Takes over a band of a whole block of another part, as it is stored. */
    public void copyBand(List<StreamId> streams, int block, BlockSlice source, TileReader reader) {
        tiles.copy(streams, block, blockStarts[block], source, reader);
    }

    /** Ends the part. A first part that is also the last of its run may stay inline. */
    public void finish(boolean isLast) {
        KeyZones keys = endEntries();
        addBlocksUpTo(entries.rows());
        int leading = PartSections.leading(keys.zones());
        int[] codes = new int[tiles.bounds().size()];
        int stream = 0;
        for (Map.Entry<Integer, Bounds> entry : tiles.bounds().entrySet()) {
            entry.getValue().extendTo(blocks);
            // A lone block's bounds are not stored, which keeps small runs small.
            if (blocks > 1) {
                entry.getValue().writeTo(blocks, encoder, out.section());
                out.endSection(sections, leading + stream);
            }
            codes[stream++] = entry.getKey();
        }
        Footer footer = new Footer(
                RunFormat.VERSION,
                Arrays.copyOf(blockStarts, blocks + 1),
                keys,
                codes,
                sections,
                leading,
                tiles.strips());
        boolean isOnly = isLast && index == 0;
        ObjectWriter.Written written = out.finish(footer, encoder, isOnly);
        run.add(index, footer, written, isOnly ? Map.of() : tiles.bounds());
    }

    @Override
    public void close() {
        out.close();
    }
}
