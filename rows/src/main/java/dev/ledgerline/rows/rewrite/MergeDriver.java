package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeKey;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.data.TableFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a merge, an update or a delete from its plan to its last result, has the caller finish it, and starts
 * again after a conflict.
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
    /** A longer source is likely to be shared, and is stored while its keys are sent. */
    private static final long STORED_AHEAD_BYTES = 1 << 20;

    private static final Duration POLL = Duration.ofMillis(100);
    private static final long LONGEST_BACKOFF_MILLIS = 5_000;

    private final LedgerlineClient client;
    private final TableClient table;

    /** From before any merge of this driver was opened, and so before its tasks stored a file. */
    private final @Nullable Position start;

    private final RewriteOptions options;
    private final String tableId;

    /** That of the columns which the work names. */
    private final int revision;

    private final FutureTask<Store> opening;

    MergeDriver(LedgerlineClient client, TableClient table, TableInfo info, RewriteOptions options) {
        this.client = client;
        this.table = table;
        this.options = options;
        tableId = info.id();
        revision = info.definition().revision();
        start = table.position();
        // An S3 client takes half a second to load, in which the caller can read its source.
        opening = new FutureTask<>(() -> new TableFolder(info.location()).store());
        Platform.system().startAtOnce(opening);
    }

    private Store store() {
        return Cores.await(opening);
    }

    /**
     * @param own with a confined engine, which does the work if that is a single task
     * @param where holds for every row that the work may touch
     */
    <T> T change(Task.Own own, String where, Work work, Function<PreparedMerge, T> finish) {
        return repeat(() -> {
            TableInfo read = withSameColumns(table.describe());
            return finish.apply(complete(own, read, open(read, where, work, () -> {}), work, staging -> {}));
        });
    }

    /** Like {@link #change}, in one attempt that reads exactly {@code version}. */
    PreparedMerge changeAt(long version, Task.Own own, String where, Work work) {
        TableInfo read = withSameColumns(table.describe(At.version(version)));
        MergeInfo opened = table.openMerge(request(read, where, work, () -> {}).withReadVersion(version));
        return complete(own, read, opened, work, staging -> {});
    }

    /**
     * @param where is asked at each attempt, since key sets expire
     * @param workOn makes the work, given the name in the store of the source that {@code own} has
     */
    <T> T withSource(
            Task.Own own,
            Supplier<String> where,
            Function<String, Work.WithSource> workOn,
            Function<PreparedMerge, T> finish) {
        Path rows = Objects.requireNonNull(own.source());
        return repeat(() -> {
            SharedSource source = new SharedSource(store(), tableId, rows);
            Work.WithSource work = workOn.apply(source.name());
            FutureTask<String> sendKeys = new FutureTask<>(where::get);
            SideBySide.run(
                    Platform.system(),
                    rows.toFile().length() > STORED_AHEAD_BYTES ? List.of(source::store, sendKeys) : List.of(sendKeys));
            TableInfo read;
            MergeInfo opened;
            try {
                read = withSameColumns(table.describe());
                opened = open(read, Cores.await(sendKeys), work, source::store);
            } catch (LedgerlineException e) {
                source.discard();
                throw e;
            }
            return finish.apply(complete(own, read, opened, work, staging -> source.handTo(staging, read.version())));
        });
    }

    private TableInfo withSameColumns(TableInfo read) {
        if (read.definition().revision() != revision) {
            throw LedgerlineException.conflict(
                    "The table's columns have been changed since this command began. Nothing was changed. Run it again.",
                    read.version());
        }
        return read;
    }

    private <T> T repeat(Supplier<T> merge) {
        for (int attempt = 1; ; attempt++) {
            long start = System.nanoTime();
            try {
                return merge.get();
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CONFLICT || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
                withSameColumns(table.describe());
                // In proportion to the work, so that rivals come out one after another whatever their size.
                long millis =
                        attempt * Duration.ofNanos(System.nanoTime() - start).toMillis();
                pause(Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(1 + Math.min(millis, LONGEST_BACKOFF_MILLIS))));
            }
        }
    }

    /** @param share runs first if workers are to take part */
    private MergeInfo open(TableInfo read, String where, Work work, Runnable share) {
        MergeRequest request = request(read, where, work, share);
        // Packing may have moved the files since, and yields only from the opening on.
        return table.openMerge(read.definition().packsInTurns() ? request : request.withReadVersion(read.version()));
    }

    private MergeRequest request(TableInfo read, String where, Work work, Runnable share) {
        int tasks = options.tasks() != 0
                ? options.tasks()
                : countTasks(PlanRequest.where(where).at(At.version(read.version())));
        boolean isShared = tasks > 1 || options.workersOnly();
        if (isShared) {
            share.run();
        }
        return MergeRequest.of(where, tasks)
                .withIsolation(options.serializable() ? MergeRequest.SERIALIZABLE : null)
                .withWork(isShared ? work.toJson() : null)
                .withOperation(work.operation())
                .withMergeKey(
                        work instanceof Work.Upsert upsert
                                ? MergeKey.of(upsert.keys())
                                : work instanceof Work.Update ? MergeKey.OF_UPDATE : null)
                .withAuthor(options.author());
    }

    private PreparedMerge complete(
            Task.Own own, TableInfo described, MergeInfo opened, Work work, Consumer<MergeNotes> prepare) {
        MergeClient merge = table.merge(opened.id());
        MergeNotes staging = new MergeNotes(store(), opened.id());
        try {
            prepare.accept(staging);
            TableInfo read = described.version() == opened.readVersion()
                    ? described
                    : withSameColumns(Task.asRead(table, opened));
            Task.Counts total = opened.work() == null
                    ? completeAlone(own, read, opened, work, staging)
                    : completeWithWorkers(read, opened, work, staging);
            RewriteReport report = new RewriteReport(
                    read.version(),
                    opened.files(),
                    total.rewrittenFiles(),
                    total.matchedRows(),
                    total.deletedRows(),
                    total.insertedRows(),
                    opened.tasks());
            boolean byRow = read.definition().writesDeletionVectors() && total.rowsReliedOn() == 0;
            return new PreparedMerge(merge, report, start, byRow, () -> cleanUp(merge));
        } catch (RuntimeException | Error e) {
            cleanUp(merge);
            throw e;
        }
    }

    /** Nobody else knows its work, so it takes no lease and leaves no note. */
    private Task.Counts completeAlone(Task.Own own, TableInfo read, MergeInfo opened, Work work, MergeNotes staging) {
        try {
            return Task.run(own, table, read, opened, work, 0);
        } catch (LedgerlineException e) {
            // If the merge was abandoned, this says so.
            List<Integer> unused = missingTasks(opened, staging);
            throw e;
        }
    }

    private Task.Counts completeWithWorkers(TableInfo read, MergeInfo opened, Work work, MergeNotes staging) {
        try {
            completeTasks(read, opened, work, staging);
        } catch (LedgerlineException e) {
            if (hasLostSource(work)) {
                if (MergeLeftovers.isOpen(table, opened.id())) {
                    throw LedgerlineException.conflict(
                            "The merge's source was deleted from the table's folder. Nothing was changed.",
                            read.version());
                }
                // If the merge was abandoned, this says so.
                List<Integer> unused = missingTasks(opened, staging);
            }
            throw e;
        }
        return addUp(staging, opened.tasks());
    }

    /** Vacuum takes the source of a command that was paused for a day before it had withdrawn its note. */
    private boolean hasLostSource(Work work) {
        return work instanceof Work.WithSource bringing && store().size(bringing.source()) < 0;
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

    private void completeTasks(TableInfo read, MergeInfo opened, Work work, MergeNotes staging) {
        for (List<Integer> missing = opened.missingTasks();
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

    private List<Integer> missingTasks(MergeInfo opened, MergeNotes staging) {
        MergeInfo info = MergeLeftovers.describeUnlessDropped(table, opened.id());
        if (info == null) {
            String failure = staging.failure();
            throw failure != null
                    ? LedgerlineException.badRequest(failure)
                    : LedgerlineException.notFound("The merge " + opened.id() + " was abandoned. Nothing was changed.");
        }
        return info.missingTasks().stream().sorted().toList();
    }

    private static Task.Counts addUp(MergeNotes staging, int tasks) {
        Task.Counts total = new Task.Counts(0, 0, 0, 0, 0);
        for (int task = 0; task < tasks; task++) {
            byte[] note = staging.get(Task.Counts.noteOf(task));
            if (note == null) {
                throw LedgerlineException.notFound("Another process has ended the merge. The history shows how.");
            }
            total = total.plus(Json.readRequest(note, Task.Counts.class));
        }
        return total;
    }

    /** The outcome stands whatever happens here, and the table's next upsert or delete sweeps again. */
    private void cleanUp(MergeClient merge) {
        try {
            if (MergeLeftovers.isOpen(table, merge.id())) {
                merge.abandon();
            }
            MergeLeftovers.run(table, store());
        } catch (RuntimeException e) {
            LOG.warn("Could not clean up after the merge {}: {}", merge.id(), e.getMessage());
        }
    }

    private static void pause(Duration time) {
        Platform.system().sleep(time);
    }
}
