package dev.ledgerline.delta.importer;

import static dev.ledgerline.delta.importer.ImportedTable.OLD_COMMITS;
import static dev.ledgerline.delta.importer.ImportedTable.OPERATION;
import static dev.ledgerline.delta.importer.ImportedTable.conflict;
import static dev.ledgerline.delta.importer.ImportedTable.isFollowing;
import static dev.ledgerline.delta.importer.ImportedTable.lastCommit;
import static dev.ledgerline.delta.importer.ImportedTable.shapeOf;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.cache.IntactNotes;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.log.LogFile;
import dev.ledgerline.delta.log.LogListing;
import dev.ledgerline.delta.log.LogMark;
import dev.ledgerline.delta.log.TableHeader;
import dev.ledgerline.delta.log.Workers;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings a table up to the newest version of a Delta table, in one commit. The Delta version is that commit's epoch,
 * under the Delta table's id, so a later run knows where to go on and a repeated one changes nothing. Its author is the
 * {@link LogMark} by which that run knows that the log is still the same.
 */
public final class DeltaImport {
    private static final int ATTEMPTS = 4;
    private static final String TITLE = "Delta table";

    private final Store source;
    private final PartitionTimes times;
    private final Resources resources;
    private final LongConsumer progress;
    private final LogListing log;
    private final List<LogFile> wholeLog;
    private final String mark;
    private final TableHeader header;

    /** The Delta table's, with the columns in the order of the table that is brought up to date. */
    private TableDefinition definition;

    private @Nullable Spares spares;

    /** By these vacuum finds the copies of an import that does not commit. */
    private final Queue<String> noteNames = new ConcurrentLinkedQueue<>();

    /**
     * The table afterwards, how many adds and removes this run committed, and the rules for writers that it lacks.
     *
     * @param outlastsVacuum whether the table has a link or a copy of each imported file
     */
    public record Result(
            long version,
            long deltaVersion,
            long liveFiles,
            long adds,
            long removes,
            List<String> unenforcedRules,
            boolean outlastsVacuum) {
        Result outlastingVacuum(boolean outlasts) {
            return new Result(version, deltaVersion, liveFiles, adds, removes, unenforcedRules, outlasts);
        }
    }

    private DeltaImport(Store source, @Nullable ZoneId writerZone, Resources resources, LongConsumer progress) {
        this.source = source;
        this.times = new PartitionTimes(writerZone);
        this.resources = resources;
        this.progress = progress;
        log = new LogListing(source);
        List<LogFile> checkpoint = LogFile.ofCheckpoint(source, log.checkpoint());
        List<LogFile> commits = LogFile.ofCommits(source, log.commitsAfterCheckpoint());
        wholeLog = new ArrayList<>(checkpoint);
        wholeLog.addAll(commits);
        mark = LogMark.of(source, log.newestFile());
        header = new TableHeader(checkpoint, commits);
        definition = header.definition(source.location());
    }

    /**
     * Creates the table, or brings it up to date.
     *
     * @param source the Delta table's folder, which is only read
     * @param writerZone that of timestamp partition values without an offset, which are refused if it is null
     * @param mayCopy whether the table gets copies of the files that it cannot link
     * @param progress told how many more actions are sorted
     */
    public static Result run(
            Store source,
            @Nullable ZoneId writerZone,
            boolean mayCopy,
            Store store,
            String name,
            Resources resources,
            LongConsumer progress) {
        ImportedTable.requireApart(source, store, name);
        try (Ledger ledger = Ledger.embedded(store, resources)) {
            Supplier<DeltaImport> newest = () -> new DeltaImport(source, writerZone, resources, progress);
            Function<Table, Spares> spares = table -> new Spares(source, table, mayCopy, resources);
            if (ledger.tablesNamed(name).contains(name)) {
                return update(ledger.table(name), source, null, newest, spares);
            }
            DeltaImport first = newest.get();
            Table created = ledger.create(name, first.definition);
            return ImportedTable.fillOrDrop(created, source, () -> update(created, source, first, newest, spares));
        }
    }

