package dev.ledgerline.core.index;

import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.List;

/** Consecutive rows of a run, which one core prunes at a time. */
public record Section(Run run, int firstRow, int endRow) {
    public static final int MOST_ROWS = 1 << 20;

    public static Section whole(Run run) {
        return new Section(run, 0, run.rows());
    }

    /** Cuts the run after every {@link #MOST_ROWS}. Does no I/O. */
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
        return Indexes.isWorthIndexing(run.ref());
    }

    public boolean isWhole() {
        return rows() == run.rows();
    }
}
