package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.RunFormat;

/**
 * Adjacent tiles of one band and one length, within one block, so a row's tile is found without a directory.
 *
 * @param firstRow as the run numbers it
 * @param tileBytes 0 if none of these rows has a value in the band
 */
public record Strip(int firstRow, int endRow, long offset, int tileBytes) {
    int tiles() {
        return RunFormat.groups(endRow - firstRow, RunFormat.TILE_ROWS);
    }

    int tileOf(int row) {
        return (row - firstRow) / RunFormat.TILE_ROWS;
    }

    int firstRowOf(int tile) {
        return firstRow + tile * RunFormat.TILE_ROWS;
    }

    int rowsIn(int tile) {
        return Math.min(RunFormat.TILE_ROWS, endRow - firstRowOf(tile));
    }

    long offsetOf(int tile) {
        return offset + (long) tile * tileBytes;
    }

    void visit(Extents.Stretches visitor) {
        if (tileBytes > 0) {
            visitor.accept(offset, (long) tiles() * tileBytes);
        }
    }
}
