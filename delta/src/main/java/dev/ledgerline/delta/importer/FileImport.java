package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.backup.Mirror;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.disk.ForeignFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.delta.log.Workers;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ForeignFooter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a table hold the files of a {@link FileSource}, in one commit. The first pass reads the footers of those that it
 * lacks, and writes nothing to the store. The second gives each file its spare or its copy. See journal/ways-in.md.
 */
public final class FileImport {
    /** Two batches last longer than a slow request. */
    private static final int BATCH_FILES = 4_000;

    private static final Pattern RANDOM_ID = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

    private final FileSource source;
    private final SourceFiles files;
    private final Store root;
    private final boolean mayCopy;
    private final Resources resources;
    private final Phases phases;
    private final Survey survey;
    private final WaitingThreads threads;
    private final List<String> noteNames = new ArrayList<>();
    private final AtomicLong filesWithoutBounds = new AtomicLong();
    private HeldFiles held = new HeldFiles(List.of());
    private HeldFiles removed = held;
    private String heldTableId = "";
    private long copies;

    /** Without them, a read would take a later file of such a name for the table's, and not fail. */
    private volatile boolean needsCopies;

    /** Hears how the work gets on. Thread-safe. */
    public interface Phases {
        /**
         * Returns what is told how many more files are done.
         *
         * @param files 0 if it is not known
         */
        LongConsumer begin(String work, long files);
    }

    /**
     * The table afterwards, and what this run did.
     *
     * @param copies the adds that are the table's own copies
     * @param filesWithoutBounds the adds whose writer's statistics are not believed
     * @param outlastsSource whether the table has a link or a copy of each imported file
     */
    public record Result(
            long version,
            long liveFiles,
            long adds,
            long removes,
            long copies,
            long filesWithoutBounds,
            boolean outlastsSource) {}

    private FileImport(FileSource source, boolean mayCopy, Resources resources, Phases phases, Survey survey) {
        this.source = source;
        this.files = new SourceFiles(source);
        this.root = source.root();
        this.mayCopy = mayCopy;
        this.resources = resources;
        this.phases = phases;
        this.survey = survey;
        threads = new WaitingThreads(
                resources.platform(),
                root.isRemote()
                        ? Mirror.REQUESTS_AT_ONCE
                        : 2 * resources.cores().count());
    }

    /**
     * Creates the table, or brings it up to date.
     *
     * @param mayCopy whether the table gets copies of the files that it cannot link
     */
    public static Result run(
            FileSource source, boolean mayCopy, Store store, String name, Resources resources, Phases phases) {
        ImportedTable.requireApart(source.root(), store, Ledger.requireName(name));
        try (Ledger ledger = Ledger.embedded(store, resources);
                Survey survey = new Survey(resources.disk().newSpill())) {
            FileImport work = new FileImport(source, mayCopy, resources, phases, survey);
            return ledger.tablesNamed(name).contains(name)
                    ? work.goOn(ledger, ledger.table(name))
                    : work.begin(ledger, name);
        }
    }

    private Result begin(Ledger ledger, String name) {
        readFooters();
        return create(ledger, name, source.definition().withRoot(root.location()));
    }

    private Result create(Ledger ledger, String name, TableDefinition definition) {
        Table table = ledger.create(name, definition);
        return ImportedTable.fillOrDrop(table, root, () -> commit(table, 0, definition, List.of()));
    }

    private Result goOn(Ledger ledger, Table table) {
        TableInfo before = table.describe(At.newest());
        ImportedTable.requireFrom(root, table.name(), before);
        if (before.version() == 0) {
            return resume(ledger, table, before.definition());
        } else if (!ImportedTable.isFollowing(table)) {
            throw ImportedTable.hasOwnCommits(table.name(), before);
        } else if (!source.identity().equals(ImportedTable.lastCommit(table).author())) {
            throw ImportedTable.conflict(
                    "The table '" + table.name() + "' was not imported from this " + source.title() + ".", before);
        }
        source.follow(before.definition());
        held = new HeldFiles(table.read(At.version(before.version())).files());
        removed = new HeldFiles(table.vacuum().removalRecords());
        heldTableId = before.id();
        readFooters();
        TableDefinition definition = ImportedTable.inOrderOf(before.schema(), source.definition());
        List<Field> added = ImportedTable.newColumns(source.title(), definition, table.name(), before.definition());
        return commit(table, before.version(), before.definition().gaining(added, before.id()), added);
    }

    /** A killed import has left the table, with the spares and copies that it had made. */
    private Result resume(Ledger ledger, Table table, TableDefinition begun) {
        TableDefinition wanted = ImportedTable.fillOrDrop(table, root, () -> {
            readFooters();
            return source.definition().withRoot(root.location());
        });
        if (wanted.schema().equals(begun.schema()) && wanted.partitionBy().equals(begun.partitionBy())) {
            return ImportedTable.fillOrDrop(table, root, () -> commit(table, 0, begun, List.of()));
        }
        ImportedTable.drop(table, root);
        return create(ledger, table.name(), wanted);
    }

