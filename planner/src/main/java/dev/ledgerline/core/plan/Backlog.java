package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.IndexReader;
import dev.ledgerline.core.index.Matches;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Rows that have been found and not yet read, to be taken in pieces of any size. For one thread at a time. */
final class Backlog {
    /** Some files, for any thread. Cutting the bitmaps is left to that thread, so that the others need not wait. */
    record Piece(List<Stretch> stretches, int files) {
        /** The rows that were added as a {@link Selection}. Returns once a remote store has fetched them, side by side. */
        List<Selection> open() {
            List<Selection> selections = new ArrayList<>();
            Prefetch prefetch = new Prefetch();
            for (Stretch stretch : stretches) {
                if (stretch instanceof OfRun rows) {
                    Selection selection = rows.cut();
                    selections.add(selection);
                    prefetch.addRows(selection.run(), selection.rows());
                }
            }
            prefetch.await();
            return selections;
        }

        /** Replaces the batch's content by all the files. */
        void read(IndexReader reader, EntryBatch into) {
            into.clear(files);
            open().forEach(selection -> into.addRows(selection.run(), selection.rows()));
            for (Stretch stretch : stretches) {
                if (stretch instanceof OfIndex some) {
                    some.whole.read(some.run, some.skipped, some.skipped + some.count, reader, into);
                }
            }
        }
    }

    sealed interface Stretch {
        int count();

        /** Of a stretch that skips nothing. */
        Stretch part(int skipped, int count);
    }

    private record OfIndex(Run run, Matches whole, int skipped, int count) implements Stretch {
        @Override
        public Stretch part(int skipped, int count) {
            return new OfIndex(run, whole, skipped, count);
        }
    }

    private record OfRun(Selection whole, int skipped, int count) implements Stretch {
        @Override
        public Stretch part(int skipped, int count) {
            return new OfRun(whole, skipped, count);
        }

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
        add(new OfRun(selection, 0, selection.rows().getCardinality()));
    }

    void add(Run run, Matches matches) {
        add(new OfIndex(run, matches, 0, matches.count()));
    }

    private void add(Stretch stretch) {
        if (stretch.count() > 0) {
            selections.add(stretch);
            rows += stretch.count();
        }
    }

    long rows() {
        return rows;
    }

    private Piece takePiece(int count) {
        List<Stretch> stretches = new ArrayList<>();
        int wanted = count;
        while (wanted > 0 && rows > 0) {
            Stretch first = selections.element();
            int taken = Math.min(wanted, first.count() - takenOfFirst);
            stretches.add(first.part(takenOfFirst, taken));
            wanted -= taken;
            rows -= taken;
            takenOfFirst += taken;
            if (takenOfFirst == first.count()) {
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
