package dev.ledgerline.core.index;

import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.List;

/** Up to a million consecutive rows of a run: what one index covers, and what one core prunes at a time. */
public record Section(Run run, int firstRow, int endRow) {
    private static final int MOST_ROWS = CurveOrder.MOST_INTERVALS;

    /** Below this, reading the rows costs little more than opening an index. */
    static final int FEWEST_INDEXED_ROWS = 1024;

    /** Does no I/O. */
    public static List<Section> of(Run run) {
        List<Section> sections = new ArrayList<>(1);
        for (long first = 0; first < run.rows(); first += MOST_ROWS) {
            sections.add(new Section(run, (int) first, (int) Math.min(run.rows(), first + MOST_ROWS)));
        }
        return sections;
    }

    public int rows() {
        return endRow - firstRow;
    }

    public boolean isWorthIndexing() {
        return rows() >= FEWEST_INDEXED_ROWS;
    }
}
