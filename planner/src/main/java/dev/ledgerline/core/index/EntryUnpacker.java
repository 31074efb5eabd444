package dev.ledgerline.core.index;

import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.LittleEndian;

/** Adds entries to a batch, straight from the leaves of one index. For one thread. */
final class EntryUnpacker {
    private static final int SLOT_BITS = 5;

    /** Packed partition values of up to this length fit into one number with their code. */
    private static final int SHORT_BYTES = 6;

    private static final int SHORT_BITS = SHORT_BYTES * Byte.SIZE;

    private final TextShapes shapes;
    private final EntryBatch into;
    private final ByteSink text = new ByteSink(0);

    // Some short partition values, and the batch's ids for them. No key is zero.
    private final long[] keys = new long[1 << SLOT_BITS];
    private final int[] ids = new int[1 << SLOT_BITS];

    EntryUnpacker(TextShapes shapes, EntryBatch into) {
        this.shapes = shapes;
        this.into = into;
    }

    /** Adds the entries at {@code places[from, to)}, which are the run's {@code rows[from, to)}. */
    void add(LeafEntries leaf, int[] places, int[] rows, int from, int to) {
        byte[] page = leaf.sizes().bytes();
        for (int i = from; i < to; i++) {
            int place = places[i];
            int pathCode = (int) leaf.pathCodes().get(place);
            int codeAndFlags = (int) leaf.partitionCodes().get(place);
            int start = leaf.textStart(place);
            int at = into.add(
                    rows[i],
                    shapes.length(pathCode),
                    leaf.sizes().get(place),
                    leaf.times().get(place),
                    codeAndFlags & RowBatch.ALL_FLAGS,
                    partitionId(codeAndFlags >>> LeafReader.FLAG_BITS, page, start + shapes.packedBytes(pathCode)));
            shapes.unpack(pathCode, page, start, into.pathBytes(), at);
        }
    }

    private int partitionId(int code, byte[] page, int start) {
        int length = shapes.packedBytes(code);
        if (length > SHORT_BYTES || code >= Character.MAX_VALUE) {
            return lookUp(code, page, start);
        }
        long key = (code + 1L) << SHORT_BITS | (LittleEndian.getLong(page, start) & ~(-1L << (length * Byte.SIZE)));
        int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        if (keys[slot] != key) {
            keys[slot] = key;
            ids[slot] = lookUp(code, page, start);
        }
        return ids[slot];
    }

    private int lookUp(int code, byte[] page, int start) {
        text.reserve(shapes.length(code) + Long.BYTES);
        shapes.unpack(code, page, start, text.bytes, 0);
        return into.partitionIdOf(text.bytes, 0, shapes.length(code));
    }
}
