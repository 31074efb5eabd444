package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at one task of a merge, an update or a delete. It first reads only the columns that decide a match, then rewrites
 * the files that hold one, or marks those rows as deleted.
 *
 * <p>An upsert's new rows are those that no task matched, so its last task inserts them. It learns the other tasks'
 * matches from their notes, and works out any that is missing by itself: no task ever waits for another.
 */
public final class Task {
    private final Engine engine;
    private final MergeClient merge;
    private final String tableId;
    private final long readVersion;
    private final TableDefinition table;
    private final TableFolder folder;
    private final FileWriter writer;
    private final MergeNotes staging;
    private final List<DataFile> added = new ArrayList<>();
    private final List<String> removed = new ArrayList<>();
    private long matchedRows;
    private long deletedRows;
    private long insertedRows;
    private long rowsReliedOn;

    /** What a task did, as it notes it for the command's report. */
    record Counts(long rewrittenFiles, long matchedRows, long deletedRows, long insertedRows, long rowsReliedOn) {
        static String noteOf(int task) {
            return "counts-" + task;
        }

        Counts plus(Counts other) {
            return new Counts(
                    rewrittenFiles + other.rewrittenFiles,
                    matchedRows + other.matchedRows,
                    deletedRows + other.deletedRows,
                    insertedRows + other.insertedRows,
                    rowsReliedOn + other.rowsReliedOn);
        }
    }

    /**
     * What the process that runs a task has already.
     *
     * @param source null if it must be fetched
     * @param rule unless the work is an upsert: the one that was made to check it, for a table of that definition
     */
    record Own(
            Engine engine,
            TableDefinition table,
            @Nullable Path source,
            @Nullable RowRule rule) {}

    private Task(Engine engine, MergeClient merge, TableInfo read, long readVersion) {
        this.engine = engine;
        this.merge = merge;
        this.readVersion = readVersion;
        tableId = read.id();
        table = read.definition();
        folder = new TableFolder(read.location());
        writer = new FileWriter(engine, table, FileWriter.DEFAULT_FILE_BYTES);
        staging = new MergeNotes(folder.store(), merge.id());
    }

    /** Whether a lease is for a task of an upsert or a delete. */
    public static boolean isOffered(Lease lease) {
        return lease.kind().equals(Lease.MERGE) && Work.isDescribedBy(lease.work());
    }

    /**
     * Carries out a leased task. If the rows themselves are at fault, every attempt would fail, so the merge is ended.
     */
    public static void carryOut(LedgerlineClient client, Lease lease) {
        TableClient table = client.table(lease.table()).withDeletionVectors();
        MergeClient merge = table.merge(lease.id());
        MergeInfo info = MergeLeftovers.describe(table, lease.id());
        if (info == null || !info.missingTasks().contains(lease.task())) {
            return;
        }
        try {
            TableInfo read = asRead(table, info);
            run(table, read, info, Work.of(Objects.requireNonNull(lease.work())), lease.task());
        } catch (LedgerlineException e) {
            if (!MergeLeftovers.isOpen(table, lease.id())) {
                return; // Others finished first, and the source has been swept away.
            }
            MergeNotes staging = new MergeNotes(new TableFolder(table.describe().location()).store(), info.id());
            if (e.code() == ErrorCode.BAD_REQUEST) {
                staging.reportFailure(e.detail());
                merge.abandon();
            } else if (e.code().status() != ErrorCode.BUSY.status()) {
                staging.reportSetback(lease.task(), e.detail());
            }
            throw e;
        }
    }

