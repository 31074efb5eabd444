package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.write.commit.KeySearch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files whose manifests are written and reused together: a range of one run's rows, or several short runs. Runs never
 * change, so a piece's manifests serve until one of its rows dies.
 */
record Piece(List<MaskedRun> runs, int fromRow) {
    static final int ROWS = 4096;

    /** A busy table has a hundred such runs, which are soon folded. */
    private static final int SHORT_RUN_ROWS = 512;

    static List<Piece> of(List<MaskedRun> files) {
        List<Piece> pieces = new ArrayList<>();
        List<MaskedRun> shortRuns = new ArrayList<>();
        int shortRows = 0;
        for (MaskedRun masked : files) {
            int rows = masked.run().rows();
            if (rows >= SHORT_RUN_ROWS) {
                for (int from = 0; from < rows; from += ROWS) {
                    pieces.add(new Piece(List.of(masked), from));
                }
                continue;
            }
            if (shortRuns.isEmpty() || shortRows + rows > ROWS) {
                shortRuns = new ArrayList<>();
                shortRows = 0;
                pieces.add(new Piece(shortRuns, 0));
            }
            shortRuns.add(masked);
            shortRows += rows;
        }
        return pieces;
    }

    List<Selection> liveFiles() {
        List<Selection> files = new ArrayList<>();
        for (MaskedRun masked : runs) {
            RoaringBitmap rows = RoaringBitmap.bitmapOfRange(
                    fromRow, Math.min((long) fromRow + ROWS, masked.run().rows()));
            masked.dead().removeFrom(rows);
            if (!rows.isEmpty()) {
                files.add(new Selection(masked.run(), rows));
            }
        }
        return files;
    }

    /** Equal only for the same rows of the same runs. */
    static String digestOf(List<Selection> files) {
        StringBuilder all = new StringBuilder();
        for (Selection some : files) {
            ByteBuffer rows = ByteBuffer.allocate(some.rows().serializedSizeInBytes());
            some.rows().serialize(rows);
            all.append(some.run().ref().id()).append(Base64.getEncoder().encodeToString(rows.array()));
        }
        return KeySearch.hash(all.toString());
    }
}
