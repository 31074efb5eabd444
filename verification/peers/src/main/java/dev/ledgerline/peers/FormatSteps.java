package dev.ledgerline.peers;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Arrivals;
import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Checkpoints;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.parts.Measure;
import dev.ledgerline.bench.parts.PlanTimings;
import dev.ledgerline.bench.parts.Timing;
import dev.ledgerline.bench.rig.Programs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** The steps for a table format that is a library, one after another on the same table. */
final class FormatSteps implements Contestant {
    static final Duration COMMIT_WARM_UP = Duration.ofSeconds(15);
    static final Duration COMMIT_TIME = Duration.ofSeconds(20);

    /** These formats race for each version, so more writers mostly waste work. The better of the two counts. */
    private static final List<Integer> WRITER_COUNTS = List.of(1, 4);

    private static final int FILES_PER_COMMIT = 10;
    private static final long[] NONE = {};

    private final Scenario scenario;
    private final TableFormat table;

    FormatSteps(Scenario scenario, TableFormat table) {
        this.scenario = scenario;
        this.table = table;
    }

    @Override
    public List<Figure> run(Step step) {
        table.start();
        return switch (step) {
            case BUILD -> {
                table.build();
                yield List.of();
            }
            case CHECKPOINT -> checkpoint();
            case SERVED_PLANS -> table.servePlans();
            case FULL_CHECKPOINT -> List.of();
            case PLANS -> new PlanTimings(scenario.table(), this::plan, scenario.oracle()::answerAtNewest).measure();
            case MERGE -> merge();
            case COMMITS -> commits();
        };
    }

    static void require(Fingerprint planned, Fingerprint expected) {
        if (!planned.equals(expected)) {
            throw new IllegalStateException("The table holds " + planned + " instead of " + expected + ".");
        }
    }

    private List<Figure> checkpoint() {
        TableFormat.Writer writer = table.newWriter();
        double commits = Timing.seconds(() -> {
            for (int commit = 0; commit < Checkpoints.COMMITS; commit++) {
                writer.commit(scenario.tailCommit(commit), NONE);
            }
        });
        double checkpoint = Timing.seconds(table::checkpoint);
        return List.of(
                Measure.LARGE_COMMITS.ofSeconds(commits),
                Measure.CHECKPOINT.ofSeconds(checkpoint),
                Measure.FULL_CHECKPOINT.ofSeconds(checkpoint),
                peakMemory());
    }

    /** Planning the merge's days is slow in some peers, so they are spared it: they are told which files to replace. */
    private List<Figure> merge() {
        LongStream.Builder planned = LongStream.builder();
        scenario.merge().forEachMatch(scenario.table(), scenario.end(), planned);
        long[] removes = planned.build()
                .filter(position -> !scenario.table().isDeadRow(position))
                .toArray();
        long[] adds = Arrays.stream(removes).map(FileNumbers::rewritten).toArray();
        double seconds = Timing.seconds(() -> table.newWriter().commit(adds, removes));
        Figure memory = peakMemory();
        require(plan(scenario.merge()), fingerprint(Arrays.stream(adds)));
        return List.of(Measure.MERGE.ofSeconds(seconds), memory);
    }

    private List<Figure> commits() {
        AtomicLong next = new AtomicLong(scenario.end());
        commitsPerSecond(1, COMMIT_WARM_UP, next);
        double rate = 0;
        for (int writers : WRITER_COUNTS) {
            rate = Math.max(rate, commitsPerSecond(writers, COMMIT_TIME, next));
        }
        Figure memory = peakMemory();
        long lastDay = scenario.table().arrivals().arrivalMillis(next.get()) / Arrivals.DAY_MILLIS;
        Query appended = Query.ALL.onDays(Arrivals.FIRST_DAY + Queries.SETTLED_DAYS, lastDay);
        require(
                plan(appended),
                scenario.oracle()
                        .answerAtNewest(appended)
                        .plus(fingerprint(LongStream.range(scenario.end(), next.get()))));
        return List.of(Measure.COMMIT_RATE.of(rate), memory);
    }

    private double commitsPerSecond(int writers, Duration time, AtomicLong next) {
        long before = next.get();
        long deadline = System.nanoTime() + time.toNanos();
        double seconds = Timing.seconds(() -> Threads.forEach("writer", writers, writers, index -> {
            TableFormat.Writer writer = table.newWriter();
            while (System.nanoTime() - deadline < 0) {
                long first = next.getAndAdd(FILES_PER_COMMIT);
                writer.commit(LongStream.range(first, first + FILES_PER_COMMIT).toArray(), NONE);
            }
        }));
        return (next.get() - before) / seconds / FILES_PER_COMMIT;
    }

    private Fingerprint plan(Query query) {
        Fingerprint.Builder files = new Fingerprint.Builder();
        table.plan(query, files::add);
        return files.build();
    }

    private Fingerprint fingerprint(LongStream numbers) {
        Fingerprint.Builder files = new Fingerprint.Builder();
        numbers.forEach(number -> files.add(scenario.table(), number));
        return files.build();
    }

    private static Figure peakMemory() {
        return Measure.PEAK_RSS.ofBytes(Programs.peakResidentBytes(ProcessHandle.current()));
    }
}
