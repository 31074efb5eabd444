package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.Checks.check;

/** Decodes chosen rows of a tile's vectors straight into their places, and no others. Reusable, not thread-safe. */
final class TileDecoder {
    private final BytesDecoder strings = new BytesDecoder();
    private final long[] numbers = new long[Layout.TILE_ROWS];

    // The chosen rows of the tile, ascending, and where each goes.
    private final int[] rows = new int[Layout.TILE_ROWS];
    private final int[] targets = new int[Layout.TILE_ROWS];
    private int count;
    private int tileRows;

    // The same for those that have a value, counted among the stored values.
    private final int[] storedPositions = new int[Layout.TILE_ROWS];
    private final int[] storedTargets = new int[Layout.TILE_ROWS];

    void startTile(int itsRows) {
        tileRows = itsRows;
        count = 0;
    }

    void choose(int rowOfTile, int target) {
        rows[count] = rowOfTile;
        targets[count++] = target;
    }

    /** The targets must exist and be missing. */
    void read(ByteSource in, Vector into) {
        int presence = in.readByte();
        if (presence == VectorEncoder.ALL_PRESENT) {
            read(in, tileRows, rows, targets, count, into);
            return;
        }
        if (presence == VectorEncoder.NONE_PRESENT) {
            return;
        }
        check(presence == VectorEncoder.SOME_PRESENT, "a vector starts with an unknown tag");
        long bitmap = LittleEndian.getLong(in.bytes, in.skip(Layout.groups(tileRows, Byte.SIZE))) & -1L >>> -tileRows;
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
        boolean[] present = into.present;
        if (into instanceof LongVector longs) {
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, longs.values, present);
        } else if (into instanceof DoubleVector doubles) {
            DoubleCodec.pickBits(in, stored, positions, wanted, numbers);
            for (int i = 0; i < wanted; i++) {
                doubles.values[places[i]] = Double.longBitsToDouble(numbers[i]);
                present[places[i]] = true;
            }
        } else if (into instanceof BytesVector text) {
            strings.pick(in, stored, positions, wanted, text, numbers);
            for (int i = 0; i < wanted; i++) {
                text.starts[places[i]] = (int) (numbers[i] >>> Integer.SIZE);
                text.lengths[places[i]] = (int) numbers[i];
                present[places[i]] = true;
            }
        } else if (into instanceof Int128Vector wide) {
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, wide.highs, present);
            scatter(PackedNumbers.readFrom(in, stored), positions, places, wanted, wide.lows, present);
        }
    }

    private static void scatter(
            PackedNumbers packed, int[] positions, int[] places, int wanted, long[] values, boolean[] present) {
        for (int i = 0; i < wanted; i++) {
            values[places[i]] = packed.width() == 0 ? packed.base() : packed.get(positions[i]);
            present[places[i]] = true;
        }
    }
}
