package dev.ledgerline.core.scan;

import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Some rows of a run, at least one. Nobody changes the bitmap. */
public record Selection(Run run, RoaringBitmap rows) {
    /** Has a remote store fetch all these files side by side, and waits. */
    static void prefetch(List<Selection> selections, boolean withStats) {
        Prefetch prefetch = new Prefetch();
        selections.forEach(selection -> prefetch.addRows(selection.run, selection.rows, withStats));
        prefetch.await();
    }

    static int count(List<Selection> selections) {
        return selections.stream()
                .mapToInt(selection -> selection.rows.getCardinality())
                .sum();
    }
}
