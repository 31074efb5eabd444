package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.backup.Mirror;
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
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ForeignFooter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table hold the files of a {@link FileSource}, in one commit. The first pass reads the footers of those that it
 * lacks, and writes nothing to the store. The second links or copies each, and never replaces a stored file. See journal/ways-in.md.
 */
public final class FileImport {
    /** Two batches last longer than a slow request. */
    private static final int BATCH_FILES = 4_000;

    private static final Pattern TWICE = Pattern.compile("('.*') appears twice");
    private static final Map<String, String> PLANS_NAME_LINKS = Map.of(SpareRoot.REUSES_NAMES, "true");

    private final FileSource source;
    private final SourceFiles files;
    private final Store root;
    private final boolean mayCopy;
    private final Resources resources;
    private final Phases phases;
    private final Survey survey;
    private final WaitingThreads threads;
    private final List<String> noteNames = new ArrayList<>();
    private HeldFiles held = new HeldFiles(List.of());
    private HeldFiles removed = held;
    private String heldTableId = "";
    private long copies;
    private long filesWithoutBounds;

    /** The live files that lie under the root. */
    private long originals;

    /** Whether the table's files were judged by the source's present terms, so that their footers need not be read. */
    private boolean trustsHeld;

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
        return create(ledger, name, newDefinition());
    }

    private TableDefinition newDefinition() {
        TableDefinition definition = source.definition().withRoot(root.location());
        Map<String, String> properties = new HashMap<>(definition.properties());
        properties.putAll(PLANS_NAME_LINKS);
        return definition.withProperties(properties);
    }

    private Result create(Ledger ledger, String name, TableDefinition definition) {
        Table table = ledger.create(name, definition.requiringFiles(true));
        return ImportedTable.fillOrDrop(table, root, () -> commit(table, 0, definition, List.of()));
    }

    private Result goOn(Ledger ledger, Table table) {
        TableInfo before = table.describe(At.newest());
        ImportedTable.requireFrom(root, table.name(), before);
        if (SpareRoot.reusesNames(before.definition())) {
            // Even if this import is refused, since an earlier one may have linked files that can be written into.
            try (Spares spares = new Spares(root, table, mayCopy, resources)) {
                spares.separate(path -> !mayStay(path));
            }
        }
        if (before.version() == 0) {
            return resume(ledger, table, before.definition());
        } else if (!ImportedTable.isFollowing(table)) {
            throw ImportedTable.hasOwnCommits(table.name(), before);
        }
        String author =
                String.valueOf(table.history(before.version() + 1, 1).get(0).author());
        if (!(author + " ").startsWith(source.identity() + " ")) {
            throw ImportedTable.conflict(
                    "The table '" + table.name() + "' was not imported from this " + source.title() + ".", before);
        }
        trustsHeld = author.equals(identityAndTerms());
        source.follow(before.definition());
        held = new HeldFiles(table.read(At.version(before.version())).files());
        removed = new HeldFiles(table.vacuum().removalRecords());
        heldTableId = before.id();
        readFooters();
        TableDefinition definition = ImportedTable.inOrderOf(before.schema(), source.definition());
        List<Field> added = ImportedTable.newColumns(source.title(), definition, table.name(), before.definition());
        return commit(table, before.version(), before.definition().gaining(added, before.id()), added);
    }

    /** The author of a commit whose files have all been judged by these terms. */
    private String identityAndTerms() {
        return source.identity() + " " + UUID.nameUUIDFromBytes(source.terms().getBytes(UTF_8));
    }

    /** A killed import has left the table, with the spares and copies that it had made. */
    private Result resume(Ledger ledger, Table table, TableDefinition begun) {
        TableDefinition wanted = ImportedTable.fillOrDrop(table, root, () -> {
            readFooters();
            return newDefinition();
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
        List<File> identified = files.identify(listed, resources.cores());
        List<File> unread = trustsHeld
                ? unheldAmong(identified, file -> file, file -> FileCopy.nameOf(file, Map.of(), heldTableId))
                : identified;
        batches.start(() -> {
            threads.forEach(unread.size(), i -> readFooter(unread.get(i)));
            return () -> done.accept(listed.size());
        });
    }

    /** Notes those that the table holds, as they are or as copies. */
    private <T> List<T> unheldAmong(List<T> all, Function<T, File> fileOf, Function<T, String> copyNameOf) {
        if (held.isEmpty()) {
            return all;
        }
        Map<String, HeldFiles.Entry> entries = held.find(all.stream()
                .flatMap(each -> Stream.of(fileOf.apply(each).path(), copyNameOf.apply(each)))
                .toList());
        List<T> unheld = new ArrayList<>();
        for (T each : all) {
            File file = fileOf.apply(each);
            String copyName = copyNameOf.apply(each);
            HeldFiles.Entry entry = entries.get(copyName);
            HeldFiles.Entry same = entries.get(file.path());
            if (entry == null
                    && same != null
                    && file.deletes().isEmpty()
                    && copyName.equals(FileCopy.nameOf(file, Map.of(), heldTableId))
                    && same.isOf(file)) {
                entry = same;
                originals++;
            }
            if (entry == null) {
                unheld.add(each);
            } else if (!held.meet(entry)) {
                throw listedTwice(files.locationOf(file));
            }
        }
        return unheld;
    }

    private LedgerlineException listedTwice(String file) {
        return LedgerlineException.badRequest(
                "The %s lists %s twice. Nothing was imported. Rewrite that file there first."
                        .formatted(source.title(), file));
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
            boolean hasBounds = footer.layout().origin().hasReliableStatistics();
            survey.add(new Survey.Found(file, described.statistics().toJson(), described.shape(), hasBounds));
        }
    }

    private Result commit(Table table, long readVersion, TableDefinition definition, List<Field> newColumns) {
        Spares spares = new Spares(root, table, mayCopy, resources);
        Change change;
        try (spares;
                Spill spill = resources.disk().newSpill();
                ChangeBuilder builder = table.newChange(ActionSchema.of(definition))) {
            HeldFiles strays = straySpares(spares, definition, new Runs(spill, resources));
            spares.keepLacking(this::mayStay);
            spares.begin();
            LongConsumer done = phases.begin("Securing files", survey.count());
            String tableId = table.describe(At.newest()).id();
            FileCopy copier = new FileCopy(source, table.folder(), tableId, definition, resources, threads);
            survey.forEachBatch(BATCH_FILES, batch -> {
                List<Survey.Found> unheld = unheldAmong(batch, Survey.Found::file, copier::nameOf);
                filesWithoutBounds +=
                        unheld.stream().filter(found -> !found.hasBounds()).count();
                addCopies(addOriginals(unheld, copier, spares, strays, builder), table, copier, builder);
                done.accept(batch.size());
            });
            held.forEachUnmet(builder::remove);
            strays.forEachUnmet(path -> builder.remove(path, false));
            spares.settle(paths -> false);
            change = inSourcesTerms(builder::finish);
        }
        CommitOptions options = CommitOptions.NONE.withOperation(ImportedTable.OPERATION);
        long version = readVersion;
        Map<String, @Nullable String> properties = new HashMap<>();
        if (!SpareRoot.reusesNames(definition)) {
            properties.putAll(PLANS_NAME_LINKS);
        }
        if (!newColumns.isEmpty() || !properties.isEmpty()) {
            version = table.adopt(
                    new TableChange(newColumns, null, properties),
                    options.withAuthor(source.identity()).withVersion(version + 1));
        }
        if (readVersion == 0 || change.addCount() + change.removeCount() > 0) {
            version = table.adopt(change, options.withAuthor(identityAndTerms()).withVersion(version + 1));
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
                filesWithoutBounds,
                spares.isRecorded() || originals == 0);
    }

    /** The spares that a killed import has left. Vacuum and erasure find one only if the log has its path, if only as removed. */
    private HeldFiles straySpares(Spares spares, TableDefinition definition, Runs runs) {
        try (ChangeBuilder strays = new ChangeBuilder(definition, runs, 0, resources)) {
            spares.forEachPage(page -> {
                Set<String> taken = takenAmong(page);
                page.stream().filter(path -> !taken.contains(path)).forEach(strays::remove);
            });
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

    /** Whether an entry may name the file under the root. A link shares every write, which only --no-copies accepts. */
    private boolean mayStay(String path) {
        return !source.mayWriteAgain(path) || (!mayCopy && FileSource.hasRandomName(path));
    }

    /** Returns those that need a copy instead. */
    private List<Survey.Found> addOriginals(
            List<Survey.Found> batch, FileCopy copier, Spares spares, HeldFiles strays, ChangeBuilder builder) {
        Set<String> taken = takenAmong(pathsOf(batch));
        Map<String, HeldFiles.Entry> left = strays.find(pathsOf(batch));
        boolean[] stays = new boolean[batch.size()];
        threads.forEach(stays.length, i -> {
            File file = batch.get(i).file();
            if (copier.isNeededBy(batch.get(i)) || taken.contains(file.path()) || !mayStay(file.path())) {
                return;
            }
            stays[i] = spares.link(file.path()) || (!left.containsKey(file.path()) && spares.doWithout(file.path()));
            if (stays[i] && !root.isRemote()) {
                ForeignFiles.makeDurableIfNew(root, file.path());
                files.requireUnmodified(file);
            }
        });
        List<Survey.Found> rest = new ArrayList<>();
        for (int i = 0; i < stays.length; i++) {
            File file = batch.get(i).file();
            if (stays[i]) {
                Optional.ofNullable(left.get(file.path())).ifPresent(strays::meet);
                JsonBuffer line =
                        lineOf(file.path(), file.size(), file, batch.get(i).stats());
                feed(line.raw(",\"root\":").string(root.location()), builder);
                originals++;
            } else {
                rest.add(batch.get(i));
            }
        }
        return rest;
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
        List<FileCopy.Made> all = copier.make(batch);
        for (int i = 0; i < all.size(); i++) {
            FileCopy.Made made = all.get(i);
            if (FileStatistics.rowsIn(made.stats()) > 0) {
                JsonBuffer line = lineOf(made.path(), made.size(), batch.get(i).file(), made.stats());
                feed(line.raw(",\"crc32c\":").number(made.crc32c()), builder);
                copies++;
            } else {
                table.folder().delete(List.of(made.path()));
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
        inSourcesTerms(() -> {
            builder.feed(line.raw("}}\n").array(), 0, line.size());
            return builder;
        });
    }

    /** The number of a line that the user never saw would mislead. */
    private <T> T inSourcesTerms(Supplier<T> step) {
        try {
            return step.get();
        } catch (LedgerlineException e) {
            Matcher twice = TWICE.matcher(e.detail());
            if (twice.find()) {
                throw listedTwice(twice.group(1));
            }
            String detail =
                    e.detail().replaceFirst("^Refused at line \\d+", "A file of the " + source.title() + " is refused");
            throw e.code() == ErrorCode.BAD_REQUEST ? new LedgerlineException(e.code(), detail, e) : e;
        }
    }
}