    /** @param first the first attempt, if Delta's log has been read for it */
    private static Result update(
            Table table,
            Store source,
            @Nullable DeltaImport first,
            Supplier<DeltaImport> newest,
            Function<Table, Spares> newSpares) {
        TableInfo info = table.describe(At.newest());
        ImportedTable.requireFrom(source, table.name(), info);
        for (int attempt = 1; ; attempt++) {
            // Whatever Delta's log has become, the table still needs its files.
            try (Spares spares = newSpares.apply(table)) {
                spares.keepEarlier();
                Result result = (first != null && attempt == 1 ? first : newest.get()).update(table, spares);
                if (first != null || result.outlastsVacuum() || result.removes() == 0) {
                    return result;
                }
                // The files that had no spares may have left the table.
                try (Spares again = newSpares.apply(table)) {
                    again.keepEarlier();
                    return result.outlastingVacuum(again.isRecorded());
                }
            } catch (Overtaken overtaken) {
                if (attempt == ATTEMPTS) {
                    throw LedgerlineException.conflict(
                            overtaken.detail(), lastCommit(table).version());
                }
            }
        }
    }

    private Result update(Table table, Spares spares) {
        TableInfo before = table.describe(At.newest());
        long imported = importedVersion(table, before);
        this.spares = spares;
        spares.begin();
        definition = inOrderOf(before.schema());
        if (!isFollowing(table)) {
            return followCompactions(table, before, imported);
        }
        List<Field> newColumns = ImportedTable.newColumns(TITLE, definition, table.name(), before.definition());
        boolean goesOn =
                imported >= 0 && LogMark.holds(source, lastCommit(table).author());
        if (goesOn && imported == log.newestVersion()) {
            noteIfIntact(table, false);
            spares.settle(paths -> false);
            return unchanged(before, imported);
        }
        Change change =
                imported < 0 ? sortFirst(table) : sortDifference(goesOn ? log.commitsAfter(imported) : null, table);
        spares.settle(this::wereRemovedSince);
        CommitOptions options = CommitOptions.NONE.withOperation(OPERATION);
        long version = before.version();
        if (!newColumns.isEmpty()
                || !definition.retention().equals(before.definition().retention())) {
            version =
                    table.adopt(new TableChange(newColumns, definition.retention()), options.withVersion(version + 1));
        }
        options = options.withAuthor(mark).withVersion(version + 1);
        // With an epoch that the table has, the commit would be skipped.
        version = adopt(
                table,
                change,
                imported == log.newestVersion() ? options : options.withEpoch(app(), log.newestVersion()));
        Result result = resultOf(table, version, change);
        noteIfIntact(
                table,
                imported < 0
                        || (change.removeCount() == 0
                                && new IntactNotes(table.folder()).wasIntactAt(source, imported)));
        return result;
    }

