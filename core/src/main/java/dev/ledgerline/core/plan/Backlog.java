package dev.ledgerline.core.plan;

import dev.ledgerline.core.run.Prefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Rows that have been found and not yet read, to be taken in pieces of any size. For one thread at a time. */
final class Backlog {
    /** Some files, for any thread. Cutting the bitmaps is left to that thread, so that the others need not wait. */
    record Piece(List<Stretch> stretches, int files) {
        /** Returns once a remote store has fetched the files, side by side. */
        List<Selection> open(boolean withStats) {
            List<Selection> selections = stretches.stream().map(Stretch::cut).toList();
            Prefetch prefetch = new Prefetch();
            selections.forEach(selection -> prefetch.addRows(selection.run(), selection.rows(), withStats));
            prefetch.await();
            return selections;
        }
    }

    record Stretch(Selection whole, int skipped, int count) {
        private Selection cut() {
            RoaringBitmap all = whole.rows();
            return count == all.getCardinality()
                    ? whole
                    : new Selection(
                            whole.run(), all.selectRange(all.select(skipped), all.select(skipped + count - 1) + 1L));
        }
    }

    private final Deque<Stretch> selections = new ArrayDeque<>();
    private int takenOfFirst;
    private long rows;

    void add(Selection selection) {
        int count = selection.rows().getCardinality();
        selections.add(new Stretch(selection, 0, count));
        rows += count;
    }

    long rows() {
        return rows;
    }

    private Piece takePiece(int count) {
        List<Stretch> stretches = new ArrayList<>();
        int wanted = count;
        while (wanted > 0 && rows > 0) {
            Stretch first = selections.element();
            int taken = Math.min(wanted, first.count - takenOfFirst);
            stretches.add(new Stretch(first.whole, takenOfFirst, taken));
            wanted -= taken;
            rows -= taken;
            takenOfFirst += taken;
            if (takenOfFirst == first.count) {
                selections.remove();
                takenOfFirst = 0;
            }
        }
        return new Piece(stretches, count - wanted);
    }

    /** Takes up to {@code mostPieces} pieces of {@code rowsEach}. */
    List<Piece> take(int mostPieces, int rowsEach) {
        List<Piece> pieces = new ArrayList<>();
        while (pieces.size() < mostPieces && rows > 0) {
            pieces.add(takePiece(rowsEach));
        }
        return pieces;
    }
}
