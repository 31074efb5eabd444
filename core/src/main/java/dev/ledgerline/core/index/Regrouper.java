package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import java.util.BitSet;

/**
 * Rewrites an index that was ordered in many batches, each of which a search has to visit. Its leaves are put in the
 * order of their hulls and batched again, so that each new batch holds one stretch of the curve. Two passes in a few
 * megabytes thus give nearly the index that one pass gives with the whole section in memory. For one thread.
 */
final class Regrouper {
    /** Up to this many batches cost searches less than the second pass costs a cold start. */
    static final int MOST_TOLERATED_BATCHES = 4;

    private static final BitSet NONE = new BitSet();

    private final ColumnIndex draft;
    private final Workspace.Batch room;
    private final Runnable betweenSlices;
    private final IndexReader reader = new IndexReader();
    private final Page page;
    private final Intervals hulls;
    private final long[] addresses;

    Regrouper(ColumnIndex draft, Workspace.Batch room, Runnable betweenSlices) {
        this.draft = draft;
        this.room = room;
        this.betweenSlices = betweenSlices;
        this.page = new Page(draft.key.streams().newIntervals());
        this.hulls = draft.key.streams().newIntervals();
        this.addresses = new long[draft.root.size() * Page.MOST_ENTRIES];
    }

    /** Returns false if the disk had no room, or lost the draft. */
    boolean writeTo(BatchWriter writer) {
        if (!listLeaves()) {
            return false;
        }
        int[] order = new CurveOrder(hulls.size()).sort(hulls, NONE, betweenSlices);
        Intervals batch = room.intervals();
        int[] rows = new int[room.curve().capacity()];
        for (int i = 0; i < hulls.size(); i++) {
            if (writer.hasFailed() || !reader.readPage(draft, addresses[order[i]], page)) {
                return false;
            }
            if (!room.fits(page.intervals, 0, page.size())) {
                writer.writeBatch(NONE, number -> rows[number]);
            }
            copyRows(rows, batch.size());
            batch.addRange(page.intervals, 0, page.size());
        }
        writer.writeBatch(NONE, number -> rows[number]);
        return writer.finish();
    }

    private boolean listLeaves() {
        for (int branch = 0; branch < draft.root.size(); branch++) {
            if (!reader.readPage(draft, draft.root.targets[branch], page)) {
                return false;
            }
            System.arraycopy(page.targets, 0, addresses, hulls.size(), page.size());
            hulls.addRange(page.intervals, 0, page.size());
        }
        return true;
    }

    private void copyRows(int[] rows, int at) {
        for (int i = 0; i < page.size(); i++) {
            rows[at + i] = (int) page.targets[i];
        }
    }
}
