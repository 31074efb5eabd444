package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.SingleUse;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A merge's plan and results in the store. They are named after the merge like the parts of a run, so cleanup treats
 * them as it does those. Thread-safe.
 */
public final class MergeObjects {
    static final String PLAN = "plan";

    private static final Logger LOG = LoggerFactory.getLogger(MergeObjects.class);
    private static final String RESULT = "result-";

    /** Follows a result, so that its loss shows. */
    private static final String RECEIPT = "done-";

    /** A thousand results are held at once when the merge commits. */
    private static final long MAX_INLINE_BYTES = 2048;

    /** At worst, for work that is a list of empty objects. */
    private static final int DECODED_BYTES_PER_BYTE = 32;

    private final Storage storage;
    private final RunId id;

    public MergeObjects(Storage storage, RunId id) {
        this.storage = storage;
        this.id = id;
    }

    /** Returns the plan that counts, since two attempts at one opening can share an id. */
    public MergePlan writePlan(MergePlan plan, @Nullable PlannedRows rows) {
        Long number = plan.rows();
        Future<?> beside = number == null || rows == null
                ? CompletableFuture.completedFuture(null)
                : storage.resources().cores().submitBlocking(Executors.callable(() -> write(number, rows)));
        boolean isFirst = Envelope.MERGE_PLAN.create(storage.store(), id.objectName(PLAN), plan);
        Cores.await(beside);
        return isFirst ? plan : plan();
    }

    private void write(long number, PlannedRows rows) {
        try {
            storage.store().put(rowsName(number), ByteBuffer.wrap(Envelope.JOB.seal(rows)));
        } catch (LedgerlineException e) {
            LOG.debug("The tasks of merge {} will find their files themselves: {}", id, e.detail());
        }
    }

    private record RowsKey(Store store, RunId merge, long number) {}

    /** They are unknown if they were not stored, or are lost or damaged. */
    public PlannedRows rowsOf(MergePlan plan) {
        Long number = plan.rows();
        return number == null
                ? PlannedRows.UNKNOWN
                : storage.resources()
                        .cache()
                        .getShared(
                                new RowsKey(storage.store(), id, number),
                                () -> readRows(number),
                                PlannedRows::retainedBytes);
    }

    private PlannedRows readRows(long number) {
        try {
            return Objects.requireNonNullElse(
                    Envelope.JOB.read(storage.store(), rowsName(number), PlannedRows.class), PlannedRows.UNKNOWN);
        } catch (CorruptException e) {
            LOG.debug("The tasks of merge {} find their files themselves: {}", id, e.detail());
            return PlannedRows.UNKNOWN;
        }
    }

    private String rowsName(long number) {
        return id.objectName("rows-" + Long.toHexString(number));
    }

    /** Two copies of a table give one id to merges that have the same key and slot. */
    private record PlanKey(Store store, RunId merge) {}

    public MergePlan plan() {
        String name = id.objectName(PLAN);
        return storage.resources()
                .cache()
                .getShared(new PlanKey(storage.store(), id), () -> readPlan(name), MergePlan::retainedBytes);
    }

    private MergePlan readPlan(String name) {
        byte[] bytes = storage.store().read(name);
        if (bytes == null) {
            throw CorruptException.missing(name);
        }
        return storage.resources()
                .cache()
                .whileLoading(
                        (long) DECODED_BYTES_PER_BYTE * bytes.length,
                        () -> Envelope.MERGE_PLAN.open(name, bytes, MergePlan.class));
    }

