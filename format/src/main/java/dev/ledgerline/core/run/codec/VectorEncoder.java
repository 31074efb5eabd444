package dev.ledgerline.core.run.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes some rows of a vector: which are present, then the present values. Reusable, not thread-safe. */
public final class VectorEncoder {
    public static final int ALL_PRESENT = 0;
    static final int SOME_PRESENT = 1;
    static final int NONE_PRESENT = 2;

    private static final boolean[] FULL_TILE = new boolean[RunFormat.TILE_ROWS];

    static {
        Arrays.fill(FULL_TILE, true);
    }

    private final LongScratch numbers = new LongScratch();
    private final DoubleCodec doubles = new DoubleCodec();
    private final BytesEncoder strings = new BytesEncoder();

    private int[] presentRows = {};
    private byte[] bitmap = {};
    private int presentCount;
    private int rowCount;
    private boolean isStretch;
    /** Positions in {@link #presentRows}, if packing the values has found them. */
    private Vector.@Nullable Extremes packedExtremes;

    /** Writes rows {@code [0, rows)}. */
    public void writeAll(Vector vector, int rows, ByteSink out) {
        select(vector, null, 0, rows);
        write(vector, out);
    }

    /**
     * Chooses the rows that {@link #write} writes: {@code order[from, to)}, or {@code [from, to)} without an order.
     *
     * @return how many are present; {@link #presentRows} lists them
     */
    public int select(Vector vector, int @Nullable [] order, int from, int to) {
        rowCount = to - from;
        if (presentRows.length < rowCount) {
            presentRows = new int[Math.max(rowCount, presentRows.length * 2)];
            bitmap = new byte[RunFormat.groups(presentRows.length, Byte.SIZE)];
        }
        Arrays.fill(bitmap, 0, RunFormat.groups(rowCount, Byte.SIZE), (byte) -1);
        if (rowCount % Byte.SIZE != 0) {
            bitmap[rowCount / Byte.SIZE] = (byte) ((1 << rowCount % Byte.SIZE) - 1);
        }
        presentCount = order == null ? selectRange(vector, from) : selectOrdered(vector, order, from);
        isStretch = order == null && presentCount == rowCount;
        return presentCount;
    }

    private int selectRange(Vector vector, int from) {
        boolean[] present = vector.present;
        int[] rows = presentRows;
        int size = vector.size;
        if (rowCount <= FULL_TILE.length
                && from + rowCount <= size
                && Arrays.equals(present, from, from + rowCount, FULL_TILE, 0, rowCount)) {
            for (int i = 0; i < rowCount; i++) {
                rows[i] = from + i;
            }
            return rowCount;
        }
        int count = 0;
        for (int row = from, end = from + rowCount; row < end; row++) {
            if (row < size && present[row]) {
                rows[count++] = row;
            } else {
                markMissing(row - from);
            }
        }
        return count;
    }

    private int selectOrdered(Vector vector, int[] order, int from) {
        boolean[] present = vector.present;
        int[] rows = presentRows;
        int size = vector.size;
        int count = 0;
        for (int i = from, end = from + rowCount; i < end; i++) {
            int row = order[i];
            if (row < size && present[row]) {
                rows[count++] = row;
            } else {
                markMissing(i - from);
            }
        }
        return count;
    }

    private void markMissing(int position) {
        bitmap[position >>> 3] ^= (byte) (1 << (position & 7));
    }

    public int[] presentRows() {
        return presentRows;
    }

    public void write(Vector vector, ByteSink out) {
        if (presentCount == 0) {
            out.writeByte(NONE_PRESENT);
            return;
        }
        out.writeByte(presentCount == rowCount ? ALL_PRESENT : SOME_PRESENT);
        if (presentCount < rowCount) {
            out.write(bitmap, 0, RunFormat.groups(rowCount, Byte.SIZE));
        }
        packedExtremes = switch (vector.kind()) {
            case LONG -> writeLongs(((LongVector) vector).values, out);
            case DOUBLE -> doubles.write(((DoubleVector) vector).values, presentRows, presentCount, out);
            case INT128 -> {
                writeLongs(((Int128Vector) vector).highs, out);
                writeLongs(((Int128Vector) vector).lows, out);
                yield null;
            }
            case BYTES -> {
                strings.write((BytesVector) vector, presentRows, presentCount, out);
                yield null;
            }
        };
    }

    /** Of the rows that were written last, some of which were present. */
    public Vector.Extremes extremes(Vector vector) {
        if (packedExtremes != null) {
            return new Vector.Extremes(
                    presentRows[packedExtremes.lowestRow()], presentRows[packedExtremes.highestRow()]);
        }
        return vector instanceof BytesVector text ? strings.extremes(text) : vector.extremes(presentRows, presentCount);
    }

    private Vector.Extremes writeLongs(long[] values, ByteSink out) {
        long[] chosen = numbers.of(presentCount);
        int[] rows = presentRows;
        if (isStretch) {
            System.arraycopy(values, rows[0], chosen, 0, presentCount);
        } else {
            for (int i = 0, count = presentCount; i < count; i++) {
                chosen[i] = values[rows[i]];
            }
        }
        return BitPacking.write(chosen, presentCount, out);
    }
}
