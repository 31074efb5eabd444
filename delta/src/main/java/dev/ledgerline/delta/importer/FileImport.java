package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.backup.Mirror;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.parquet.ForeignFooter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table hold the files of a {@link FileSource}, in one commit. The first pass reads the footers of those that it
 * lacks, and writes nothing to the store. The second links or copies each. See journal/ways-in.md.
 */
public final class FileImport {
    /** Two batches last longer than a slow request. */
    private static final int BATCH_FILES = 4_000;

    private static final Map<String, String> PLANS_NAME_LINKS = Map.of(SpareRoot.REUSES_NAMES, "true");

    private final FileSource source;
    private final SourceFiles files;
    private final Store root;
    private final boolean mayCopy;
    private final Resources resources;
    private final Phases phases;
    private final Survey survey;
    private final WaitingThreads threads;
    private HeldFiles held = new HeldFiles(List.of());
    private HeldFiles removed = held;
    private String heldTableId = "";
    private long filesWithoutBounds;

    /** The held files that stay, and lie under the root. */
    private long heldOriginals;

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
        String author =
                String.valueOf(table.history(before.version() + 1, 1).get(0).author());
        boolean isBySource = (author + " ").startsWith(source.identity() + " ");
        if (isBySource || SpareRoot.reusesNames(before.definition())) {
            // Even if this import is refused, since an earlier one may have linked files that can be written into.
            try (Spares spares = new Spares(root, table, mayCopy, resources)) {
                spares.separate(path -> !mayStay(path));
            }
        }
        if (before.version() == 0) {
            return resume(ledger, table, before.definition());
        } else if (!ImportedTable.isFollowing(table)) {
            throw ImportedTable.hasOwnCommits(table.name(), before);
        } else if (!isBySource) {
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
                heldOriginals++;
            }
            if (entry == null) {
                unheld.add(each);
            } else if (!held.meet(entry)) {
                throw files.listedTwice(files.locationOf(file));
            }
        }
        return unheld;
    }

    private void readFooter(File file) {
        ForeignFooter footer = files.reading(
                file,
                mayStay(file.path()),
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
        ImportChange added;
        Change change;
        try (spares;
                Spill spill = resources.disk().newSpill();
                ImportChange adding = new ImportChange(
                        source,
                        table,
                        definition,
                        spares,
                        this::mayStay,
                        List.of(held, removed),
                        new Runs(spill, resources),
                        resources,
                        threads)) {
            spares.keepLacking(this::mayStay);
            spares.begin();
            LongConsumer done = phases.begin("Securing files", survey.count());
            survey.forEachBatch(BATCH_FILES, batch -> {
                List<Survey.Found> unheld = unheldAmong(batch, Survey.Found::file, adding::copyNameOf);
                filesWithoutBounds +=
                        unheld.stream().filter(found -> !found.hasBounds()).count();
                adding.add(unheld);
                done.accept(batch.size());
            });
            change = adding.finish(held);
            added = adding;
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
        added.withdrawNotes();
        long liveFiles = table.describe(At.version(version)).liveFiles();
        return new Result(
                version,
                liveFiles,
                change.addCount(),
                change.removeCount(),
                added.copies(),
                filesWithoutBounds,
                spares.isRecorded() || heldOriginals + added.originals() == 0);
    }

    /** Whether an entry may name the file under the root. A link shares every write, which only --no-copies accepts. */
    private boolean mayStay(String path) {
        return !source.mayWriteAgain(path) || (!mayCopy && FileSource.hasRandomName(path));
    }
}
