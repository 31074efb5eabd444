package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.write.commit.Handles;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A merge of a few thousand of a table's files, on copies in a spill. Repeating it makes the JVM compile a merge's code for
 * this table's kinds of column, which otherwise takes the cores that plans need during the first real one
 * (journal/a-merges-waits.md). It writes nothing to the store. For one thread.
 */
public final class MergeRehearsal implements AutoCloseable {
    private static final int TASKS = 3;

    /** More than a block, as a large merge's tasks have. */
    private static final int FILES_OF_TASK = 4608;

    /** The rows of one run that it takes. */
    public static final int FILES = TASKS * FILES_OF_TASK;

    private static final int ROWS_AT_ONCE = 512;
    private static final int RANGES = 64;

    /** One in so many of the planned files counts as dead. */
    private static final int DEAD_EVERY = 3;

    /** The least byte that a path may hold. Paths that all end in it keep their order. */
    private static final byte REWRITTEN = 1;

    private final TableState state;
    private final Planner planner;
    private final Spill spill;
    private final Storage copies;
    private final RunRef planned;
    private final List<Change> results;
    private int tasksDone;

    /** The run whose files a rehearsal should take: the largest that has enough. */
    public static Optional<RunRef> sourceIn(TableState state) {
        return state.files().refs().stream()
                .filter(run -> run.rows() >= FILES)
                .max(Comparator.comparingInt(RunRef::rows));
    }

    public MergeRehearsal(Storage storage, Planner planner, TableState state, RunRef source) {
        this.state = state;
        this.planner = planner;
        this.spill = storage.resources().disk().newSpill();
        this.copies = Storage.in(spill, storage.resources());
        try {
            Run run = storage.runs().open(source);
            this.planned = copy(IntStream.range(0, FILES), (rows, into) -> addEntries(run, rows, into));
            this.results = IntStream.range(0, TASKS)
                    .mapToObj(task -> new Change(
                            List.of(copy(
                                    IntStream.range(0, FILES).filter(row -> row % TASKS == task),
                                    (rows, into) -> addRewritten(run, rows, into))),
                            List.of(copy(
                                    IntStream.range(task * FILES_OF_TASK, (task + 1) * FILES_OF_TASK),
                                    (rows, into) -> addEntries(run, rows, into))),
                            true,
                            0))
                    .toList();
        } catch (RuntimeException e) {
            spill.close();
            throw e;
        }
    }

    private RunRef copy(IntStream chosen, BiConsumer<int[], RowBatch> read) {
        int[] rows = chosen.toArray();
        RowBatch batch = new RowBatch();
        try (RunWriter writer = copies.runs().writer(0, 0, MemoryBudget.Use.MAINTENANCE)) {
            for (int from = 0; from < rows.length; from += ROWS_AT_ONCE) {
                batch.clear();
                read.accept(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + ROWS_AT_ONCE)), batch);
                writer.append(batch);
            }
            return Objects.requireNonNull(writer.finish());
        }
    }

    private static void addEntries(Run run, int[] rows, RowBatch into) {
        EntryCursor entry = run.entries();
        for (int row : rows) {
            entry.seek(row);
            into.addEntry(entry);
        }
    }

    private static void addRewritten(Run run, int[] rows, RowBatch into) {
        new BlockReader().readRows(run, rows, 0, rows.length, into);
        EntryCursor entry = run.entries();
        for (int i = 0; i < rows.length; i++) {
            entry.seek(rows[i]);
            byte[] path = Arrays.copyOf(entry.pathBytes(), entry.pathLength() + 1);
            path[entry.pathLength()] = REWRITTEN;
            into.paths().set(i, path, 0, path.length);
        }
    }

    /** Reads one task and takes its result in. The first task also plans, and the last passes over all adds. */
    public void step() {
        Cores cores = copies.resources().cores();
        cores.inBulk(() -> cores.inTurn(Effort.bulk(), () -> {
            carryOut(tasksDone++ % TASKS);
            return tasksDone;
        }));
    }

    private void carryOut(int task) {
        try (HeldCondition all = planner.parse(null, state.definition())) {
            RoaringBitmap live = new RoaringBitmap();
            IntStream.range(0, FILES).filter(row -> row % DEAD_EVERY > 0).forEach(live::add);
            List<MaskedRun> files = List.of(copies.openOnly(planned, live));
            if (task == 0) {
                planner.split(files, all.condition(), RANGES, new PlannedRows.Collector());
            }
            PlanFormat format = PlanFormat.compactArrow(
                    state.definition(),
                    state.version(),
                    StatsColumns.of(false),
                    ImportedFiles.asCommitted(state.definition()));
            try (Scan scan = planner.scan(files, all.condition(), KeyRange.ALL, format)) {
                while (scan.next() != null) {
                    copies.resources().cores().yieldToUrgent();
                }
            }
        }
        takeIn(results.get(task));
        if (task == TASKS - 1) {
            Results.findDistinct(copies, Change.concat(results).adds(), List.of(planned));
        }
    }

    private void takeIn(Change result) {
        Handles.accept(copies, state, result.toBytes());
        Run adds = copies.runs().open(result.adds().get(0));
        for (FacetStreams column : IndexedColumn.streamsOf(state)) {
            planner.indexer().build(adds, column, Duration.ofSeconds(1));
            planner.indexes().forget(adds, column);
        }
        Results.findRemoves(copies, result.removes(), List.of(planned));
    }

    @Override
    public void close() {
        spill.close();
    }
}
