package dev.ledgerline.server.monitor;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.server.http.Observer;
import dev.ledgerline.server.http.Problem;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts and times requests. Thread-safe. */
public final class RequestMetrics implements Observer {
    private static final double[] BUCKET_SECONDS = {
        0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60
    };

    /** The operations that make a table busy. */
    private static final Map<String, TableRates.Rates> COUNTED = Map.of(
            "commit", TableRates.Rates.COMMIT,
            "commitLarge", TableRates.Rates.COMMIT,
            "commitMerge", TableRates.Rates.COMMIT,
            "icebergUpdateTable", TableRates.Rates.COMMIT,
            "plan", TableRates.Rates.PLAN,
            "planLarge", TableRates.Rates.PLAN,
            "icebergPlan", TableRates.Rates.PLAN);

    final PrometheusRegistry registry = new PrometheusRegistry();
    final RecentLatency commits = new RecentLatency();
    final RecentLatency plans = new RecentLatency();
    final TableRates tables = new TableRates();
    final FailureLog failureLog = new FailureLog();
    final SlowRequestLog slowLog = new SlowRequestLog();

    private final Histogram durations = Histogram.builder()
            .name("ledgerline_request_duration_seconds")
            .help("From a request's headers to the last byte of a successful reply, waiting included.")
            .labelNames("operation")
            .classicOnly()
            .classicUpperBounds(BUCKET_SECONDS)
            .withoutExemplars()
            .register(registry);

    private final Histogram phases = Histogram.builder()
            .name("ledgerline_request_phase_seconds")
            .help("The time that a small plan or commit spent in a phase, if it spent any there.")
            .labelNames("operation", "phase")
            .classicOnly()
            .classicUpperBounds(BUCKET_SECONDS)
            .withoutExemplars()
            .register(registry);

    private final Counter refusals = Counter.builder()
            .name("ledgerline_refusals_total")
            .help("Requests that ended in an error, by its code.")
            .labelNames("code")
            .withoutExemplars()
            .register(registry);

    private final Counter cutOffs = Counter.builder()
            .name("ledgerline_stalled_clients_total")
            .help("Connections closed because the client had stalled.")
            .withoutExemplars()
            .register(registry);

    public RequestMetrics() {
        // A series that starts at 1 shows no increase, so an alert would miss the first failure.
        for (ErrorCode code : ErrorCode.values()) {
            refusals.initLabelValues(code.wireName());
        }
    }

    @Override
    public void succeeded(String operation, String table, Trace trace) {
        Map<Phase, Long> spent = trace.nanosByPhase();
        long nanos = spent.values().stream().mapToLong(Long::longValue).sum();
        String series = operation.replace("ByPost", "");
        durations.labelValues(series).observe(nanos / 1e9);
        TableRates.Rates counted = COUNTED.get(series);
        if (counted != null) {
            tables.add(table, counted);
        }
        if (series.equals("commit")) {
            commits.record(nanos);
        } else if (series.equals("plan")) {
            plans.record(nanos);
        } else {
            return; // The others may rightly take long.
        }
        spent.forEach((phase, part) -> phases.labelValues(series, phase.label()).observe(part / 1e9));
        slowLog.add(series, table, nanos, spent);
    }

    @Override
    public void failed(String operation, String table, Problem problem, @Nullable Throwable cause) {
        refusals.labelValues(problem.code().wireName()).inc();
        failureLog.add(operation, table, problem, cause);
    }

    @Override
    public void cutOff() {
        cutOffs.inc();
    }
}
