package dev.ledgerline.core.plan;

import dev.ledgerline.core.run.Run;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Some rows of a run, at least one. Nobody changes the bitmap. */
public record Selection(Run run, RoaringBitmap rows) {
    static int count(List<Selection> selections) {
        return selections.stream()
                .mapToInt(selection -> selection.rows.getCardinality())
                .sum();
    }
}
