package dev.ledgerline.delta.importer;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.HardLinks;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.KeyMerge;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Links a table's imported files into its {@link SpareRoot}, where they outlast Delta's vacuum. Thread-safe. */
final class Spares {
    /** Says that every live file that could be found has a link, so that a catch-up need only link its own. */
    private static final String ALL_LINKED = Placement.METADATA + "/imports-linked";

    private final Store folder;
    private final @Nullable HardLinks links;
    private volatile boolean areComplete;

    /** Links the live files, unless an earlier import has. */
    Spares(Store source, Store folder, List<MaskedRun> live) {
        this.folder = folder;
        links = source.isRemote() || folder.isRemote()
                ? null
                : new HardLinks(
                        Path.of(source.location()), Path.of(folder.location(), SpareRoot.folderFor(source.location())));
        areComplete = links != null;
        if (areComplete && folder.size(ALL_LINKED) < 0) {
            live.forEach(this::keepAll);
            makeDurable();
            if (areComplete) {
                Envelope.WITNESS.create(folder, ALL_LINKED, "");
            }
        }
    }

    void keep(String path) {
        if (links != null && Names.isValid(path) && !links.link(path) && areComplete) {
            areComplete = false;
            folder.delete(List.of(ALL_LINKED));
        }
    }

    void makeDurable() {
        if (links != null) {
            links.sync();
        }
    }

    /** For a table that was dropped without files. Its links would keep Delta's vacuum from freeing room. */
    void discard() {
        if (links != null) {
            String prefix = SpareRoot.folderFor("/");
            List<String> names;
            do {
                names = folder.list(prefix, "", 10_000);
                folder.delete(names);
            } while (!names.isEmpty());
            folder.delete(List.of(ALL_LINKED));
        }
    }

    boolean areComplete() {
        return areComplete;
    }

    private void keepAll(MaskedRun run) {
        for (KeyMerge files = new KeyMerge(List.of(run), 1 << 16); files.advance(); ) {
            if ((files.cursor().flags() & RowBatch.EXTERNAL) != 0) {
                keep(files.cursor().path());
            }
        }
    }
}
