package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.KeyReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.upkeep.job.JobKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A worker's part of a fill: it reads some files' keys, and stores their entries again with those. Not thread-safe. */
public final class FillJob {
    public static final JobKind<Input, Result> KIND = new JobKind<>(Lease.KEYS, Input.class, Result.class);

    /** A job of large files hands in what it has by then, so that little is lost with a worker. */
    private static final Duration LONGEST = Duration.ofSeconds(30);

    private static final int BATCH_ROWS = 4096;
    private static final int BATCH_KEY_BYTES = 8 << 20;

    /** The rows to fill, in the order of their runs. */
    public record Input(
            @Tag("d") TableDefinition definition,
            @Tag("f") List<RunRef> runs,
            @Tag("r") List<Rows> rows) {}

    /**
     * Rows of the input that are in neither part were not reached.
     *
     * @param filled the entries that have gained keys
     * @param problem what was wrong with one of the {@code unreadable} files
     */
    public record Result(
            @Tag("f") @Nullable RunRef filled,
            @Tag("u") List<Rows> unreadable,
            @Tag("p") @Nullable String problem) {}

    private final KeyFetcher keys;
    private final Platform platform;
    private final long batchBytes;
    private final long startNanos;
    private final BlockReader reader = new BlockReader();
    private final List<Rows> unreadable = new ArrayList<>();
    private @Nullable String problem;

    private FillJob(KeyFetcher keys, Platform platform, long batchBytes) {
        this.keys = keys;
        this.platform = platform;
        this.batchBytes = batchBytes;
        this.startNanos = platform.nanoTime();
    }

    public static Result perform(Input input, long bornSlot, Storage storage, KeyReader reader) {
        List<Run> runs = input.runs.stream().map(storage.runs()::open).toList();
        List<KeyReader.FileRef> files = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            files.addAll(KeyReader.FileRef.of(runs.get(i), input.rows.get(i).rows()));
        }
        MemoryBudget budget = storage.resources().memory();
        try (Spill spill = storage.resources().disk().newSpill();
                Reservation batches = budget.reserve(
                        MemoryBudget.Use.PLAN, "filling keys in", budget.shareBytes(MemoryBudget.Use.PLAN) / 4);
                KeyFetcher keys = new KeyFetcher(reader, input.definition.keyLeaves(), files, budget)) {
            FillJob job = new FillJob(keys, storage.platform(), batches.bytes());
            Runs spilled = new Runs(spill, storage.resources());
            List<MaskedRun> pieces = new ArrayList<>();
            for (int i = 0; i < runs.size(); i++) {
                try (RunWriter writer = spilled.writer(bornSlot, 0, MemoryBudget.Use.MAINTENANCE)) {
                    job.copy(runs.get(i), input.rows.get(i).rows().toArray(), writer);
                    Stream.ofNullable(writer.finish()).forEach(run -> pieces.add(MaskedRun.whole(spilled.open(run))));
                }
            }
            RunRef filled = pieces.isEmpty() ? null : storage.merge(pieces, bornSlot, Cores.Priority.BULK);
            return new Result(filled, job.unreadable, job.problem);
        }
    }

    private void copy(Run run, int[] rows, RunWriter writer) {
        int batchRows = (int) Math.min(BATCH_ROWS, 1 + batchBytes / RowSteps.mostRowBytes(run));
        RoaringBitmap skipped = new RoaringBitmap();
        Map<Integer, KeyFetcher.Fetched> batch = new LinkedHashMap<>();
        long keyBytes = 0;
        for (int i = 0; i < rows.length && platform.nanoTime() - startNanos < LONGEST.toNanos(); i++) {
            KeyFetcher.Fetched file = keys.next();
            if (gains(run, rows[i], file)) {
                batch.put(rows[i], file);
                keyBytes += file.bytes();
            } else {
                skipped.add(rows[i]);
                problem = file.problem();
            }
            if (batch.size() == batchRows || keyBytes >= BATCH_KEY_BYTES) {
                drain(batch, run, writer);
                keyBytes = 0;
            }
        }
        drain(batch, run, writer);
        if (!skipped.isEmpty()) {
            unreadable.add(new Rows(run.ref().id(), skipped));
        }
    }

    /** Otherwise a file with one unreadable column of two would be filled in for ever. */
    private static boolean gains(Run run, int row, KeyFetcher.Fetched file) {
        return file.hashes().keySet().stream()
                .anyMatch(leaf -> run.keys(leaf).rowsWithoutKeys().contains(row));
    }

    private void drain(Map<Integer, KeyFetcher.Fetched> byRow, Run run, RunWriter writer) {
        int[] rows = byRow.keySet().stream().mapToInt(row -> row).toArray();
        RowBatch batch = new RowBatch();
        reader.readRows(run, rows, 0, rows.length, batch);
        int next = 0;
        for (KeyFetcher.Fetched file : byRow.values()) {
            int row = next++;
            file.hashes().forEach((leaf, hashes) -> batch.setKeys(row, leaf, hashes, hashes.length));
        }
        byRow.clear();
        writer.append(batch);
    }
}
