package dev.ledgerline.bench.history;

import static dev.ledgerline.bench.Lines.print;

import java.io.PrintWriter;

/**
 * The targets for p99. On S3 each allows two round trips more: the median of the run's GETs for a plan, and of its
 * conditional PUTs for a commit. A run that timed none gets no allowance.
 */
record Targets(Latencies gets, Latencies puts) {
    private static final double SMALL_PLAN_MILLIS = 100;
    private static final double COMMIT_MILLIS = 50;

    static Targets of(History history) {
        History measured =
                new History(history.header(), Window.measured(history).dueIn(history));
        return new Targets(
                Latencies.ofWaits(measured.answered(RequestClass.STORE_GET)),
                Latencies.ofWaits(measured.answered(RequestClass.STORE_PUT)));
    }

    double smallPlanMillis() {
        return SMALL_PLAN_MILLIS + 2 * gets.p50();
    }

    double commitMillis() {
        return COMMIT_MILLIS + 2 * puts.p50();
    }

    void printIfRemote(PrintWriter out) {
        if (gets.count() > 0) {
            print(
                    out,
                    "Store round trip, p50: GET %.1f ms, PUT %.1f ms. With two of them, the targets are %.1f ms for small plans and %.1f ms for commits",
                    gets.p50(),
                    puts.p50(),
                    smallPlanMillis(),
                    commitMillis());
        }
    }
}
