package dev.ledgerline.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The sample table in a fresh process, whose clock stands where {@link SampleHistory} ends. */
final class SampleTable implements AutoCloseable {
    /** What the open merge planned. The first of its two tasks has a result, which adds {@link #MERGED_FILE}. */
    static final String MERGE_WHERE = "day = DATE '2026-12-02'";

    static final int MERGED_FILE = 5000;

    /** The file that vacuum has deleted, and so put in a tombstone. Releases before 0.3 had none. */
    static final int VACUUMED_FILE = 41;

    private static final Duration PAUSE = Duration.ofDays(8);

    final Ledger ledger;
    private final ManualClock clock;
    private final TestResources resources;

    private SampleTable(MemoryStore store, long seed) {
        clock = new ManualClock(seed);
        resources = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline());
        ledger = Ledger.embedded(store, resources.resources());
    }

    static SampleTable open(MemoryStore store) {
        SampleTable sample = new SampleTable(store, 2);
        sample.clock.advance(PAUSE.plusHours(SampleHistory.NEWEST / 4));
        return sample;
    }

    /** The table as this release writes it. */
    static MemoryStore write() {
        MemoryStore store = new MemoryStore();
        try (SampleTable sample = new SampleTable(store, 1)) {
            sample.ledger.create("t", SampleHistory.DEFINITION);
            store.create("t/" + SampleHistory.path(VACUUMED_FILE));
            for (int version = 1; version <= SampleHistory.NEWEST; version++) {
                sample.clock.advance(Duration.ofHours(version % 4 == 0 ? 1 : 0));
                sample.commit(version);
                sample.maintain();
                if (version == SampleHistory.OLDEST) {
                    sample.clock.advance(PAUSE);
                }
            }
            sample.table().vacuum().run(false, path -> {});
            String merge = sample.table()
                    .merges()
                    .open(MergeRequest.of(MERGE_WHERE, 2))
                    .id();
            sample.putResult(merge, 0, List.of(SampleHistory.add(MERGED_FILE)));
            sample.ledger.resign();
        }
        return store;
    }

    static MemoryStore unzip(Path archive) {
        MemoryStore store = new MemoryStore();
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                store.create(entry.getName(), ByteBuffer.wrap(zip.readAllBytes()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return store;
    }

    static void zip(MemoryStore store, Path archive) throws IOException {
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (String name : store.names()) {
                zip.putNextEntry(new ZipEntry(name));
                zip.write(store.read(name));
            }
        }
    }

    Table table() {
        return ledger.table("t");
    }

    /** Sends that version of the history, always with the same key. */
    long commit(int version) {
        CommitOptions options = CommitOptions.NONE.withIdempotencyKey("key " + version);
        if (version == SampleHistory.ADDS_COLUMN) {
            return table().alter(new TableChange(List.of(Field.of("note", DataType.Primitive.STRING)), null), options);
        } else if (version == SampleHistory.RESTORE) {
            return table().restore(version - 2, options);
        } else if (version == SampleHistory.MERGE) {
            String merge = table().merges().open(MergeRequest.of(null, 1)).id();
            putResult(merge, 0, SampleHistory.lines(version));
            return table().merges().commit(merge);
        }
        try (ChangeBuilder builder = table().newChange()) {
            CommitOptions stated = version == 2 ? options.withEpoch("stream", 7) : options.withAuthor("ingest");
            return table().commit(build(builder, SampleHistory.lines(version)), stated);
        }
    }

    long add(int file) {
        try (ChangeBuilder builder = table().newChange()) {
            return table().commit(build(builder, List.of(SampleHistory.add(file))), CommitOptions.NONE);
        }
    }

    long add(int file, long modificationTime) {
        String line =
                SampleHistory.add(file).replace("{\"path\"", "{\"modificationTime\":" + modificationTime + ",\"path\"");
        try (ChangeBuilder builder = table().newChange()) {
            return table().commit(build(builder, List.of(line)), CommitOptions.NONE);
        }
    }

    void putResult(String merge, int task, List<String> lines) {
        try (ChangeBuilder builder = table().merges().newResult(merge)) {
            table().merges().putResult(merge, task, build(builder, lines));
        }
    }

    /** The sorted lines of a plan with statistics, without its end line. */
    List<String> plan(long version, String where) {
        return table().reading(
                        At.version(version),
                        view -> plan(view, Condition.parse(where, view.definition()), KeyRange.ALL));
    }

    List<String> plan(View view, Condition where, KeyRange range) {
        StringBuilder text = new StringBuilder();
        PlanFormat format = PlanFormat.jsonLines(view.definition(), view.version(), true);
        try (Scan scan = ledger.planner().scan(view.files(), where, range, format)) {
            for (ByteBuffer piece = scan.next(); piece != null; piece = scan.next()) {
                text.append(UTF_8.decode(piece));
            }
        }
        return text.toString()
                .lines()
                .filter(line -> !line.startsWith("{\"end\""))
                .sorted()
                .toList();
    }

    private void maintain() {
        boolean worked = true;
        while (worked) {
            worked = ledger.checkpointDue() || ledger.compactDue();
        }
        ledger.tidy();
    }

    private static Change build(ChangeBuilder builder, List<String> lines) {
        builder.readJsonLines(new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8)));
        return builder.finish();
    }

    @Override
    public void close() {
        ledger.planner().close();
        resources.close();
    }
}
