package dev.ledgerline.rows.data;

import dev.ledgerline.rows.duck.Engine;
import java.util.Map;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Some rows of numbered files, as a table of the engine. That has a mask for every 64 rows of which any is in it, so
 * ranges take little room.
 */
record RowSets(String table) {
    static RowSets of(Engine engine, Map<Integer, RoaringBitmap> byFile) {
        return new RowSets(engine.fill("ledgerline$word BIGINT, ledgerline$mask BIGINT", words -> {
            for (Map.Entry<Integer, RoaringBitmap> file : byFile.entrySet()) {
                for (PeekableIntIterator rows = file.getValue().getIntIterator(); rows.hasNext(); ) {
                    int word = rows.peekNext() / Long.SIZE;
                    long mask = 0;
                    while (rows.hasNext() && rows.peekNext() / Long.SIZE == word) {
                        mask |= 1L << rows.next();
                    }
                    words.beginRow()
                            .append((long) file.getKey() << Integer.SIZE | word)
                            .append(mask)
                            .endRow();
                }
            }
        }));
    }

    /** What follows a {@code FROM} to keep only the rows that are in these sets, or only the others. */
    String keeping(boolean members, String file, String row) {
        return " LEFT JOIN %1$s ON ledgerline$word = (%2$s::BIGINT << 32) + (%3$s >> 6) WHERE coalesce((ledgerline$mask >> (%3$s & 63)) & 1, 0) = %4$s"
                .formatted(table, file, row, members ? 1 : 0);
    }
}