    private void readFooters() {
        LongConsumer done = phases.begin("Reading footers", 0);
        List<File> listed = new ArrayList<>();
        try (Overlapping batches = new Overlapping(resources.cores())) {
            source.forEachFile(file -> {
                listed.add(file);
                if (listed.size() == BATCH_FILES) {
                    startReading(List.copyOf(listed), batches, done);
                    listed.clear();
                }
            });
            startReading(listed, batches, done);
            batches.finish();
        }
    }

    private void startReading(List<File> listed, Overlapping batches, LongConsumer done) {
        List<File> unheld = unheldAmong(listed);
        batches.start(() -> {
            threads.forEach(unheld.size(), i -> readFooter(unheld.get(i)));
            return () -> done.accept(listed.size());
        });
    }

    /** Notes those that the table holds, as they are or as copies. */
    private List<File> unheldAmong(List<File> listed) {
        if (held.isEmpty()) {
            return listed;
        }
        Map<String, HeldFiles.Entry> entries = held.find(listed.stream()
                .flatMap(file -> Stream.of(file.path(), FileCopy.nameOf(file, heldTableId)))
                .toList());
        List<File> unheld = new ArrayList<>();
        for (File file : listed) {
            HeldFiles.Entry copy = entries.get(FileCopy.nameOf(file, heldTableId));
            HeldFiles.Entry same = entries.get(file.path());
            if (copy != null) {
                held.meet(copy);
            } else if (same != null
                    && file.deletes().isEmpty()
                    && same.size() == file.size()
                    && same.modificationTime() == file.modificationTime()) {
                held.meet(same);
            } else {
                unheld.add(file);
            }
        }
        return unheld;
    }

    private void readFooter(File file) {
        ForeignFooter footer = files.reading(
                file,
                bytes -> new ForeignFooter(bytes, column -> file.partitionValues().keySet().stream()
                        .anyMatch(column::equalsIgnoreCase)));
        if (file.rows() >= 0 && file.rows() != footer.rows()) {
            throw LedgerlineException.badRequest("%s has %d rows, and the %s says %d. Nothing was imported."
                    .formatted(files.locationOf(file), footer.rows(), source.title(), file.rows()));
        }
        FileSource.Described described = source.describe(file, footer);
        if (footer.rows() > 0) {
            if (mayBeWrittenAgain(file)) {
                needsCopies = true;
            }
            survey.add(new Survey.Found(file, described.statistics().toJson(), described.shape()));
            filesWithoutBounds.addAndGet(footer.layout().origin().hasReliableStatistics() ? 0 : 1);
        }
    }

    private Result commit(Table table, long readVersion, TableDefinition definition, List<Field> newColumns) {
        Spares spares = new Spares(root, table, mayCopy || needsCopies, resources);
        Change change;
        try (spares;
                Spill spill = resources.disk().newSpill();
                ChangeBuilder builder = table.newChange(ActionSchema.of(definition))) {
            HeldFiles strays = straySpares(table, definition, new Runs(spill, resources));
            spares.keepEarlier();
            spares.begin();
            LongConsumer done = phases.begin("Securing files", survey.count());
            String tableId = table.describe(At.newest()).id();
            FileCopy copier =
                    new FileCopy(source, table.folder(), tableId, definition, new Workers(resources).bytesEach() / 2);
            survey.forEachBatch(BATCH_FILES, batch -> {
                Set<String> taken = takenAmong(pathsOf(batch));
                Map<Boolean, List<Survey.Found>> byNeed = batch.stream()
                        .collect(Collectors.partitioningBy(found -> copier.isNeededBy(found)
                                || taken.contains(found.file().path())));
                List<Survey.Found> originals = byNeed.getOrDefault(false, List.of());
                strays.find(pathsOf(originals)).values().forEach(strays::meet);
                addOriginals(originals, spares, builder);
                addCopies(byNeed.getOrDefault(true, List.of()), table, copier, builder);
                done.accept(batch.size());
            });
            held.forEachUnmet(builder::remove);
            strays.forEachUnmet(path -> builder.remove(path, false));
            spares.findAbsent().ifPresent(location -> {
                throw files.changed(location);
            });
            spares.settle(paths -> false);
            if (source.reusesNames() && (!root.isRemote() || !table.folder().isRemote())) {
                // Only within S3 is a copy tied to the file whose footer was read.
                survey.forEachBatch(
                        BATCH_FILES,
                        batch -> threads.forEach(
                                batch.size(),
                                i -> files.requireUnchanged(batch.get(i).file())));
            }
            change = builder.finish();
        }
        CommitOptions options =
                CommitOptions.NONE.withOperation(ImportedTable.OPERATION).withAuthor(source.identity());
        long version = readVersion;
        if (!newColumns.isEmpty()) {
            version = table.adopt(new TableChange(newColumns, null), options.withVersion(version + 1));
        }
        if (readVersion == 0 || change.addCount() + change.removeCount() > 0) {
            version = table.adopt(change, options.withVersion(version + 1));
        }
        if (!noteNames.isEmpty()) {
            new WriteNotes(table.folder(), resources.platform()).withdraw(noteNames);
        }
        long liveFiles = table.describe(At.version(version)).liveFiles();
        return new Result(
                version,
                liveFiles,
                change.addCount(),
                change.removeCount(),
                copies,
                filesWithoutBounds.get(),
                spares.isRecorded() || liveFiles == copies);
    }