    /** With no other commit in the way, a conflict comes from vacuum, which may have deleted a spare. */
    private static long adopt(Table table, Change change, CommitOptions options) {
        try {
            return table.adopt(change, options);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.CONFLICT
                    && Objects.equals(options.version(), lastCommit(table).version() + 1)) {
                throw new Overtaken(e.detail());
            }
            throw e;
        }
    }

    /** Whether Delta has removed all these files since its log was listed. It may have, if those commits are gone. */
    private boolean wereRemovedSince(Set<String> paths) {
        List<String> later = new LogListing(source).commitsAfter(log.newestVersion());
        Set<String> left = new HashSet<>(paths);
        for (LogFile commit : LogFile.ofCommits(source, later == null ? List.of() : later)) {
            commit.read(LogFile.Detail.FILES, (kind, fields) -> {
                FileAction action = FileAction.of(kind, fields, source.location());
                if (!action.isAdd()) {
                    left.remove(action.path());
                }
            });
        }
        return later == null || left.isEmpty();
    }

    /** The history tells where an earlier release or a killed import left no note. */
    private void noteIfIntact(Table table, boolean isKnownIntact) {
        if (source.isRemote() && (isKnownIntact || hasNeverRemoved(table))) {
            new IntactNotes(table.folder()).noteIntact(source, log.newestVersion());
        }
    }

    /** Version 1 removes only files that the table never had. */
    private static boolean hasNeverRemoved(Table table) {
        List<CommitInfo> commits = table.history(Long.MAX_VALUE, OLD_COMMITS);
        return commits.get(commits.size() - 1).version() <= 1
                && commits.stream().allMatch(commit -> commit.version() <= 1 || commit.removed() == 0);
    }

    /**
     * Exchanges the files that Delta has compacted for its new ones, unless the table keeps spares and so needs none of
     * them. That changes no row, and so undoes no commit.
     */
    private Result followCompactions(Table table, TableInfo before, long imported) {
        String name = "The table '" + table.name() + "' ";
        if (imported == log.newestVersion() && mark.equals(lastCommit(table).author())) {
            return resultOf(table, before.version(), Change.EMPTY);
        }
        List<String> commits = imported < 0 ? null : log.commitsAfter(imported);
        Compactions compactions = new Compactions(LogFile.ofCommits(source, commits == null ? List.of() : commits));
        if (!compactions.onlyMoveRows()) {
            throw ImportedTable.hasOwnCommits(table.name(), before);
        }
        if (spares().isRecorded()) {
            return unchanged(before, imported);
        }
        if (compactions.changesMetadata() && !hasColumnsAsImported(table)) {
            ImportedTable.requireKept(TITLE, definition, table.name(), before.definition());
        }
        requireStored(before.schema(), definition.schema(), before);
        definition = before.definition();
        List<MaskedRun> held = table.read(At.version(before.version())).files();
        Change change = difference(table, held, true, sort -> sort.run(compactions.moves(), List.of(), Long.MIN_VALUE));
        if (change.addCount() == 0
                || change.removeCount() != compactions.replacedBy(change.addCount())
                || hasMovedAnyOf(compactions, table, held)) {
            throw LedgerlineException.conflict(
                    name
                            + "has commits of its own, and has changed or removed a file that Delta has compacted since, so"
                            + " Delta's new files would bring rows back. Stop Delta's VACUUM, and run the import without --no-copies.",
                    before.version());
        }
        keepNewFiles(compactions.moves());
        CommitOptions options = CommitOptions.NONE
                .withOperation("follow compaction")
                .withAuthor(mark)
                .withVersion(before.version() + 1)
                .withSchemaVersion(before.version())
                .withEpoch(app(), log.newestVersion());
        return resultOf(table, table.commit(change, options), change);
    }

    /** Delta's new files hold only its own columns, while those that they replace may hold any. */
    private static void requireStored(List<Field> fields, List<Field> inDelta, TableInfo info) {
        for (Field field : fields) {
            Field stored = inDelta.stream()
                    .filter(other -> other.physicalName().equalsIgnoreCase(field.physicalName()))
                    .findAny()
                    .orElseThrow(() -> LedgerlineException.conflict(
                            "Delta's compacted files lack the table's column '" + field.name()
                                    + "', so following them could empty it. Run the import without --no-copies while"
                                    + " Delta still has the earlier files, or else drop that column.",
                            info.version()));
            requireStored(
                    DataFiles.fieldsIn(field.type()).toList(),
                    DataFiles.fieldsIn(stored.type()).toList(),
                    info);
        }
    }

    private Result unchanged(TableInfo table, long imported) {
        return new Result(
                table.version(),
                imported,
                table.liveFiles(),
                0,
                0,
                header.rulesForWriters(definition),
                spares().isRecorded());
    }

    /** Whether a commit has given one of the replaced files other partition values. */
    private boolean hasMovedAnyOf(Compactions compactions, Table table, List<MaskedRun> held) {
        return compare(
                table,
                held,
                true,
                sort -> sort.removedBy(compactions.moves()),
                (difference, sorted, runs) -> difference.hasMovedAnyOf(sorted.adds(), runs));
    }

    /** Only once the table is known to take them: vacuum never finds the spare of a file that was refused. */
    private void keepNewFiles(List<LogFile> commits) {
        Replay replay = new Replay(commits, resources);
        replay.reconcile(List.of(), path -> {});
        for (int commit = 0; commit < commits.size(); commit++) {
            replay.forEachNewest(commit, action -> {
                if (action.isAdd() && action.deleted() == null) {
                    spares().keep(action.path());
                }
            });
        }
        spares().settle(this::wereRemovedSince);
    }

    /** Whether Delta's columns are those of the table's last import. False if that version has expired. */
    private boolean hasColumnsAsImported(Table table) {
        List<CommitInfo> page = table.history(Long.MAX_VALUE, OLD_COMMITS);
        for (; !page.isEmpty(); page = table.history(page.get(page.size() - 1).version(), OLD_COMMITS)) {
            for (CommitInfo commit : page) {
                if (commit.kind() == CommitKind.IMPORT && LogMark.isMark(commit.author())) {
                    List<Field> then =
                            table.describe(At.version(commit.version())).schema();
                    return shapeOf(then).equals(shapeOf(inOrderOf(then).schema()));
                }
            }
        }
        return false;
    }

    /** A commit whose epoch the table has reached meanwhile is skipped, and is told the newest version. */
    private Result resultOf(Table table, long version, Change change) {
        TableInfo after = table.describe(At.version(version));
        if (!mark.equals(table.history(version + 1, 1).get(0).author())) {
            throw LedgerlineException.conflict(
                    "Another import into '" + table.name() + "' has overtaken this one, which committed no files.",
                    version);
        }
        if (!noteNames.isEmpty()) {
            new WriteNotes(table.folder(), resources.platform()).withdraw(List.copyOf(noteNames));
        }
        return new Result(
                version,
                log.newestVersion(),
                after.liveFiles(),
                change.addCount(),
                change.removeCount(),
                header.rulesForWriters(definition),
                spares().isRecorded());
    }

    private Spares spares() {
        return Objects.requireNonNull(spares);
    }

    private Change sortFirst(Table table) {
        try (ChangeBuilder builder = table.newChange(ActionSchema.ofDeltaLog(definition))) {
            long expiry =
                    resources.platform().nowMillis() - definition.retention().toMillis();
            return sortInto(builder, table, spares()::keep)
                    .run(wholeLog, table.read(At.newest()).files(), expiry);
        }
    }

    /** @param newCommits null to replay the whole log */
    private Change sortDifference(@Nullable List<String> newCommits, Table table) {
        List<MaskedRun> held = table.read(At.newest()).files();
        return difference(
                table,
                held,
                false,
                sort -> newCommits == null
                        ? sort.run(wholeLog, held, Long.MAX_VALUE)
                        : sort.run(LogFile.ofCommits(source, newCommits), List.of(), Long.MIN_VALUE));
    }

    private Change difference(
            Table table, List<MaskedRun> held, boolean onlyMovesRows, Function<LogSort, Change> actions) {
        return compare(table, held, onlyMovesRows, actions, Difference::of);
    }

    private interface Comparison<T> {
        T of(Difference difference, Change sorted, Runs runs);
    }

    private <T> T compare(
            Table table,
            List<MaskedRun> held,
            boolean onlyMovesRows,
            Function<LogSort, Change> actions,
            Comparison<T> comparison) {
        try (Spill spill = resources.disk().newSpill()) {
            Runs runs = new Runs(spill, resources);
            Change sorted;
            // The table may have widened a column, and Delta not.
            ActionSchema schema = ActionSchema.ofDeltaLog(definition).forUnstatedVersion();
            try (ChangeBuilder builder = new ChangeBuilder(schema, runs, 0, resources)) {
                sorted = actions.apply(sortInto(builder, table, onlyMovesRows ? path -> {} : spares()::keep));
            }
            return comparison.of(
                    new Difference(definition, held, table::newRun, new Workers(resources).bytesEach(), onlyMovesRows),
                    sorted,
                    runs);
        }
    }

    private LogSort sortInto(ChangeBuilder builder, Table table, Consumer<String> link) {
        WriteNotes notes = new WriteNotes(table.folder(), resources.platform());
        String tableId = table.describe(At.newest()).id();
        DataFiles dataFiles = new DataFiles(
                source,
                table.folder(),
                link,
                copy -> noteNames.addAll(notes.write(tableId, List.of(copy), WriteNotes.Author.IMPORT)),
                definition,
                header.mapsColumnsById(),
                new Workers(resources).bytesEach() / 2);
        return new LogSort(definition, dataFiles, times, builder, resources, progress);
    }

    /**
     * The Delta version that the table holds, or -1.
     */
    private long importedVersion(Table table, TableInfo info) {
        String name = "The table '" + table.name() + "' ";
        long imported = info.epochs().getOrDefault(app(), -1L);
        if ((imported < 0 && !info.epochs().isEmpty()) || imported > log.newestVersion()) {
            throw conflict(name + "came from a Delta table that has been replaced or rolled back since.", info);
        }
        return imported;
    }

    private TableDefinition inOrderOf(List<Field> known) {
        return ImportedTable.inOrderOf(known, definition);
    }

    private String app() {
        return "delta:" + header.tableId();
    }
}
