package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import java.util.Arrays;

/** Decodes chosen rows of a tile's vectors straight into their places, and no others. Reusable, not thread-safe. */
public final class TileDecoder {
    private final BytesDecoder strings = new BytesDecoder();
    private final long[] numbers = new long[RunFormat.TILE_ROWS];

    // The chosen rows of the tile, ascending, and where each goes.
    private final int[] rows = new int[RunFormat.TILE_ROWS];
    private final int[] targets = new int[RunFormat.TILE_ROWS];
    private int count;
    private int tileRows;

    /** Whether the targets follow one another. */
    private boolean isStretch;

    // The same for those that have a value, counted among the stored values.
    private final int[] storedPositions = new int[RunFormat.TILE_ROWS];
    private final int[] storedTargets = new int[RunFormat.TILE_ROWS];

    public void startTile(int itsRows) {
        tileRows = itsRows;
        count = 0;
        isStretch = true;
    }

    public void choose(int rowOfTile, int target) {
        rows[count] = rowOfTile;
        targets[count] = target;
        isStretch &= target == targets[0] + count;
        count++;
    }

    /** The targets must exist and be missing. */
    public void read(ByteSource in, Vector into) {
        int presence = in.readByte();
        if (presence == VectorEncoder.ALL_PRESENT) {
            read(in, tileRows, rows, targets, count, into);
            return;
        }
        if (presence == VectorEncoder.NONE_PRESENT) {
            return;
        }
        check(presence == VectorEncoder.SOME_PRESENT, "a vector starts with an unknown tag");
        long bitmap =
                LittleEndian.getLong(in.bytes, in.skip(RunFormat.groups(tileRows, Byte.SIZE))) & -1L >>> -tileRows;
        int present = 0;
        for (int i = 0; i < count; i++) {
            storedPositions[present] = Long.bitCount(bitmap & (1L << rows[i]) - 1);
            storedTargets[present] = targets[i];
            present += (int) (bitmap >>> rows[i] & 1);
        }
        if (present > 0) {
            read(in, Long.bitCount(bitmap), storedPositions, storedTargets, present, into);
        }
    }

    private void read(ByteSource in, int stored, int[] positions, int[] places, int wanted, Vector into) {
        if (isStretch && wanted == count) {
            Arrays.fill(into.present, places[0], places[0] + wanted, true);
        } else {
            for (int i = 0; i < wanted; i++) {
                into.present[places[i]] = true;
            }
        }
        if (into instanceof LongVector longs) {
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, longs.values);
        } else if (into instanceof DoubleVector doubles) {
            DoubleCodec.pickBits(in, stored, positions, wanted, numbers);
            for (int i = 0; i < wanted; i++) {
                doubles.values[places[i]] = Double.longBitsToDouble(numbers[i]);
            }
        } else if (into instanceof BytesVector text) {
            strings.pick(in, stored, positions, wanted, text, numbers);
            for (int i = 0; i < wanted; i++) {
                text.starts[places[i]] = (int) (numbers[i] >>> Integer.SIZE);
                text.lengths[places[i]] = (int) numbers[i];
            }
        } else if (into instanceof Int128Vector wide) {
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, wide.highs);
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, wide.lows);
        }
    }

    private void scatter(PackedNumbers packed, int[] positions, int[] places, int wanted, long[] values) {
        if (!isStretch || wanted < count) {
            for (int i = 0; i < wanted; i++) {
                values[places[i]] = packed.get(positions[i]);
            }
        } else if (packed.width() == 0) {
            Arrays.fill(values, places[0], places[0] + wanted, packed.base());
        } else {
            for (int i = 0, first = places[0]; i < wanted; i++) {
                values[first + i] = packed.get(positions[i]);
            }
        }
    }
}