    /** A merge can outlive its version. Columns that have been added since are null in all of its files. */
    static TableInfo asRead(TableClient table, MergeInfo merge) {
        try {
            return table.describe(At.version(merge.readVersion()));
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.VERSION_EXPIRED) {
                return table.describe();
            }
            throw e;
        }
    }

    /** @param read the table at the merge's read version, or at a later one if that has expired */
    static void run(TableClient table, TableInfo read, MergeInfo merge, Work work, int number) {
        try (Engine engine = Engine.openSmall()) {
            confine(engine, read);
            Counts unused = run(new Own(engine, read.definition(), null, null), table, read, merge, work, number);
        }
    }

    /** A writer's SQL is to reach nothing but that table. */
    static void confine(Engine engine, TableInfo table) {
        engine.confineTo(Stream.of(table.location(), table.root())
                .filter(folder -> folder != null && !TableFolder.isRemote(folder))
                .map(Path::of)
                .toList());
    }

    static Counts run(Own own, TableClient table, TableInfo read, MergeInfo merge, Work work, int number) {
        Engine engine = own.engine();
        Task task = new Task(engine, table.merge(merge.id()), read, merge.readVersion());
        if (work instanceof Work.Upsert upsert) {
            task.upsert(upsert, task.sourceOf(upsert, own), number, merge.tasks());
        } else {
            boolean isChecked = own.rule() != null && own.table().equals(task.table);
            RowRule rule = isChecked ? Objects.requireNonNull(own.rule()) : task.ruleOf(work, table.name());
            task.forEachBatch(
                    number,
                    work instanceof Work.Erase ? files -> task.erase(rule, files) : files -> task.change(rule, files));
            if (work instanceof Work.Overwrite overwrite && number == merge.tasks() - 1) {
                task.insert(task.sourceOf(overwrite, own));
            }
        }
        return task.handIn(number, merge.work() != null);
    }

    private RowRule ruleOf(Work work, String tableName) {
        if (work instanceof Work.Update update) {
            return new UpdateRule(engine, tableName, table, update);
        } else if (work instanceof Work.Overwrite overwrite) {
            return DeleteRule.of(engine, tableName, table, overwrite.where(), overwrite.now());
        } else if (work instanceof Work.Erase erase) {
            return DeleteRule.of(engine, tableName, table, erase.where(), erase.now());
        }
        Work.Delete delete = (Work.Delete) work;
        return DeleteRule.of(engine, tableName, table, delete.where(), delete.now());
    }

    private Path sourceOf(Work.WithSource work, Own own) {
        Path source = own.source() != null
                ? own.source()
                : folder.fetch(List.of(DataFile.of(work.source(), 0)), engine.scratch())
                        .get(0)
                        .path();
        engine.expect(1, source.toFile().length());
        return source;
    }

    private void insert(Path source) {
        String rows = "FROM read_parquet(" + engine.fileList(List.of(source)) + ", hive_partitioning = false)";
        insertedRows = store(FileWriter.requireRows(writer.write(rows), engine.number("SELECT count(*) " + rows)));
    }

    private void upsert(Work.Upsert work, Path source, int number, int tasks) {
        UpsertRule rule = new UpsertRule(engine, table, work, source);
        forEachBatch(number, files -> change(rule, files));
        rowsReliedOn = rule.rowsReliedOn();
        if (number < tasks - 1) {
            staging.put("matched-" + number, rule.matchedRows());
            return;
        }
        for (int other = 0; other < number; other++) {
            byte[] note = staging.get("matched-" + other);
            if (note != null) {
                rule.addMatchedRows(note);
            } else {
                forEachBatch(other, files -> rule.matches(FileScan.withFileNumbers(engine, table, files)));
            }
        }
        long newRows = rule.skipUnwanted();
        insertedRows = store(FileWriter.requireRows(writer.write(rule.unmatched()), newRows));
    }

    private void change(RowRule rule, List<LocalFile> files) {
        String matches = rule.matches(FileScan.withFileNumbers(engine, table, files));
        List<Integer> touched = filesOf(matches);
        Map<Integer, DataFile> marked = new Marking(engine, table).mark(files, matches);
        if (!marked.isEmpty()) {
            List<Integer> numbers = List.copyOf(marked.keySet());
            writeChanged(
                    rule, numbers.stream().map(files::get).toList(), "(" + FileScan.ofFiles(matches, numbers) + ")");
            added.addAll(marked.values());
        }
        rewrite(
                rule,
                files,
                touched.stream().filter(file -> !marked.containsKey(file)).toList(),
                matches);
    }

    /** Rewrites each file that holds a match, deleted or not. One without rows goes too, since its folder may be named after a value. */
    private void erase(RowRule rule, List<LocalFile> files) {
        String matches = rule.matches(FileScan.withFileNumbers(engine, table, files));
        List<Integer> touched = filesOf(matches);
        rewrite(rule, files, touched, matches);

        List<LocalFile> others = new ArrayList<>(files);
        others.removeAll(touched.stream().map(files::get).collect(Collectors.toSet()));
        List<LocalFile> marked =
                others.stream().filter(file -> file.entry().deletedRows() > 0).toList();
        if (!marked.isEmpty()) {
            String hidden = rule.matches(FileScan.withFileNumbers(
                    engine,
                    table,
                    marked.stream().map(LocalFile::withDeletedRows).toList()));
            for (List<Integer> group : rewrittenTogether(filesOf(hidden), marked)) {
                List<LocalFile> holders = group.stream().map(marked::get).toList();
                store(writer.rewrite(holders, 0, scan -> scan));
                holders.forEach(file -> removed.add(file.entry().path()));
            }
            engine.execute("DROP TABLE " + hidden);
        }
        if (!table.partitionBy().isEmpty()) {
            List<ParquetFile> footers = LocalFile.open(others);
            IntStream.range(0, others.size())
                    .filter(i -> footers.get(i).rows() == 0)
                    .forEach(i -> removed.add(others.get(i).entry().path()));
        }
    }

    private List<Integer> filesOf(String matches) {
        return engine.list(
                "SELECT DISTINCT %s FROM %s ORDER BY 1".formatted(FileScan.FILE_NUMBER, matches), row -> row.getInt(1));
    }

    /** Rewrites the files of these numbers, and drops the table of matches. */
    private void rewrite(RowRule rule, List<LocalFile> files, List<Integer> numbers, String matches) {
        for (List<Integer> group : rewrittenTogether(numbers, files)) {
            rewrite(rule, group.stream().map(files::get).toList(), "(" + FileScan.ofFiles(matches, group) + ")");
        }
        engine.execute("DROP TABLE " + matches);
    }

    /** Writes only what becomes of the matches, for files that stay. */
    private void writeChanged(RowRule rule, List<LocalFile> marked, String matches) {
        long changed = engine.number("SELECT count(*) FROM " + matches) - count(rule, matches);
        if (changed > 0) {
            List<DataFile> entries = LocalFile.entries(marked);
            long live = LocalFile.rowsOf(entries)
                    - entries.stream().mapToLong(DataFile::deletedRows).sum();
            String found = engine.keep("FROM " + amongTouchedFiles(matches));
            store(writer.rewrite(
                    marked,
                    live - changed,
                    scan -> rule.replacement(
                            "FROM (%s) SEMI JOIN %s USING (%s)".formatted(scan, found, FileScan.ROW_ID), found)));
            engine.execute("DROP TABLE " + found);
        }
    }

    /** Adds the matches to the task's counts, and returns how many of them are dropped. */
    private long count(RowRule rule, String matches) {
        long dropped = engine.number("SELECT count(*) FROM " + matches + " WHERE " + rule.dropsMatch());
        matchedRows += engine.number("SELECT count(*) FROM " + matches);
        deletedRows += dropped;
        return dropped;
    }

    private void rewrite(RowRule rule, List<LocalFile> touched, String matches) {
        store(writer.rewrite(
                touched, count(rule, matches), scan -> rule.replacement(scan, amongTouchedFiles(matches))));
        touched.forEach(file -> removed.add(file.entry().path()));
    }

    /** In a clustered table, each packed file keeps its range of values, and small files stay small until they are sorted. */
    private List<List<Integer>> rewrittenTogether(List<Integer> touched, List<LocalFile> files) {
        UpkeepSettings upkeep = table.upkeep();
        List<List<Integer>> groups = new ArrayList<>();
        long bytes = 0;
        for (int number : touched) {
            long size = files.get(number).entry().size();
            if (groups.isEmpty() || !(upkeep.clusterBy().isEmpty() || upkeep.isSmall(bytes + size))) {
                groups.add(new ArrayList<>());
                bytes = 0;
            }
            groups.get(groups.size() - 1).add(number);
            bytes += size;
        }
        return groups;
    }

    /** Numbers the files of the matches as a scan of only those files does. */
    private static String amongTouchedFiles(String matches) {
        return ("(SELECT found.* REPLACE (touched.number AS %1$s) FROM %2$s found JOIN (SELECT *, (row_number() OVER"
                        + " (ORDER BY %1$s) - 1)::INTEGER AS number FROM (SELECT DISTINCT %1$s FROM %2$s)) touched"
                        + " USING (%1$s))")
                .formatted(FileScan.FILE_NUMBER, matches);
    }

    private void forEachBatch(int number, Consumer<List<LocalFile>> action) {
        List<DataFile> files;
        try (Plan plan = merge.task(number, table.writesDeletionVectors())) {
            files = new ArrayList<>(plan.toList());
        }
        files.sort(FileScan.ARRIVAL);
        engine.expect(files.size(), files.stream().mapToLong(DataFile::size).sum());
        for (List<DataFile> some : TableFolder.batches(files)) {
            List<LocalFile> batch = folder.fetch(some, engine.scratch());
            action.accept(batch.stream()
                    .map(file -> new LocalFile(file.entry(), engine.withinReach(file.path()), file.location()))
                    .toList());
            folder.release(batch);
        }
    }

    /** Stores new files, and returns how many rows they have. */
    private long store(List<LocalFile> written) {
        List<DataFile> entries = LocalFile.entries(written);
        staging.announce(
                tableId, readVersion, entries.stream().map(DataFile::path).toList());
        folder.publish(written);
        added.addAll(entries);
        return LocalFile.rowsOf(entries);
    }

    private Counts handIn(int number, boolean isShared) {
        Counts counts = new Counts(removed.size(), matchedRows, deletedRows, insertedRows, rowsReliedOn);
        if (isShared) {
            staging.put(Counts.noteOf(number), Json.toBytes(counts));
        }
        merge.putResult(number, Actions.of(added, removed), readVersion);
        return counts;
    }
}
