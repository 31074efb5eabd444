package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores.Priority;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Times the run format alone, in a directory store. Not a test: {@code journal/run-format.md} says how to run it.
 * Arguments: an empty directory, then any of {@code small}, {@code read} and {@code merge}. The system properties rows,
 * runs, columns and pathBytes shape the data.
 */
public final class RunBenchmark {
    private static final int ROWS = Integer.getInteger("rows", 2 << 20);
    private static final int RUNS = Integer.getInteger("runs", 8);
    private static final int COLUMNS = Integer.getInteger("columns", 40);
    private static final int PATH_BYTES = Integer.getInteger("pathBytes", 0);
    private static final int BATCH_ROWS = Integer.getInteger("batchRows", 16_384);
    private static final int INLINE_BYTES = 256 << 10;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Runs runs;
    private final ShipmentRows source = new ShipmentRows(1, COLUMNS, PATH_BYTES);
    private final RowBatch batch = new RowBatch();
    private long writeNanos;

    private RunBenchmark(Runs runs) {
        this.runs = runs;
    }

    public static void main(String[] arguments) {
        // The coordinator keeps a sixth of the heap for connections.
        try (Resources resources = Resources.temporary(Runtime.getRuntime().maxMemory() * 5 / 6, 20L << 30)) {
            RunBenchmark benchmark = new RunBenchmark(new Runs(Stores.open(arguments[0]), resources));
            for (String name : Arrays.asList(arguments).subList(1, arguments.length)) {
                switch (name) {
                    case "small" -> benchmark.small();
                    case "read" -> benchmark.read();
                    case "merge" -> benchmark.merge();
                    default -> throw new IllegalArgumentException(name);
                }
            }
        }
    }

    private void small() {
        List<MaskedRun> tail = write(200, 10);
        System.out.println("ten rows inline: " + tail.get(0).run().ref().bytes() + " bytes");
        time("write ten rows", "run", () -> {
            try (RunWriter writer = runs.writer(0, INLINE_BYTES, Use.COMMIT)) {
                writer.append(batch);
                return writer.finish().parts();
            }
        });
        for (int count : new int[] {10, 16_384}) {
            KeyBatch keys = keys(source.paths(count, 0, 1));
            time("find " + count + " keys in inline runs", "run", () -> find(tail, keys) + tail.size());
        }
        time("bounds of inline runs", "run", () -> tail.stream()
                .mapToInt(
                        input -> input.run().bounds(StreamId.min(0, Kind.LONG)).zones())
                .sum());
        time("merge 100 ten-row runs", "merge", () -> merge(tail.subList(0, 100), Integer.MAX_VALUE)
                .parts());
    }

    private void read() {
        List<MaskedRun> inputs = write(1, ROWS);
        Run run = inputs.get(0).run();
        SplittableRandom random = new SplittableRandom(2);
        time("list in order", "row", () -> count(run.entries()));
        time("fetch one row in 6,000", "row", () -> count(run.entries(sample(run, 6000, random))));
        time("fetch one row in 30", "row", () -> count(run.entries(sample(run, 30, random))));
        for (int count : new int[] {10, 16_384}) {
            List<KeyBatch> absent = IntStream.range(0, 200_000 / count)
                    .mapToObj(each -> keys(source.paths(count, 0, 1)))
                    .toList();
            time("find " + count + " absent keys", "key", () -> {
                return find(inputs, absent.get(random.nextInt(absent.size()))) + count;
            });
        }
        for (int oneIn : new int[] {6000, 30}) {
            List<KeyBatch> present = IntStream.range(0, 1 + 65_536 * oneIn / ROWS)
                    .mapToObj(
                            each -> keys(run.entries(sample(run, oneIn, random).limit(65_536))))
                    .toList();
            time("find one row in " + oneIn, "key", () -> find(inputs, present.get(random.nextInt(present.size()))));
        }
        for (Kind kind : Kind.values()) {
            List<StreamId> streams = run.streams().stream()
                    .filter(stream -> stream.kind() == kind && stream.role() == StreamId.Role.MIN)
                    .toList();
            if (!streams.isEmpty()) {
                time("decode " + kind, "value", () -> decode(run, streams));
            }
        }
        time("whole rows, one in 6,000", "row", () -> readRows(run, sample(run, 6000, random)));
        time("whole rows, one in 30", "row", () -> readRows(run, sample(run, 30, random)));
        time("verify", "row", () -> {
            run.verify();
            return run.rows();
        });
        time("verify checksums", "row", () -> {
            run.verifyChecksums(() -> {});
            return run.rows();
        });
        runs.delete(run.ref());
    }

