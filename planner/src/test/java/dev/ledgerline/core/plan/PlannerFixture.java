package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.index.Demand;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A planner over runs in memory. Closing it fails the test on leaked memory. */
public final class PlannerFixture implements AutoCloseable {
    static final long HEAP_BYTES = 256L << 20;

    private static final String PATH_START = "{\"add\":{\"path\":\"";

    public final TableDefinition table;
    public final MemoryStore store = new MemoryStore();
    public final Resources resources;
    final Runs runs;
    public final Planner planner;
    final Demand demand;
    private final List<FacetStreams> indexed = new CopyOnWriteArrayList<>();
    public final List<MaskedRun> files = new ArrayList<>();
    private final TestResources owner;

    PlannerFixture(TableDefinition table, TestResources owner) {
        this.table = table;
        this.owner = owner;
        this.resources = owner.resources();
        this.runs = new Runs(store, resources);
        this.planner = new Planner(resources);
        this.demand = planner.indexes().watch(store, () -> indexed);
    }

    public PlannerFixture(TableDefinition table) {
        this(table, TestResources.create(HEAP_BYTES));
    }

    /** Each column is a name, a space and a type. */
    public static TableDefinition table(List<String> partitionBy, String... columns) {
        return TableDefinition.of(
                Stream.of(columns)
                        .map(column -> Field.of(
                                column.substring(0, column.lastIndexOf(' ')),
                                DataType.parse(column.substring(column.lastIndexOf(' ') + 1))))
                        .toList(),
                partitionBy);
    }

    Run write(Stream<String> actions) {
        try (ChangeBuilder change = new ChangeBuilder(table, runs, 1, resources)) {
            actions.map(line -> line.getBytes(UTF_8)).forEach(line -> change.feed(line, 0, line.length));
            Run run = runs.open(change.finish().adds().get(0));
            // Only runs in the store are indexed, and a checkpoint would soon put it there.
            return run.ref().isInline() && run.rows() >= 1024
                    ? runs.open(RunMerger.merge(
                            List.of(MaskedRun.whole(run)),
                            runs,
                            1,
                            0,
                            Duplicates.REFUSE,
                            Use.MAINTENANCE,
                            Cores.Priority.BULK))
                    : run;
        }
    }

    public void add(Stream<String> actions) {
        files.add(MaskedRun.whole(write(actions)));
    }

    /** Merges all runs into one. */
    void compact() {
        RunRef merged = RunMerger.merge(files, runs, 1, 0, Duplicates.REFUSE, Use.MAINTENANCE, Cores.Priority.BULK);
        files.clear();
        files.add(MaskedRun.whole(runs.open(merged)));
    }

    public Condition where(String sql) {
        return Condition.parse(sql, table);
    }

    /** The planned paths, sorted. */
    List<String> plan(String sql) {
        return plan(sql, KeyRange.ALL);
    }

    List<String> plan(String sql, KeyRange range) {
        List<String> paths = Collections.synchronizedList(new ArrayList<>());
        planner.forEach(files, where(sql), range, selection -> {
            for (EntryCursor entry = selection.run().entries(selection.rows()); entry.advance(); ) {
                paths.add(entry.path());
            }
        });
        return paths.stream().sorted().toList();
    }

    /** The same as a reply lists them, which takes entries from indexes where it can. */
    List<String> reply(String sql) {
        return new String(joined(chunks(sql, PlanFormat.jsonLines(table, 1, false))), UTF_8)
                .lines()
                .filter(line -> line.startsWith(PATH_START))
                .map(line -> line.substring(PATH_START.length(), line.indexOf('"', PATH_START.length())))
                .sorted()
                .toList();
    }

    Explanation explain(String sql) {
        return planner.explain(files, where(sql));
    }

    public List<byte[]> chunks(String sql, PlanFormat format) {
        List<byte[]> chunks = new ArrayList<>();
        try (Scan scan = planner.scan(files, where(sql), KeyRange.ALL, format)) {
            for (ByteBuffer chunk = scan.next(); chunk != null; chunk = scan.next()) {
                chunks.add(new byte[chunk.remaining()]);
                chunk.get(chunks.get(chunks.size() - 1));
            }
        }
        return chunks;
    }

    public static byte[] joined(List<byte[]> chunks) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        chunks.forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }

    /** The column of a condition of one term. */
    FacetStreams columnOf(String sql) {
        return Filter.of((Rule.Term) where(sql).rule()).streams();
    }

    /** Builds the indexes that plans have lacked, as a table's upkeep would. */
    void awaitIndexes() {
        for (FacetStreams column : demand.takeMissed(1)) {
            indexed.add(column);
            files.stream()
                    .map(MaskedRun::run)
                    .filter(run -> Indexes.isWorthIndexing(run.ref()))
                    .forEach(run -> planner.indexer().build(run, column, Duration.ofMinutes(1)));
        }
    }

    @Override
    public void close() {
        planner.close();
        owner.close();
    }
}
