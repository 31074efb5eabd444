package dev.ledgerline.bench.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The history that {@code synth} writes. Arrival is cut into windows as compaction would leave them: the largest size
 * in the past, ever smaller towards the present. Each window is one commit, which also removes the dead rows of the
 * window before; a closing commit removes those of the last. Removed files that compaction has dropped
 * appear only as removal records, in the commit of the window in which they came and went.
 *
 * <p>In a table that is grown through commits, the windows are equal, and dead rows are removed a day after they came.
 */
public final class Windows {
    /**
     * The positions {@code [from, to)}.
     *
     * @param version the commit that adds them; the one {@link #lag} later removes their dead rows
     * @param droppedFiles how many files came and went during the window
     */
    public record Window(long from, long to, long version, long droppedFiles) {}

    private static final int SMALLEST_ROWS = 1_000;
    private static final int GROWTH = 4;

    private final List<Window> windows;
    private final long[] starts;
    private final long lag;

    public Windows(TableSpec spec) {
        long dropped = spec.removed() - spec.deadRows();
        List<Window> cut = new ArrayList<>();
        long from = 0;
        for (long to : ends(spec.rows(), spec.runRows(), spec.grown() ? spec.runRows() : SMALLEST_ROWS)) {
            cut.add(new Window(from, to, cut.size() + 1, to * dropped / spec.rows() - from * dropped / spec.rows()));
            from = to;
        }
        windows = List.copyOf(cut);
        starts = cut.stream().mapToLong(Window::from).toArray();
        lag = spec.grown() ? Math.max(1, windows.size() / Arrivals.DAYS) : 1;
    }

    public List<Window> all() {
        return windows;
    }

    public long lastVersion() {
        return windows.size() + lag;
    }

    /** How many versions a dead row was live for. */
    public long lag() {
        return lag;
    }

    /** The positions that this version adds, if any. */
    public LongStream addedBy(long version) {
        if (version < 1 || version > windows.size()) {
            return LongStream.empty();
        }
        Window window = windows.get((int) version - 1);
        return LongStream.range(window.from(), window.to());
    }

    public Window holding(long position) {
        int found = Arrays.binarySearch(starts, position);
        return windows.get(found >= 0 ? found : -found - 2);
    }

    private static Deque<Long> ends(long rows, int runRows, int smallestRows) {
        Deque<Long> ends = new ArrayDeque<>();
        long left = rows;
        for (long size = smallestRows; size < runRows && size * 2 <= left; size *= GROWTH) {
            ends.addFirst(left);
            left -= size;
        }
        long largest = (left + runRows - 1) / runRows;
        for (long window = largest; window > 0; window--) {
            ends.addFirst(left * window / largest);
        }
        return ends;
    }
}
