package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;

/** Numbers the values of a partition column from 1, and null as 0. It gives up if they are many. For one thread. */
final class PartitionIds {
    private static final int MOST_BYTES = 128 << 10;

    private final StreamId stream;
    private final Vector values;
    private final Vector block;

    /** The places in {@link #values}, in the values' order. */
    private int[] ascending = new int[16];

    private int lastId;
    private boolean gaveUp;

    PartitionIds(StreamId stream) {
        this.stream = stream;
        this.values = stream.kind().newVector();
        this.block = stream.kind().newVector();
    }

    void openBlock(BlockReader reader, Part part, int number) {
        if (!gaveUp) {
            reader.read(part, stream, number, block);
        }
    }

    /** Of a row of the open block. */
    int idOf(int row) {
        if (gaveUp || !block.isPresent(row)) {
            return 0;
        }
        if (lastId == 0 || block.compare(row, values, lastId - 1) != 0) {
            lastId = 1 + placeOf(row);
        }
        return lastId;
    }

    private int placeOf(int row) {
        int count = values.size();
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = block.compare(row, values, ascending[middle]);
            if (order == 0) {
                return ascending[middle];
            }
            low = order < 0 ? low : middle + 1;
            high = order < 0 ? middle : high;
        }
        ascending = count < ascending.length ? ascending : Arrays.copyOf(ascending, 2 * count);
        System.arraycopy(ascending, low, ascending, low + 1, count - low);
        ascending[low] = count;
        values.copy(count, block, row);
        gaveUp = count == PartitionColumn.MOST_VALUES || values.retainedBytes() > MOST_BYTES;
        return count;
    }

    /** For {@link PartitionColumn#readFrom}. */
    void writeTo(ByteSink out) {
        Intervals points = Intervals.ofPoints(gaveUp ? stream.kind().newVector() : values);
        out.writeVarint(stream.code());
        out.writeByte(Intervals.needByteKeys(stream.kind()) ? 1 : 0);
        out.writeVarint(points.size());
        points.pack(out);
    }
}
