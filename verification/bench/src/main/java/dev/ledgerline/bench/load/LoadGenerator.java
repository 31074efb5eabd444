package dev.ledgerline.bench.load;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.history.Workload;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.Runs;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one shard of a load from start to end. */
public final class LoadGenerator {
    private static final int READY_ANALYSTS = 128;
    private static final long SPILL_CAP_BYTES = 1L << 30;

    private LoadGenerator() {}

    public static History run(Session session, Fleet fleet, Instant start) {
        return run(session, fleet, start, null);
    }

    /** The start goes by {@code clock} if there is one, and otherwise by this machine's. */
    public static History run(Session session, Fleet fleet, Instant start, @Nullable Clock clock) {
        LoadSettings settings = session.settings();
        requireMergesFit(session);
        Clock.Reading reading = clock == null ? Clock.Reading.ofThisMachine() : clock.read();
        try (Resources resources = Resources.temporary(Runtime.getRuntime().maxMemory() / 2, SPILL_CAP_BYTES);
                Threads threads = new Threads("load");
                Threads analysts =
                        Threads.withReady("analyst", fleet.amongAnalysts().isPresent() ? READY_ANALYSTS : 0)) {
            boolean writesRuns = settings.merges() > 0
                    && !settings.upload()
                    && (fleet.leads() || fleet.amongWorkers().isPresent());
            MergeWorker worker = new MergeWorker(session, writesRuns ? runs(session, resources) : null);
            worker.rehearse();
            StoreProbe probe =
                    fleet.leads() && !settings.upload() && session.location().contains("://")
                            ? new StoreProbe(session, Stores.open(session.location()))
                            : null;
            session.startAt(reading.nanoTimeAt(start));
            Stream.of(
                            fleet.amongWriters()
                                    .map(new Writers(session, threads)::jobs)
                                    .orElse(List.of()),
                            fleet.amongAnalysts()
                                    .map(shard -> new Analysts(session, shard, analysts).jobs())
                                    .orElse(List.of()),
                            new Merges(session, fleet, worker).jobs(),
                            probe == null ? List.<Runnable>of() : List.<Runnable>of(probe))
                    .flatMap(List::stream)
                    .map(threads::run)
                    .toList()
                    .forEach(Threads::await);
        } catch (RuntimeException e) {
            session.noteEarlyStop(e);
            throw e;
        } finally {
            if (clock != null) {
                session.compareWith(clock, reading);
            }
            session.settle();
        }
        if (fleet.leads()) {
            readBack(session);
        }
        return session.history();
    }

    /** Plans the times that appends can have and all that the merges rewrote, so that every add is seen at least once. */
    public static void readBack(Session session) {
        Workload workload = session.workload();
        long first = workload.firstAdded(workload.firstCommit());
        // Other shards' commits can have higher numbers than the count of versions suggests.
        long end = Double.isInfinite(session.settings().commitRate())
                ? first + 2 * (session.newestPosition() - first)
                : Math.max(session.newestPosition(), workload.firstAdded(workload.endCommit()));
        List<Query> appended = new Queries(session.model()).holding(first, end);
        Stream.concat(appended.stream(), workload.merges().stream())
                .forEach(query ->
                        session.plan(RequestClass.FINAL_CHECK, query, PlanFormat.JSON_LINES, session.nowMicros()));
    }

    private static Runs runs(Session session, Resources resources) {
        return new Runs(Stores.open(session.logLocation()), resources);
    }

    private static void requireMergesFit(Session session) {
        LoadSettings settings = session.settings();
        if (settings.merges() > 0
                && settings.merges()
                        > new Queries(session.model())
                                .mergesThatFit(
                                        settings.mergeFilesIn(session.model().spec()))) {
            throw LedgerlineException.badRequest("Each merge needs days of its own among the table's first "
                    + Queries.SETTLED_DAYS + ". Lower --merges or --merge-files.");
        }
    }
}
