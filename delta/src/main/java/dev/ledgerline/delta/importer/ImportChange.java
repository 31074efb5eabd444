package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.disk.ForeignFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.parquet.FileStatistics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Links or copies the files that a table lacks, and gathers their commit. It never replaces a stored file. Not thread-safe. */
final class ImportChange implements AutoCloseable {
    private static final Pattern TWICE = Pattern.compile("('.*') appears twice");

    private final FileSource source;
    private final SourceFiles files;
    private final Store root;
    private final Table table;
    private final TableDefinition definition;
    private final Spares spares;
    private final Predicate<String> mayStay;
    private final List<HeldFiles> known;
    private final Resources resources;
    private final WaitingThreads threads;
    private final FileCopy copier;
    private final HeldFiles strays;
    private final ChangeBuilder builder;
    private final List<String> noteNames = new ArrayList<>();
    private long copies;
    private long originals;

    /**
     * Finds the spares that earlier runs have left.
     *
     * @param mayStay whether an entry may name the file of this path under the root
     * @param known the table's live and removed files
     */
    ImportChange(
            FileSource source,
            Table table,
            TableDefinition definition,
            Spares spares,
            Predicate<String> mayStay,
            List<HeldFiles> known,
            Runs runs,
            Resources resources,
            WaitingThreads threads) {
        this.source = source;
        files = new SourceFiles(source);
        root = source.root();
        this.table = table;
        this.definition = definition;
        this.spares = spares;
        this.mayStay = mayStay;
        this.known = known;
        this.resources = resources;
        this.threads = threads;
        copier =
                new FileCopy(source, table.folder(), table.describe(At.newest()).id(), definition, resources, threads);
        strays = straySpares(runs);
        builder = table.newChange(ActionSchema.of(definition));
    }

    String copyNameOf(Survey.Found found) {
        return copier.nameOf(found);
    }

    void add(List<Survey.Found> batch) {
        addCopies(addOriginals(batch));
    }

    /** @param held those that were not met are removed */
    Change finish(HeldFiles held) {
        held.forEachUnmet(builder::remove);
        strays.forEachUnmet(path -> builder.remove(path, false));
        spares.settle(paths -> false);
        return inSourcesTerms(builder::finish);
    }

    /** Once the change is committed. */
    void withdrawNotes() {
        if (!noteNames.isEmpty()) {
            new WriteNotes(table.folder(), resources.platform()).withdraw(noteNames);
        }
    }

    long copies() {
        return copies;
    }

    /** The adds that lie under the root. */
    long originals() {
        return originals;
    }

    @Override
    public void close() {
        builder.close();
    }

    /** The spares that a killed import has left. Vacuum and erasure find one only if the log has its path, if only as removed. */
    private HeldFiles straySpares(Runs runs) {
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
        Set<String> taken = new HashSet<>();
        known.forEach(entries -> taken.addAll(entries.find(paths).keySet()));
        return taken;
    }

    /** Returns those that need a copy instead. */
    private List<Survey.Found> addOriginals(List<Survey.Found> batch) {
        Set<String> taken = takenAmong(pathsOf(batch));
        Map<String, HeldFiles.Entry> left = strays.find(pathsOf(batch));
        boolean[] stays = new boolean[batch.size()];
        threads.forEach(stays.length, i -> {
            File file = batch.get(i).file();
            if (copier.isNeededBy(batch.get(i)) || taken.contains(file.path()) || !mayStay.test(file.path())) {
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
                feed(line.raw(",\"root\":").string(root.location()));
                originals++;
            } else {
                rest.add(batch.get(i));
            }
        }
        return rest;
    }

    /** By the notes, vacuum finds the copies of an import that does not commit. */
    private void addCopies(List<Survey.Found> batch) {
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
                feed(line.raw(",\"crc32c\":").number(made.crc32c()));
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

    private void feed(JsonBuffer line) {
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
                throw files.listedTwice(twice.group(1));
            }
            String detail =
                    e.detail().replaceFirst("^Refused at line \\d+", "A file of the " + source.title() + " is refused");
            throw e.code() == ErrorCode.BAD_REQUEST ? new LedgerlineException(e.code(), detail, e) : e;
        }
    }
}
