package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.backup.Mirror;
import dev.ledgerline.core.cache.FolderLook;
import dev.ledgerline.core.cache.SpareNotes;
import dev.ledgerline.core.disk.HardLinks;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.KeyMerge;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Links a table's imported files into its {@link SpareRoot}, where they outlast Delta's vacuum, and copies those that
 * cannot be linked. Thread-safe.
 */
final class Spares {
    private static final int COPIES_AT_ONCE = 1000;

    private final Store spareRoot;
    private final SpareNotes notes;
    private final FolderLook originals;
    private final @Nullable HardLinks links;
    private final @Nullable Mirror copies;
    private final Set<String> uncopied = new LinkedHashSet<>();
    private volatile boolean areComplete = true;

    /** Only after Delta's log was listed, so that the files which it names are found. */
    Spares(Store source, Store folder, boolean mayCopy, Resources resources) {
        spareRoot = folder.under(SpareRoot.folderFor(source.location()));
        notes = new SpareNotes(folder);
        originals = FolderLook.at(source);
        links = source.isRemote() || folder.isRemote()
                ? null
                : new HardLinks(Path.of(source.location()), Path.of(spareRoot.location()));
        copies = mayCopy ? new Mirror(source, spareRoot, resources) : null;
    }

    /** Makes up for earlier imports that kept no spares. Older versions need those of the removed files. */
    static void keepEarlier(Store source, Table table, boolean mayCopy, Resources resources) {
        if (source.location().equals(table.describe(At.newest()).root())) {
            new Spares(source, table.folder(), mayCopy, resources).keepAll(table);
        }
    }

    private void keepAll(Table table) {
        if (!notes.areSparesComplete()) {
            table.read(At.newest()).files().forEach(run -> keepAll(run, RowBatch.EXTERNAL));
            table.vacuum().removalRecords().forEach(run -> keepAll(run, 0));
            makeDurable();
            if (areComplete) {
                notes.noteComplete();
            }
        }
        if (copies != null) {
            copyNoted(notes.lacking());
        }
    }

    private void copyNoted(Store lacking) {
        List<String> paths;
        do {
            paths = lacking.list("", "", COPIES_AT_ONCE);
            paths.forEach(this::copy);
            copyTheRest();
            lacking.delete(paths);
        } while (paths.size() == COPIES_AT_ONCE);
    }

    void keep(String path) {
        if (Names.isValid(path)
                && (links == null || !links.link(path))
                && originals.of(path) != FolderLook.Presence.ABSENT) {
            copy(path);
        }
    }

    void makeDurable() {
        copyTheRest();
        if (links != null) {
            links.sync();
        }
    }

    /** For a table that was dropped without files. */
    void discard() {
        List<String> names;
        do {
            names = spareRoot.list("", "", 10_000);
            spareRoot.delete(names);
        } while (!names.isEmpty());
        notes.noteIncomplete();
    }

    boolean areComplete() {
        return notes.areSparesComplete();
    }

    private synchronized void copy(String path) {
        if (copies == null) {
            if (areComplete) {
                notes.noteIncomplete();
                areComplete = false;
            }
        } else if (uncopied.add(path) && uncopied.size() == COPIES_AT_ONCE) {
            copyTheRest();
        }
    }

    private synchronized void copyTheRest() {
        if (copies == null || uncopied.isEmpty()) {
            return;
        }
        try {
            copies.copy(List.copyOf(uncopied));
        } catch (LedgerlineException e) {
            throw new LedgerlineException(
                    e.code(),
                    "The import could not copy Delta's files to " + spareRoot.location() + ", and committed nothing. "
                            + e.detail() + " With --no-copies, the table depends on Delta's folder instead.",
                    e);
        } finally {
            uncopied.clear();
        }
    }

    private void keepAll(MaskedRun run, int flags) {
        for (KeyMerge files = new KeyMerge(List.of(run), 1 << 16); files.advance(); ) {
            if ((files.cursor().flags() & flags) == flags) {
                keep(files.cursor().path());
            }
        }
    }
}