    /**
     * The store decides between racing results: the first counts.
     *
     * @param inlineIds those that its inline runs had in a handle
     * @param share stores the indexes of the run of adds that the task keeps, if others are to fetch them
     */
    public void writeResult(
            int task,
            TaskResult handedIn,
            List<RunId> inlineIds,
            Function<RunRef, ResultIndexes.@Nullable Stored> share) {
        Change result = handedIn.change();
        Change stored =
                new Change(stored(result.adds()), stored(result.removes()), result.dataChange(), result.digest());
        Queue<ResultIndexes.Stored> indexes = new ConcurrentLinkedQueue<>();
        List<Runnable> first = List.of(
                () -> requireNotLost(task),
                // The runs that were handed in are used up even if the task keeps a copy of them.
                () -> SingleUse.reserveForTask(storage, result, inlineIds, id, task),
                () -> stored.adds().stream().map(share).filter(Objects::nonNull).forEach(indexes::add));
        storage.fetchSideBySide(first.size(), i -> first.get(i).run());
        try {
            Envelope.TASK_RESULT.create(
                    storage.store(),
                    id.objectName(RESULT + task),
                    new TaskResult(stored, handedIn.findings(), List.copyOf(indexes), handedIn.awaitsFold()));
            Envelope.WITNESS.create(storage.store(), id.objectName(RECEIPT + task), "");
        } catch (LedgerlineException e) {
            throw new LedgerlineException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The store did not confirm the result (" + e.detail() + "). Send it again.",
                    e);
        }
    }

    private void requireNotLost(int task) {
        String name = id.objectName(RESULT + task);
        // On S3, one read tells that an object is absent, where asking for its size takes two requests.
        if (storage.store().read(id.objectName(RECEIPT + task)) != null
                && storage.store().size(name) < 0) {
            throw CorruptException.missing(name);
        }
    }

    /** Throws {@code corrupt} if one of the tasks that were found to be {@code missing} has had a result. */
    public void requireNoneLost(List<Integer> missing) {
        String prefix = id.objectName(RECEIPT);
        Set<String> receipts = Set.copyOf(storage.store().list(prefix, "", MergePlan.MAX_TASKS + 1));
        missing.stream().filter(task -> receipts.contains(prefix + task)).forEach(this::requireNotLost);
    }

    /** Throws {@code corrupt} if the witness of a task's result is there, and damaged. */
    public void verifyWitness(int task) {
        Envelope.WITNESS.read(storage.store(), id.objectName(RECEIPT + task), String.class);
    }

    /** Reads by name, which no cache answers. */
    public Change result(int task) {
        return required(task, read(task)).change();
    }

    /** Like {@link #result}, and leaves a copy for the commit. */
    public TaskResult resultAhead(int task) {
        return required(task, recall(task));
    }

    private TaskResult required(int task, @Nullable TaskResult result) {
        if (result == null) {
            throw CorruptException.missing(id.objectName(RESULT + task));
        }
        return result;
    }

    private @Nullable TaskResult read(int task) {
        String name = id.objectName(RESULT + task);
        byte[] bytes = storage.store().read(name);
        return bytes == null ? null : decode(name, bytes);
    }

    private static TaskResult decode(String name, byte[] bytes) {
        return Envelope.kindOf(bytes) == Envelope.BARE_RESULT
                ? TaskResult.of(Envelope.BARE_RESULT.open(name, bytes, Change.class))
                : Envelope.TASK_RESULT.open(name, bytes, TaskResult.class);
    }

    private record ResultKey(Store store, RunId merge, int task) {}

    /** A directory shows an object before it is durable, so there a result may have been lost, and replaced by another. */
    @Nullable
    TaskResult recall(int task) {
        RecentObjects copies = storage.recent();
        if (copies == null || !storage.store().isRemote()) {
            return read(task);
        }
        String name = id.objectName(RESULT + task);
        ResultKey key = new ResultKey(storage.store(), id, task);
        byte[] bytes = copies.get(key);
        if (bytes == null || !Envelope.TASK_RESULT.isIntact(bytes)) {
            bytes = storage.store().read(name);
            if (bytes == null) {
                return null;
            }
            copies.put(key, bytes);
        }
        return decode(name, bytes);
    }

    /** Returns the number under which all results have been stored as one. */
    long writeGathered(TaskResult all) {
        long number = storage.platform().randomLong();
        storage.store().put(gatheredName(number), ByteBuffer.wrap(Envelope.TASK_RESULT.seal(all)));
        return number;
    }

    /** Null if it is lost or damaged, since the results can be gathered again. */
    @Nullable
    TaskResult gathered(long number) {
        try {
            return Envelope.TASK_RESULT.read(storage.store(), gatheredName(number), TaskResult.class);
        } catch (CorruptException e) {
            return null;
        }
    }

    private String gatheredName(long number) {
        return id.objectName("gathered-" + Long.toHexString(number));
    }

    public List<Integer> missingTasks(int tasks) {
        return tasks(tasks, false);
    }

    public List<Integer> finishedTasks(int tasks) {
        return tasks(tasks, true);
    }

    private List<Integer> tasks(int tasks, boolean finished) {
        String prefix = id.objectName(RESULT);
        Set<String> done = Set.copyOf(storage.store().list(prefix, "", MergePlan.MAX_TASKS + 1));
        return IntStream.range(0, tasks)
                .filter(task -> done.contains(prefix + task) == finished)
                .boxed()
                .toList();
    }

    /** At most one run, and no large one inline. */
    private List<RunRef> stored(List<RunRef> runs) {
        if (runs.isEmpty()
                || (runs.size() == 1 && (!runs.get(0).isInline() || runs.get(0).bytes() <= MAX_INLINE_BYTES))) {
            return runs;
        }
        return List.of(Objects.requireNonNull(RunMerger.merge(
                storage.openWhole(runs),
                storage.runs(),
                id.bornSlot(),
                0,
                Duplicates.REFUSE,
                MemoryBudget.Use.COMMIT,
                Cores.Priority.BULK)));
    }
}
