package dev.ledgerline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.relay.Profile;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ReportTest {
    private static final History.Header RUN = new History.Header(
            new TableSpec(60_000, 0, 0, Layout.FLAT, 5, 3, 1 << 20),
            LoadSettings.mainJob(Duration.ofSeconds(10), Duration.ofSeconds(50)).on(Profile.DISTANT),
            0);

    private final List<Observation> seen = new ArrayList<>();
    private final History history = new History(RUN, seen);

    @Test
    void anOutageEndsWhenRequestsThatFallDueAreAnsweredInTime() {
        steady(RequestClass.COMMIT, due -> due >= 20_000 && due < 22_500 ? 22_510 - due : 10);
        steady(RequestClass.NEEDLE, due -> 70);

        assertThat(recovery()).contains("Commits, p99 within 200.0 ms: after 2.3 s (met", "80.0 ms: after 0.0 s (met");
        assertThat(text(out -> new Report(history).printWindow(Window.parse("15-21"), out)))
                .contains("acknowledgements: 2.51 s, from second 20.0", "small plans: 0.01 s")
                .containsPattern("commit +600 +10.0 +245\\d.\\d +251\\d.\\d");
    }

    @Test
    void aBacklogCountsWhileMoreThanThreeSecondsOfCommitsAreUnanswered() {
        steady(RequestClass.COMMIT, due -> due >= 20_000 && due < 24_500 ? 24_510 - due : 10);
        assertThat(text(new Backlog(history)::printVerdict)).contains("behind for 3 s, by up to 401 (met");

        seen.clear();
        steady(RequestClass.COMMIT, due -> due >= 20_000 && due < 32_500 ? 32_510 - due : 10);
        assertThat(text(new Backlog(history)::printVerdict)).contains("behind for 11 s, by up to 1,201 (missed");
    }

    @Test
    void aFaultIsNotBlamedForWaitsThatARunWithoutItHasToo() {
        steady(RequestClass.COMMIT, due -> due >= 18_000 && due < 30_000 ? 500 : 10);
        History baseline = new History(RUN, List.copyOf(seen));
        seen.clear();
        steady(
                RequestClass.COMMIT,
                due -> due >= 20_000 && due < 22_000 ? 900 : due >= 19_000 && due < 32_000 ? 480 : 10);

        assertThat(recovery()).contains("Commits, p99 within 200.0 ms: after 12.0 s");
        assertThat(text(out -> new Recovery(history).printAgainst(baseline, "Fault", 20_000_000, out)))
                .contains("Commits, waits as there: after 2.0 s (met");
    }

    @Test
    void aRelapseOrOneSlowClassOrGivingUpIsNoRecovery() {
        steady(RequestClass.COMMIT, due -> due >= 27_000 && due < 28_000 ? -1 : 10);
        steady(RequestClass.NEEDLE, due -> 10);
        steady(RequestClass.MINUTES, due -> due % 500 == 0 ? 101 : 10);

        assertThat(recovery())
                .contains("200.0 ms: after 8.0 s (met", "80.0 ms: not for 10 s before the run ended (missed");
    }

    @Test
    void theTargetsAreThoseOfTheStore() {
        steady(RequestClass.COMMIT, due -> 150);
        steady(RequestClass.NEEDLE, due -> 10);
        steady(RequestClass.MINUTES, due -> 90);

        assertThat(text(new Report(history)::printFigures))
                .contains("on the distant store")
                .containsPattern("worst class, p99 ms +90.\\d +80 +missed")
                .containsPattern("Commits, p99 ms +150.\\d +200 +met");
    }

    @Test
    void theSlowestHundredthIsBrokenDownAndWhatNobodyExplainsIsTheRest() {
        for (int request = 0; request < 200; request++) {
            boolean slow = request < 2;
            Map<String, Long> phases =
                    slow ? Map.of("late", 1_000L, "proof", 40_000L + request * 20_000L) : Map.of("processor", 2_000L);
            seen.add(new Observation(
                    RequestClass.NEEDLE, 0, null, 20_000_000, slow ? 70_000 : 3_000, 0, 0, 0, null, 0, null, phases));
        }

        assertThat(text(new Report(history)::printFigures))
                .containsPattern("wait +late +proof +rest\\Rneedle +2 +70.0 +1.0 +50.0 +19.0");
    }

    @Test
    void anOverloadMultipliesTheRatesOfTheMiddleThirdOnly() {
        LoadSettings load = LoadSettings.overloaded();

        assertThat(load.plainSeconds()).isEqualTo(105);
        assertThat(DoubleStream.of(10, 45, 48, 90, 105).mapToLong(load::dueMicros))
                .containsExactly(10_000_000L, 45_000_000L, 46_000_000L, 60_000_000L, 75_000_000L);
    }

    @Test
    void anOverloadCountsTheCommitsThatLandedAfterTheirClientsHadLeft() {
        add(RequestClass.COMMIT, 46_000, -2_000);
        add(RequestClass.COMMIT, 47_000, -2_000);
        add(RequestClass.COMMIT, 48_000, 100);
        List<Observation> settled = List.of(
                seen.get(0).settledAt(1), seen.get(1).settledAt(3), seen.get(2).settledAt(2));
        History overload = new History(new History.Header(RUN.table(), LoadSettings.overloaded(), 0), settled);

        assertThat(text(new Goodput(overload)::print)).contains("too late for their clients: 1");
    }

    @Test
    void theMergesCutTheMeasuredTimeInThree() {
        add(RequestClass.MERGE_PLAN, 25_000, 100);
        add(RequestClass.MERGE_COMMIT, 30_000, 4_000);
        add(RequestClass.MERGE_COMMIT, 31_000, 1_000);

        assertThat(Window.aroundMerges(history))
                .extracting(Window::fromMicros)
                .containsExactly(10_000_000L, 25_000_000L, 34_000_000L);
        assertThatThrownBy(() -> Window.parse("9-3")).hasMessageContaining("--window");
    }

    @Test
    void theSkewIsTheTwoWorstClocksTogetherUnlessOneIsUnknown() {
        assertThat(RealTime.measuredSkew(history)).isEmpty();
        List.of(3, 1, 2).forEach(error -> add(RequestClass.CLOCK, 0, error));
        assertThat(RealTime.measuredSkew(history)).contains(Duration.ofMillis(5));
        add(RequestClass.CLOCK, 0, -1);
        assertThat(RealTime.measuredSkew(history)).isEmpty();
    }

    /** A hundred requests a second. Times are in milliseconds, and a negative wait is a failure. */
    private void steady(RequestClass type, LongUnaryOperator wait) {
        for (long due = 0; due < 60_000; due += 10) {
            add(type, due, wait.applyAsLong(due));
        }
    }

    private void add(RequestClass type, long due, long wait) {
        seen.add(new Observation(
                type, 0, null, due * 1_000, Math.abs(wait) * 1_000, 0, 0, 0, null, 0, wait < 0 ? "lost" : null));
    }

    private String recovery() {
        return text(out -> new Recovery(history).print("Fault", 20_000_000, out));
    }

    private static String text(Consumer<PrintWriter> printer) {
        StringWriter text = new StringWriter();
        printer.accept(new PrintWriter(text));
        return text.toString();
    }
}
