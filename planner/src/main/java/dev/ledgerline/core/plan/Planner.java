package dev.ledgerline.core.plan;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.Indexer;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.MaskedRun;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the live files that a condition cannot rule out. One serves all the tables of a process, and owns the column
 * indexes that are open. Thread-safe.
 */
public final class Planner implements AutoCloseable {
    /** The most ranges that a plan is cut into. */
    public static final int MAX_SPLITS = 100_000;

    private static final int FILES_PER_VISIT = 8192;
    private static final int SELECTIONS_PART_OF_CACHE = 6;

    final PlanContext context;
    private final MemoryBudget budget;
    private final ConditionMemory conditions;
    private final Allowance selections;
    private final KeySetMemory keySetMemory;

    public Planner(Resources resources) {
        this.context = new PlanContext(resources);
        this.budget = resources.memory();
        this.conditions = new ConditionMemory(resources);
        this.keySetMemory = KeySetMemory.of(resources);
        this.selections = new Allowance(
                "checking commits against what they read",
                resources.cache().capacityBytes() / SELECTIONS_PART_OF_CACHE,
                resources.platform(),
                resources.cache().newLoan()::resize);
    }

    /** Parses SQL once there is memory for it, or is refused with {@code busy}. A caller may hold only one at a time. */
    public HeldCondition parse(@Nullable String sql, TableDefinition table) {
        return parse(Objects.requireNonNullElse(sql, ""), () -> Condition.parse(sql, table));
    }

    /** The same for a {@code text} in another language. */
    public HeldCondition parse(String text, Supplier<Condition> parser) {
        return conditions.hold(text, parser);
    }

    /** Reserves memory for the reply, or is refused with {@code busy}. Nothing is read before the first pull. */
    public Scan scan(List<MaskedRun> files, Condition condition, KeyRange range, PlanFormat format) {
        Pruner pruner = new Pruner(context, files, condition, range);
        pruner.bePatient();
        pruner.keepEntries();
        return new Scan(context, pruner, format);
    }

    /** Hands the plan to {@code visitor} a few thousand files at a time, from several threads at once. */
    public void forEach(List<MaskedRun> files, Condition condition, KeyRange range, Consumer<Selection> visitor) {
        try (Pruner pruner = new Pruner(context, files, condition, range)) {
            while (!pruner.isDone()) {
                Backlog backlog = new Backlog();
                pruner.nextWave().forEach(found -> backlog.add(found.selection()));
                int filesEach = (int) Math.min(FILES_PER_VISIT, 64 + backlog.rows() / 32);
                List<Backlog.Piece> pieces = backlog.take(Integer.MAX_VALUE, filesEach);
                pruner.inParallel(pieces.size(), i -> pieces.get(i).open().forEach(visitor));
            }
        }
    }

    /** The planned rows of each run, in the order of {@code files}. They take up to a bit for every row of the runs. */
    public List<RoaringBitmap> select(List<MaskedRun> files, Condition condition) {
        List<RoaringBitmap> rows =
                files.stream().map(run -> new RoaringBitmap()).toList();
        try (Pruner pruner = new Pruner(context, files, condition, KeyRange.ALL)) {
            while (!pruner.isDone()) {
                pruner.nextWave().forEach(found -> rows.get(found.runNumber())
                        .or(found.selection().rows()));
            }
        }
        return rows;
    }

    /** Waits for the memory to keep what {@link #select} returns, or is refused with {@code busy}. */
    public Allowance.Share holdSelection(long bytes) {
        return selections.take(bytes);
    }

    /** Exactly {@code count} ranges, some of which may be empty. They hold for any layout of the same files. */
    public Splits split(List<MaskedRun> files, Condition condition, int count) {
        return split(files, condition, count, found -> {});
    }

    /** The same, and shows {@code visitor} all of the plan, on the caller's thread. */
    public Splits split(List<MaskedRun> files, Condition condition, int count, Consumer<Selection> visitor) {
        if (count < 1 || count > MAX_SPLITS) {
            throw LedgerlineException.badRequest(
                    "A plan is cut into 1 to " + MAX_SPLITS + " pieces, not " + count + ".");
        }
        try (Pruner pruner = new Pruner(context, files, condition, KeyRange.ALL)) {
            Splitter splitter = new Splitter(pruner, budget);
            return new Splits(splitter.survey(count, visitor), splitter.cut(count));
        }
    }

    /**
     * Equal ranges of up to {@code filesPerSplit} files: at least one range, and at most {@link #MAX_SPLITS} or what memory
     * holds. Any layout of the same files gives the same.
     */
    public Splits splitEvery(List<MaskedRun> files, Condition condition, long filesPerSplit) {
        if (filesPerSplit < 1) {
            throw LedgerlineException.badRequest("filesPerSplit must be at least 1, not " + filesPerSplit + ".");
        }
        try (Pruner pruner = new Pruner(context, files, condition, KeyRange.ALL)) {
            Splitter splitter = new Splitter(pruner, budget);
            long planned = splitter.survey(splitCount(liveFiles(files), filesPerSplit), found -> {});
            return new Splits(
                    planned,
                    splitter.cutExactly(splitCount(planned, filesPerSplit), files, () -> select(files, condition)));
        }
    }

    private static int splitCount(long files, long filesPerSplit) {
        return (int) Math.min(MAX_SPLITS, 1 + Math.max(0, files - 1) / filesPerSplit);
    }

    /** Plans without reading paths, and reports the work. */
    public Explanation explain(List<MaskedRun> files, Condition condition) {
        try (Pruner pruner = new Pruner(context, files, condition, KeyRange.ALL)) {
            while (!pruner.isDone()) {
                pruner.nextWave();
            }
            return new Explanation(pruner.filesFound(), liveFiles(files), files.size(), pruner.explainTerms());
        }
    }

    private static long liveFiles(List<MaskedRun> files) {
        return files.stream().mapToLong(MaskedRun::liveRows).sum();
    }

    public KeySetMemory keySetMemory() {
        return keySetMemory;
    }

    public Indexes indexes() {
        return context.indexes;
    }

    public Indexer indexer() {
        return context.indexer;
    }

    /** Whether indexes are being built in the background. */
    public boolean isIndexing() {
        return context.indexer.isBuilding();
    }

    /** Stops building indexes. */
    @Override
    public void close() {
        context.indexer.close();
    }
}