    private void merge() {
        List<MaskedRun> inputs = write(RUNS, ROWS / RUNS);
        for (int round = 0; round < 3; round++) {
            long start = System.nanoTime();
            long cpuBefore = cpuNanos();
            RunRef merged = merge(inputs, 0);
            double seconds = (System.nanoTime() - start) / 1e9;
            System.out.printf(
                    "merge %d runs: %.2f s, %.2fM rows/s, %d ns of CPU a row, %d parts%n",
                    RUNS,
                    seconds,
                    merged.rows() / seconds / 1e6,
                    (cpuNanos() - cpuBefore) / merged.rows(),
                    merged.parts());
            runs.delete(merged);
        }
        inputs.forEach(input -> runs.delete(input.run().ref()));
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private RunRef merge(List<MaskedRun> inputs, int inlineLimitBytes) {
        return RunMerger.merge(inputs, runs, 0, inlineLimitBytes, Duplicates.REFUSE, Use.MAINTENANCE, Priority.BULK);
    }

    private List<MaskedRun> write(int count, int rowsEach) {
        writeNanos = 0;
        List<MaskedRun> written = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            written.add(MaskedRun.whole(runs.open(write(rowsEach))));
        }
        double rows = written.stream().mapToLong(MaskedRun::liveRows).sum();
        long bytes =
                written.stream().mapToLong(input -> input.run().ref().bytes()).sum();
        System.out.printf("write: %.1f bytes and %.0f ns of CPU a row%n", bytes / rows, writeNanos / rows);
        return written;
    }

    private RunRef write(int rows) {
        try (RunWriter writer = runs.writer(0, INLINE_BYTES, Use.COMMIT)) {
            int slices = RunFormat.groups(rows, BATCH_ROWS);
            for (int slice = 0; slice < slices; slice++) {
                source.fill(batch, source.paths(Math.min(BATCH_ROWS, rows - slice * BATCH_ROWS), slice, slices));
                writeNanos -= THREADS.getCurrentThreadCpuTime();
                writer.append(batch);
                writeNanos += THREADS.getCurrentThreadCpuTime();
            }
            return writer.finish();
        }
    }

    private long readRows(Run run, RoaringBitmap chosen) {
        int[] rows = chosen.limit(4096).toArray();
        batch.clear();
        new BlockReader().readRows(run, rows, 0, rows.length, batch);
        return rows.length;
    }

    private static long decode(Run run, List<StreamId> streams) {
        BlockReader reader = new BlockReader();
        Vector values = streams.get(0).kind().newVector();
        for (int index = 0; index < run.partCount(); index++) {
            Part part = run.part(index);
            for (StreamId stream : streams) {
                IntStream.range(0, part.blockCount()).forEach(block -> reader.read(part, stream, block, values));
            }
        }
        return (long) run.rows() * streams.size();
    }

    private static long find(List<MaskedRun> inputs, KeyBatch keys) {
        long[] hits = {0};
        inputs.forEach(input -> input.run().find(keys, (key, row) -> hits[0]++));
        return hits[0];
    }

    private static long count(EntryCursor entries) {
        long rows = 0;
        while (entries.advance()) {
            rows += 1 + entries.partitionId();
        }
        return rows;
    }

    private static RoaringBitmap sample(Run run, int oneIn, SplittableRandom random) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int row = random.nextInt(oneIn); row < run.rows(); row += 1 + random.nextInt(2 * oneIn - 1)) {
            rows.add(row);
        }
        return rows;
    }

    private static KeyBatch keys(EntryCursor entries) {
        KeyBatch keys = new KeyBatch(16);
        while (entries.advance()) {
            keys.add(entries.pathBytes(), 0, entries.pathLength());
        }
        return keys;
    }

    private static KeyBatch keys(String[] paths) {
        KeyBatch keys = new KeyBatch(paths.length);
        Arrays.stream(paths).map(path -> path.getBytes(UTF_8)).forEach(path -> keys.add(path, 0, path.length));
        return keys;
    }

    /** The median of five rounds of at least 200 ms, after four to warm up. The work returns how many units it did. */
    private static void time(String name, String unit, LongSupplier work) {
        double[] nanos = new double[9];
        long allocated = 0;
        for (int round = 0; round < nanos.length; round++) {
            long start = System.nanoTime();
            long bytesBefore = THREADS.getCurrentThreadAllocatedBytes();
            long units = 0;
            while (System.nanoTime() - start < 200_000_000) {
                units += work.getAsLong();
            }
            nanos[round] = (double) (System.nanoTime() - start) / units;
            allocated = (THREADS.getCurrentThreadAllocatedBytes() - bytesBefore) / units;
        }
        Arrays.sort(nanos, 4, nanos.length);
        System.out.printf("%-36s %,12.1f ns %,10d bytes allocated, a %s%n", name, nanos[6], allocated, unit);
    }
}
