package dev.ledgerline.bench.parts;

import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.rig.Programs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Times a planner that runs in this process, be it Ledgerline or a peer, with nothing else going on. */
public final class PlanTimings {
    private static final int MOST_REPEATS = 201;
    private static final double SECONDS_PER_MEASURE = 10;

    /** A planner that hands one caller the paths and sizes in batches of columns. */
    public interface Batches {
        /** Takes every batch, and looks only at its length. */
        long count(Query query);

        Fingerprint read(Query query);
    }

    private final Queries queries;
    private final Function<Query, Fingerprint> planner;
    private final Function<Query, Fingerprint> oracle;
    private final Map<Query, Fingerprint> expected = new HashMap<>();

    /** @param planner opens the table on its first call, and returns the path and size of each planned file */
    public PlanTimings(Shipments table, Function<Query, Fingerprint> planner, Function<Query, Fingerprint> oracle) {
        this.queries = new Queries(table);
        this.planner = planner;
        this.oracle = oracle;
    }

    public List<Figure> measure() {
        SplittableRandom random = new SplittableRandom(1);
        List<Figure> figures = new ArrayList<>();
        figures.add(Measure.HOUR_FIRST.ofSeconds(time(queries.pastHour())));
        double hour = median(queries::pastHour);
        figures.add(Measure.HOUR_EARLY.ofSeconds(hour));
        figures.add(Measure.HOUR_WARM.ofSeconds(onceAtRest(hour, queries::pastHour)));
        figures.add(Measure.NEEDLE_FIRST.ofSeconds(time(queries.needle(random))));
        Supplier<Query> needles = () -> queries.needle(random);
        figures.add(Measure.NEEDLE_WARM.ofSeconds(onceAtRest(median(needles), needles)));
        figures.add(Measure.ALL_FILES.ofSeconds(median(() -> Query.ALL)));
        return figures;
    }

    /** The same, and then the large plans as batches that one thread receives. */
    public List<Figure> measure(Batches batches) {
        List<Figure> figures = new ArrayList<>(measure());
        figures.add(Measure.HOUR_HANDED_OVER.ofSeconds(handOver(batches, queries.pastHour())));
        figures.add(Measure.ALL_HANDED_OVER.ofSeconds(handOver(batches, Query.ALL)));
        return figures;
    }

    /** A planner may prepare for a column once it has been asked for a few times. Quick ones get that chance. */
    private double onceAtRest(double unpreparedSeconds, Supplier<Query> query) {
        if (unpreparedSeconds > SECONDS_PER_MEASURE / 2) {
            return unpreparedSeconds;
        }
        Programs.awaitIdle(ProcessHandle.current());
        return median(query);
    }

    /** Hashing on one thread would be most of the time, so that is done once, and the timed plans only count. */
    private double handOver(Batches batches, Query query) {
        Fingerprint right = expected.computeIfAbsent(query, oracle);
        require(query, batches.read(query), right);
        return medianOf(() -> Timing.seconds(() -> require(query, batches.count(query), right.files())));
    }

    private double median(Supplier<Query> query) {
        return medianOf(() -> time(query.get()));
    }

    private static double medianOf(DoubleSupplier timing) {
        List<Double> times = new ArrayList<>();
        for (double spent = 0; times.size() < MOST_REPEATS && spent < SECONDS_PER_MEASURE; ) {
            double seconds = timing.getAsDouble();
            times.add(seconds);
            spent += seconds;
        }
        return Timing.median(times);
    }

    private double time(Query query) {
        Fingerprint right = expected.computeIfAbsent(query, oracle);
        return Timing.seconds(() -> require(query, planner.apply(query), right));
    }

    private static void require(Query query, Object planned, Object right) {
        if (!planned.equals(right)) {
            throw new IllegalStateException(
                    "The plan of [" + query.sql() + "] is " + planned + " instead of " + right + ".");
        }
    }
}
