package dev.ledgerline.bench.upkeep;

import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.Footprint;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints a line for each period of a run, in which whatever grows will show. Thread-safe. */
final class Timeline {
    private final PrintWriter out;
    private final List<Double> commitSeconds = new ArrayList<>();
    private long mostSmallFiles;
    private long mostBacklogFiles;

    Timeline(PrintWriter out) {
        this.out = out;
        out.println("second   small backlog live MiB stored MiB log MiB objects RSS MiB disk MiB commit p50 ms p99 ms");
    }

    synchronized void committed(double seconds) {
        commitSeconds.add(seconds);
    }

    synchronized void saw(UpkeepStatus status) {
        mostSmallFiles = Math.max(mostSmallFiles, status.smallFiles());
        mostBacklogFiles = Math.max(mostBacklogFiles, status.backlogFiles());
    }

    /** The small files and the backlog are the most in the period. */
    synchronized void endPeriod(double second, long liveBytes, Footprint used) {
        commitSeconds.sort(null);
        Lines.print(
                out,
                "%6.0f %7d %7d %8d %10d %7d %7d %7d %8d %13.0f %6.0f",
                second,
                mostSmallFiles,
                mostBacklogFiles,
                liveBytes >> 20,
                used.storedBytes() >> 20,
                used.logBytes() >> 20,
                used.objects(),
                used.residentBytes() >> 20,
                used.localDiskBytes() >> 20,
                commitMillis(50),
                commitMillis(99));
        out.flush();
        commitSeconds.clear();
        mostSmallFiles = 0;
        mostBacklogFiles = 0;
    }

    private double commitMillis(int percentile) {
        return commitSeconds.isEmpty() ? Double.NaN : 1e3 * commitSeconds.get(commitSeconds.size() * percentile / 100);
    }
}