    /** The spares that a killed import has left. Vacuum and erasure find one only if the log has its path, if only as removed. */
    private HeldFiles straySpares(Table table, TableDefinition definition, Runs runs) {
        Store spares = new SpareFolder(table.folder(), root.location()).store();
        try (ChangeBuilder strays = new ChangeBuilder(definition, runs, 0, resources)) {
            List<String> page = spares.list("", "", BATCH_FILES);
            for (; !page.isEmpty(); page = spares.list("", page.get(page.size() - 1), BATCH_FILES)) {
                Set<String> taken = takenAmong(page);
                page.stream().filter(path -> !taken.contains(path)).forEach(strays::remove);
            }
            return new HeldFiles(strays.finish().removes().stream()
                    .map(run -> MaskedRun.whole(runs.open(run)))
                    .toList());
        }
    }

    private static List<String> pathsOf(List<Survey.Found> batch) {
        return batch.stream().map(found -> found.file().path()).toList();
    }

    /** The paths under which some version of the table may have another file, whose spare must stay. */
    private Set<String> takenAmong(List<String> paths) {
        Set<String> taken = new HashSet<>(held.find(paths).keySet());
        taken.addAll(removed.find(paths).keySet());
        return taken;
    }

    /** A link would change with the file. Writers that put a random id into each name never use one again. */
    private boolean mayBeWrittenAgain(File file) {
        return source.reusesNames()
                && !RANDOM_ID
                        .matcher(file.path().substring(file.path().lastIndexOf('/') + 1))
                        .find();
    }

    private static Store.Dated datedOf(File file) {
        return new Store.Dated(file.path(), OptionalLong.empty(), file.tag(), file.size());
    }

    private void addOriginals(List<Survey.Found> batch, Spares spares, ChangeBuilder builder) {
        if (root.isRemote()) {
            batch.forEach(found -> spares.keep(datedOf(found.file()), false));
        } else {
            threads.forEach(batch.size(), i -> {
                File file = batch.get(i).file();
                ForeignFiles.makeDurableIfNew(root, file.path());
                spares.keep(datedOf(file), !mayBeWrittenAgain(file));
            });
        }
        for (Survey.Found found : batch) {
            File file = found.file();
            JsonBuffer line = lineOf(file.path(), file.size(), file, found.stats());
            feed(line.raw(",\"root\":").string(root.location()), builder);
        }
    }

    /** By the notes, vacuum finds the copies of an import that does not commit. */
    private void addCopies(List<Survey.Found> batch, Table table, FileCopy copier, ChangeBuilder builder) {
        if (batch.isEmpty()) {
            return;
        }
        noteNames.addAll(new WriteNotes(table.folder(), resources.platform())
                .write(
                        table.describe(At.newest()).id(),
                        batch.stream()
                                .flatMap(found -> copier.namesFor(found).stream())
                                .toList(),
                        WriteNotes.Author.IMPORT));
        FileCopy.Made[] made = new FileCopy.Made[batch.size()];
        new Workers(resources).run(made.length, draw -> {
            for (int i = draw.getAsInt(); i >= 0; i = draw.getAsInt()) {
                made[i] = copier.make(batch.get(i));
            }
        });
        for (int i = 0; i < made.length; i++) {
            if (FileStatistics.rowsIn(made[i].stats()) > 0) {
                File file = batch.get(i).file();
                feed(lineOf(made[i].path(), made[i].size(), file, made[i].stats()), builder);
                copies++;
            } else {
                table.folder().delete(List.of(made[i].path()));
            }
        }
    }

    private static JsonBuffer lineOf(String path, long size, File file, String stats) {
        return new JsonBuffer(stats.length() + 512)
                .raw("{\"add\":{\"path\":")
                .string(path)
                .raw(",\"size\":")
                .number(size)
                .raw(",\"modificationTime\":")
                .number(Math.max(0, file.modificationTime()))
                .raw(",\"partitionValues\":")
                .raw(Json.toBytes(file.partitionValues()))
                .raw(",\"stats\":")
                .string(stats);
    }

    private void feed(JsonBuffer line, ChangeBuilder builder) {
        try {
            builder.feed(line.raw("}}\n").array(), 0, line.size());
        } catch (LedgerlineException e) {
            // The number of a line that the user never saw would mislead.
            String detail =
                    e.detail().replaceFirst("^Refused at line \\d+", "A file of the " + source.title() + " is refused");
            throw e.code() == ErrorCode.BAD_REQUEST ? new LedgerlineException(e.code(), detail, e) : e;
        }
    }
}
