package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.Matches;
import dev.ledgerline.core.run.Run;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Live files of the run at {@code runNumber} in a plan's list, each either in one of the matches or among the rows.
 *
 * @param rows those whose entries only the run's pages can supply
 */
record Found(int runNumber, Run run, List<Matches> matches, RoaringBitmap rows) {
    long count() {
        long count = rows.getLongCardinality();
        for (Matches some : matches) {
            count += some.count();
        }
        return count;
    }

    Selection selection() {
        RoaringBitmap all = rows;
        for (Matches some : matches) {
            all = RoaringBitmap.or(all, some.listedRows());
        }
        return new Selection(run, all);
    }
}
