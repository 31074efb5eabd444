package dev.ledgerline.bench.load;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.FileNames;
import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.synth.PathOrder;
import dev.ledgerline.bench.synth.RunGenerator;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.Change;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Carries out merge tasks: each planned file is removed, and added again under a new path. Safe to share. */
final class MergeWorker {
    private static final int FILES_PER_PIECE = 32;
    private static final int REHEARSED_FILES = 5_000;

    private final Session session;
    private final FileNames names;
    private final @Nullable Runs runs;
    private final Semaphore cores;
    /** By the merge's slot. A generator keeps its buffers from task to task. */
    private final Map<Long, Queue<Writer>> idleWriters = new ConcurrentHashMap<>();

    /** Writes runs to the local disk, so that a task holds no core while they are sent. The disk's owner closes the spill. */
    private record Writer(RunGenerator generator, Spill spill) {}

    private record Written(Change change, Spill spill) {}

    /** @param runs where results are written; without it they are uploaded as JSON */
    MergeWorker(Session session, @Nullable Runs runs) {
        this.session = session;
        this.names = session.model().names();
        this.runs = runs;
        // Real workers have machines of their own. Here they must leave cores for any threads that time requests.
        int all = Runtime.getRuntime().availableProcessors();
        int usable = session.settings().duration().isZero() ? all : Math.max(1, all * 2 / 3);
        this.cores = new Semaphore(usable);
    }

    /** Writes a result to the local disk and calls the store, so that the first task meets no cold code. */
    void rehearse() {
        if (runs == null) {
            return;
        }
        Writer writer = newWriter(runs, 0);
        try (Spill unused = writer.spill) {
            write(writer.generator, LongStream.range(0, REHEARSED_FILES).toArray());
        }
        runs.store().read("absent");
    }

    /** @param whenReady runs just before the result is handed in */
    void carryOut(int mergeIndex, MergeInfo merge, int task, Runnable whenReady) {
        long number = (long) mergeIndex * merge.tasks() + task;
        MergeClient client = session.table().merge(merge.id());
        session.record(RequestClass.MERGE_TASK, number, null, session.nowMicros(), merge.readVersion(), () -> {
            Fingerprint.Builder planned = new Fingerprint.Builder();
            long version;
            long readNanos;
            long[] files;
            try (Plan plan = client.task(task, false)) {
                version = plan.version();
                readNanos = System.nanoTime();
                files = onACore(() -> read(plan, planned));
            }
            Actions result = runs == null ? upload(files) : store(files, runs, merge.slot());
            whenReady.run();
            Attempts.noteWork(Duration.ofNanos(System.nanoTime() - readNanos));
            client.putResult(task, result);
            return new Answer(version, planned.build(), readNanos, System.nanoTime());
        });
    }

    private long[] read(Plan plan, Fingerprint.Builder planned) {
        LongStream.Builder numbers = LongStream.builder();
        for (DataFile file : plan) {
            planned.add(file.path(), file.size());
            numbers.add(names.numberOf(file.path()));
        }
        return numbers.build().toArray();
    }

    /** Writes on a thread that gives way to the store and the relay, which would have machines of their own. */
    private Actions store(long[] files, Runs target, long slot) {
        Written result = onACore(() -> target.resources().cores().inBulk(() -> writeRuns(files, target, slot)));
        List<String> objects =
                result.change.runs().flatMap(run -> run.objectNames().stream()).toList();
        target.resources().cores().forEachBlocking(objects.size(), i -> target.store()
                .put(objects.get(i), ByteBuffer.wrap(Objects.requireNonNull(result.spill.read(objects.get(i))))));
        result.spill.delete(objects);
        return Actions.handle(result.change.toBytes());
    }

    private Writer newWriter(Runs target, long slot) {
        Spill spill = target.resources().disk().newSpill();
        return new Writer(
                new RunGenerator(session.model(), new Runs(spill, target.resources()), slot, rows -> {}), spill);
    }

    private Written writeRuns(long[] files, Runs target, long slot) {
        Queue<Writer> idle = idleWriters.computeIfAbsent(slot, first -> new ConcurrentLinkedQueue<>());
        Writer writer = Objects.requireNonNullElseGet(idle.poll(), () -> newWriter(target, slot));
        Change change = write(writer.generator, files);
        idle.add(writer);
        return new Written(change, writer.spill);
    }

    private Change write(RunGenerator generator, long[] files) {
        long[] rewritten = Arrays.stream(files).map(FileNumbers::rewritten).toArray();
        return new Change(
                generator.adds(PathOrder.sorted(rewritten, names)),
                generator.removes(PathOrder.sorted(files, names)),
                true,
                Arrays.stream(files).map(names::sortKey).sum());
    }

    private Actions upload(long[] files) {
        return Actions.jsonLines(() -> {
            ActionText actions = new ActionText(session.model());
            return IntStream.iterate(0, from -> from < files.length, from -> from + FILES_PER_PIECE)
                    .mapToObj(from -> onACore(
                            () -> actions.rewrites(files, from, Math.min(files.length, from + FILES_PER_PIECE))))
                    .iterator();
        });
    }

    /** Hundreds of busy threads would also starve this JVM's compiler, and stay in slow code. */
    private <T> T onACore(Supplier<T> work) {
        cores.acquireUninterruptibly();
        try {
            return work.get();
        } finally {
            cores.release();
        }
    }
}
