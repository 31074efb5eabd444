package dev.ledgerline.spark.write;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.staging.WrittenFolder;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.spark.TableRef;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A table's folder, as an executor or the driver writes to it directly. */
public final class TableStore {
    /** Larger runs go to the store, so that what the driver holds grows with the tasks and not with the files. */
    private static final int LARGEST_INLINE_RUN_BYTES = 2 << 10;

    private static final int DELETE_BATCH = 1000;

    /** One budget for all tasks of a JVM, made when first needed. */
    private static final class Shared {
        static final Resources RESOURCES = Resources.temporary(256L << 20, 20L << 30);

        static {
            Runtime.getRuntime().addShutdownHook(new Thread(RESOURCES::close));
        }
    }

    private final TableRef table;
    private final Store folder;
    private final Runs runs;
    private final WriteNotes notes;

    public TableStore(TableRef table) {
        this.table = table;
        this.folder = Stores.open(table.location());
        this.runs = new Runs(Stores.open(table.logLocation()), Shared.RESOURCES);
        this.notes = new WriteNotes(folder, Platform.system());
    }

    /** Lets vacuum find files that are about to be stored, should they never be committed. Returns the notes' names. */
    List<String> note(List<String> paths) {
        return notes.write(table.id(), paths);
    }

    boolean isNoted(String path) {
        return notes.anyLists(table.id(), path);
    }

    void withdraw(List<String> noteNames) {
        notes.withdraw(noteNames);
    }

    /** Copies a data file in, durably. */
    void put(String path, Path local) {
        folder.putFile(path, local);
    }

    void delete(List<String> paths) {
        folder.delete(paths);
    }

    /** Writes the actions that {@code source} gives as runs. */
    public Handle record(Consumer<ChangeBuilder> source) {
        return write(newest -> newest, source);
    }

    /** The same for actions that name these columns, which the table may have changed since. */
    Handle recordBy(TableDefinition columns, Consumer<ChangeBuilder> source) {
        return write(newest -> newest.revision() == columns.revision() ? newest : columns, source);
    }

    private Handle write(UnaryOperator<TableDefinition> columns, Consumer<ChangeBuilder> source) {
        TableInfo now = table.client().describe();
        Change change;
        try (ChangeBuilder builder =
                new ChangeBuilder(columns.apply(now.definition()), runs, now.slot(), Shared.RESOURCES)) {
            source.accept(builder);
            change = builder.finish();
        }
        return new Handle(new Change(
                stored(change.adds(), now.slot()),
                stored(change.removes(), now.slot()),
                change.dataChange(),
                change.digest()));
    }

    private List<RunRef> stored(List<RunRef> refs, long slot) {
        boolean tooLarge = refs.stream().anyMatch(ref -> ref.isInline() && ref.bytes() > LARGEST_INLINE_RUN_BYTES);
        return tooLarge ? merged(refs, slot) : refs;
    }

    /** The same change in one run of adds and one of removes. */
    Handle fold(Change change) {
        long slot = table.client().describe().slot();
        return new Handle(new Change(
                merged(change.adds(), slot), merged(change.removes(), slot), change.dataChange(), change.digest()));
    }

    private List<RunRef> merged(List<RunRef> refs, long slot) {
        List<MaskedRun> inputs =
                refs.stream().map(runs::open).map(MaskedRun::whole).toList();
        return Stream.ofNullable(RunMerger.merge(inputs, runs, slot, 0, Duplicates.REFUSE, Use.COMMIT, Priority.BULK))
                .toList();
    }

    /** Deletes the data files and notes of tasks that will never be committed. Coordinators clear their runs away. */
    public void discard(List<Handle> tasks) {
        List<String> paths = new ArrayList<>();
        addedBy(tasks).forEach(path -> {
            paths.add(path);
            if (paths.size() == DELETE_BATCH) {
                delete(paths);
                paths.clear();
            }
        });
        delete(paths);
        withdraw(Handle.notes(tasks));
    }

    /** Holds all that the tasks add in memory. */
    public List<DataFile> filesOf(List<Handle> tasks, TableDefinition columns) {
        JsonBuffer lines = new JsonBuffer(1 << 12);
        ActionWriter writer = new ActionWriter(columns);
        for (Handle task : tasks) {
            task.change().adds().stream()
                    .map(runs::open)
                    .forEach(run -> writer.planAdds(run, RoaringBitmap.bitmapOfRange(0, run.rows()), false, lines));
        }
        return DataFile.parse(new ByteArrayInputStream(lines.array(), 0, lines.size()));
    }

    WrittenFolder asItIs() {
        return new WrittenFolder(folder);
    }

    WrittenFolder.Paths addedBy(List<Handle> tasks) {
        Consumer<Consumer<String>> files = action -> {
            for (RunRef run :
                    Change.concat(tasks.stream().map(Handle::change).toList()).adds()) {
                for (EntryCursor entries = runs.open(run).entries(); entries.advance(); ) {
                    // An add with a deletion vector names one of the table's live files, which must outlast a failed
                    // commit.
                    if (!RowBatch.hasVector(entries.flags())) {
                        action.accept(entries.path());
                    }
                }
            }
        };
        return new WrittenFolder.Paths(files, Handle.notes(tasks));
    }
}
