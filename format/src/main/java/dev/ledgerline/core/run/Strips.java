package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.Arrays;
import java.util.SortedMap;

/** Where the strips of a part lie. A strip ends where the next of its band begins, or with its block. */
final class Strips {
    static final Strips NONE = new Strips(new int[0], new Extents(0));

    /** Each strip's {@link #key}, ascending. */
    private final int[] keys;

    private final Extents firstTiles;

    private Strips(int[] keys, Extents firstTiles) {
        this.keys = keys;
        this.firstTiles = firstTiles;
    }

    static Strips of(SortedMap<Integer, Strip> byKey) {
        Strips strips = new Strips(new int[byKey.size()], new Extents(byKey.size()));
        int index = 0;
        for (var entry : byKey.entrySet()) {
            strips.keys[index] = entry.getKey();
            strips.firstTiles.set(
                    index++, entry.getValue().offset(), entry.getValue().tileBytes());
        }
        return strips;
    }

    static int key(int band, int rowOfPart) {
        return band * RunFormat.PART_ROWS + rowOfPart;
    }

    /** The strip that holds a row of the run. Rows that lie in none get an empty one. */
    Strip at(Part part, int band, int row) {
        int block = part.blockOf(row);
        int blockStart = part.blockFirstRow(block);
        int key = key(band, row - part.firstRow());
        int found = Arrays.binarySearch(keys, key);
        int index = found >= 0 ? found : -found - 2;
        int rowsLeft = blockStart + part.blockRows(block) - row;
        int endRow = row + (index + 1 < keys.length ? Math.min(rowsLeft, keys[index + 1] - key) : rowsLeft);
        if (index < 0 || key - keys[index] > row - blockStart) {
            return new Strip(row, endRow, 0, 0);
        }
        return new Strip(row - (key - keys[index]), endRow, firstTiles.offset(index), firstTiles.length(index));
    }

    long retainedBytes() {
        return 4L * keys.length + firstTiles.retainedBytes();
    }

    void writeTo(ByteSink out) {
        Footer.writeAscending(keys, out);
        firstTiles.writeTo(keys.length, out);
    }

    static Strips readFrom(ByteSource in) {
        int[] keys = Footer.readAscending(in, in.remaining(), Integer.MAX_VALUE);
        return new Strips(keys, Extents.readFrom(in, keys.length));
    }
}
