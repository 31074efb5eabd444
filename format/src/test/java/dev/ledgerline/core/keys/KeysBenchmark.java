package dev.ledgerline.core.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints what keys cost one thread, in processor time. Its argument is an empty folder for the store. */
public final class KeysBenchmark {
    private static final int KEYS_PER_FILE = 100;
    private static final TableDefinition TABLE =
            TableDefinition.of(List.of(Field.of("id", DataType.Primitive.LONG)), List.of());

    private final Runs runs;
    private final SplittableRandom random = new SplittableRandom(1);

    private KeysBenchmark(Runs runs) {
        this.runs = runs;
    }

    public static void main(String[] arguments) {
        try (Resources resources =
                Resources.of(Platform.system(), Cores.inline(), 695 << 20, LocalDisk.temporary(20L << 30))) {
            KeysBenchmark benchmark = new KeysBenchmark(new Runs(Stores.open(arguments[0]), resources));
            benchmark.commit(0);
            benchmark.commit(KEYS_PER_FILE);
            benchmark.runs(100, 10, 1);
            benchmark.runs(64, 6_667, 1);
            benchmark.runs(8, 65_536, 1);
            benchmark.runs(8, 65_536, 6);
        }
    }

    private void commit(int keys) {
        byte[] text = IntStream.range(0, 10)
                .mapToObj(file -> "{\"add\":{\"path\":\"" + file + "\",\"size\":1,\"keys\":{\"id\":"
                        + (keys == 0
                                ? "null"
                                : Arrays.toString(
                                        random.longs(keys, 0, 9_000_000_000L).toArray())) + "}}}\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        Change change = time("a commit of 10 files with " + keys + " keys", 1, 20_000, () -> {
            try (ChangeBuilder builder = new ChangeBuilder(TABLE, runs, 1, runs.resources())) {
                builder.feed(text, 0, text.length);
                return builder.finish();
            }
        });
        System.out.println("  bytes in the log: " + change.adds().get(0).serializedBytes());
        lookUp(runs.open(change.adds().get(0)));
    }

    private void runs(int count, int files, int filesPerKey) {
        long keys = (long) count * files * KEYS_PER_FILE;
        int repeats = (int) Math.max(1, 20_000_000 / keys);
        System.out.println(count + " runs of " + files + " files, each key in " + filesPerKey);
        List<RowBatch> batches = Stream.generate(
                        () -> batch(files, filesPerKey == 1 ? Long.MAX_VALUE : keys / filesPerKey))
                .limit(count)
                .toList();
        List<MaskedRun> inputs = time("  writing a key", keys, repeats, () -> batches.stream()
                .map(this::write)
                .toList());
        Run merged = runs.open(time(
                "  merging a key",
                keys,
                repeats,
                () -> RunMerger.merge(
                        inputs, runs, 1, 0, Duplicates.REFUSE, Use.MAINTENANCE, Cores.Priority.BACKGROUND)));
        time("  verifying a key", keys, repeats, () -> {
            merged.keys().verify();
            return merged;
        });
        lookUp(merged);
        System.out.printf(
                "  bytes a key: %.2f%n",
                (double) (merged.ref().bytes() - merged.ref().entryBytes()) / keys);
        runs.store().delete(runs.store().list(RunId.FOLDER, "", Integer.MAX_VALUE));
    }

    private void lookUp(Run run) {
        time("  a look-up", 1, 200_000, () -> run.keys(0).rowsWith(new long[] {KeyHash.of(random.nextInt(1_000_000))}));
    }

    private RowBatch batch(int files, long distinctKeys) {
        RowBatch batch = new RowBatch();
        random.longs(files, 1L << 60, Long.MAX_VALUE)
                .sorted()
                .forEach(name -> batch.setKeys(
                        batch.addEntry("f" + name, 1, 0),
                        0,
                        random.longs(KEYS_PER_FILE, 0, distinctKeys)
                                .map(KeyHash::of)
                                .toArray(),
                        KEYS_PER_FILE));
        return batch;
    }

    private MaskedRun write(RowBatch batch) {
        try (RunWriter writer = runs.writer(1, ChangeBuilder.INLINE_LIMIT_BYTES, Use.COMMIT)) {
            writer.append(batch);
            return MaskedRun.whole(runs.open(writer.finish()));
        }
    }

    /** Times the second of two rounds. */
    private static <T> T time(String what, long units, int repeats, Supplier<T> work) {
        T result = null;
        long startNanos = 0;
        for (int i = 0; i < 2 * repeats; i++) {
            startNanos = i == repeats ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : startNanos;
            result = work.get();
        }
        double nanos = (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        System.out.printf("%s: %,.1f ns%n", what, nanos / units / repeats);
        return result;
    }
}
