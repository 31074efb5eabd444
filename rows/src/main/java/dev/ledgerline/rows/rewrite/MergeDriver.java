package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.data.TableFolder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes an upsert or a delete from its plan to its commit, and starts again after a conflict.
 *
 * <p>Workers lease tasks from the first onwards, and this process takes them from the other end. Where they meet, a
 * task may be done twice, which is cheaper than waiting to see whether its worker is alive.
 */
final class MergeDriver {
    private static final Logger LOG = LoggerFactory.getLogger(MergeDriver.class);
    private static final int MAX_ATTEMPTS = 25;
    private static final int MAX_TASKS = 1_000;
    private static final int FILES_PER_TASK = 2_000;
    private static final long BYTES_PER_TASK = 256L << 20;
    private static final Duration POLL = Duration.ofMillis(100);
    private static final long LONGEST_BACKOFF_MILLIS = 5_000;

    private final LedgerlineClient client;
    private final TableClient table;
    private final RewriteOptions options;
    private final Store store;

    MergeDriver(LedgerlineClient client, TableClient table, String location, RewriteOptions options) {
        this.client = client;
        this.table = table;
        this.options = options;
        store = new TableFolder(location).store();
    }

    /**
     * @param where holds for every row that the work may touch
     * @param stage makes the work for one attempt, storing what its tasks need
     */
    RewriteReport run(String operation, String where, Function<Store, Work> stage) {
        for (int attempt = 1; ; attempt++) {
            long start = System.nanoTime();
            try {
                return attempt(operation, where, stage.apply(store));
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CONFLICT || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
                // In proportion to the work, so that rivals come out one after another whatever their size.
                long millis =
                        attempt * Duration.ofNanos(System.nanoTime() - start).toMillis();
                pause(Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(1 + Math.min(millis, LONGEST_BACKOFF_MILLIS))));
            }
        }
    }

    private RewriteReport attempt(String operation, String where, Work work) {
        TableInfo read = table.describe();
        int tasks = options.tasks() != 0
                ? options.tasks()
                : countTasks(PlanRequest.where(where).at(At.version(read.version())));
        MergeInfo opened = table.openMerge(MergeRequest.of(where, tasks)
                .withReadVersion(read.version())
                .withIsolation(options.serializable() ? MergeRequest.SERIALIZABLE : null)
                .withWork(tasks > 1 || options.workersOnly() ? work.toJson() : null)
                .withOperation(operation)
                .withAuthor(options.author()));
        MergeClient merge = table.merge(opened.id());
        Staging staging = new Staging(store, opened.id());
        try {
            staging.announce(
                    read.id(),
                    read.version(),
                    work instanceof Work.Upsert upsert ? List.of(upsert.source()) : List.of());
            completeTasks(read, opened, work, staging);
            Task.Counts total = addUp(staging, opened.tasks());
            boolean changes = total.matchedRows() + total.insertedRows() > 0;
            return new RewriteReport(
                    changes ? merge.commit() : read.version(),
                    opened.files(),
                    total.rewrittenFiles(),
                    total.matchedRows(),
                    total.insertedRows(),
                    opened.tasks());
        } finally {
            cleanUp(merge);
        }
    }

    private int countTasks(PlanRequest request) {
        long files = 0;
        long bytes = 0;
        try (Plan plan = table.plan(request)) {
            for (DataFile file : plan) {
                files++;
                bytes += file.size();
            }
        }
        long wanted = 1 + Math.max(files / FILES_PER_TASK, bytes / BYTES_PER_TASK);
        return (int) Math.max(1, Math.min(wanted, Math.min(files, MAX_TASKS)));
    }

    private void completeTasks(TableInfo read, MergeInfo opened, Work work, Staging staging) {
        for (List<Integer> missing = missingTasks(opened, staging);
                !missing.isEmpty();
                missing = missingTasks(opened, staging)) {
            if (options.workersOnly()) {
                String stuck = staging.stuck();
                if (stuck != null) {
                    throw new LedgerlineException(
                            ErrorCode.INTERNAL,
                            "Workers have failed one task three times. Nothing was changed. " + stuck);
                }
                pause(POLL);
                continue;
            }

            int highest = missing.get(missing.size() - 1);
            // The last task is cheapest when all others have left their notes.
            int task = highest == opened.tasks() - 1 && missing.size() > 1 ? missing.get(missing.size() - 2) : highest;
            try {
                client.renew(new Lease(table.name(), Lease.MERGE, opened.id(), task, null));
                Task.run(table, read, opened, work, task);
            } catch (LedgerlineException e) {
                if (missingTasks(opened, staging).contains(task)) {
                    throw e;
                }
            }
        }
    }

    private List<Integer> missingTasks(MergeInfo opened, Staging staging) {
        MergeInfo info = Sweep.describeUnlessDropped(table, opened.id());
        if (info == null) {
            String failure = staging.failure();
            throw LedgerlineException.badRequest(
                    failure != null ? failure : "The merge " + opened.id() + " was abandoned. Nothing was changed.");
        }
        return info.missingTasks().stream().sorted().toList();
    }

    private static Task.Counts addUp(Staging staging, int tasks) {
        Task.Counts total = new Task.Counts(0, 0, 0);
        for (int task = 0; task < tasks; task++) {
            byte[] note = staging.get(Task.Counts.noteOf(task));
            if (note == null) {
                throw LedgerlineException.badRequest("Another process has ended the merge. The history shows how.");
            }
            total = total.plus(Json.readRequest(note, Task.Counts.class));
        }
        return total;
    }

    /** The outcome stands whatever happens here, and the table's next upsert or delete sweeps again. */
    private void cleanUp(MergeClient merge) {
        try {
            if (Sweep.isOpen(table, merge.id())) {
                merge.abandon();
            }
            Sweep.run(table, store);
        } catch (LedgerlineException e) {
            LOG.warn("Could not clean up after the merge {}: {}", merge.id(), e.detail());
        }
    }

    private static void pause(Duration time) {
        Platform.system().sleep(time);
    }
}
