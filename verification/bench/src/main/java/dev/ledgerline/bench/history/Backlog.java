package dev.ledgerline.bench.history;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** How far the commits fell behind their schedule in the measured time, second by second. */
public final class Backlog {
    private static final long SECOND = 1_000_000;
    private static final int FAR_BEHIND_SECONDS = 3;
    private static final int ALLOWED_SECONDS = 10;

    private final LoadSettings load;
    private final List<Observation> commits;

    public Backlog(History history) {
        this.load = history.header().load();
        this.commits = history.observations().stream()
                .filter(seen -> seen.type() == RequestClass.COMMIT)
                .toList();
    }

    /** Returns whether they caught up soon enough. */
    public boolean printVerdict(PrintWriter out) {
        LongSummaryStatistics late = LongStream.rangeClosed(
                        load.warmUp().toSeconds(), load.total().toSeconds())
                .map(this::unansweredAt)
                .filter(behind -> behind > FAR_BEHIND_SECONDS * load.commitRate())
                .summaryStatistics();
        boolean isMet = late.getCount() <= ALLOWED_SECONDS;
        Lines.print(
                out,
                "Commits were over %d s behind for %d s%s (%s: %d s at most)",
                FAR_BEHIND_SECONDS,
                late.getCount(),
                late.getCount() == 0 ? "" : String.format(Locale.ROOT, ", by up to %,d", late.getMax()),
                isMet ? "met" : "missed",
                ALLOWED_SECONDS);
        return isMet;
    }

    private long unansweredAt(long second) {
        return commits.stream()
                .filter(seen -> seen.dueMicros() <= second * SECOND
                        && (seen.endMicros() > second * SECOND || !seen.succeeded()))
                .count();
    }
}
