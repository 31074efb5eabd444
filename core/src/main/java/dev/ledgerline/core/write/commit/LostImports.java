package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.cache.FolderLook;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.ListedDates;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the imported files that a restore would bring back, since the log cannot tell what Delta's vacuum has taken.
 * Each needs its spare in a table that keeps spares, and otherwise the original will do. Not thread-safe.
 */
final class LostImports {
    private final TableLog table;
    private final Cores cores;

    /** Those whose files all have a spare. */
    private final Set<RunId> spared = new HashSet<>();

    /** Those whose files are all somewhere. */
    private final Set<RunId> readable = new HashSet<>();

    private boolean needsSpares;

    LostImports(TableLog table) {
        this.table = table;
        this.cores = table.storage().resources().cores();
    }

    /** The path of one that is lost, or null. */
    @Nullable
    String anyIn(List<RunRef> adds, TableState head) {
        SpareFolder spares = SpareCheck.folderOf(table, head);
        if (spares == null) {
            return null;
        }
        needsSpares = head.features().keepsSpares();
        Set<RunId> whole = needsSpares ? spared : readable;
        List<RunRef> rest =
                adds.stream().filter(run -> !whole.contains(run.id())).toList();
        String lost = ImportedPaths.firstAmong(table.storage().openWhole(rest), paths -> {
            List<String> lacking = spares.lackingAmong(paths, cores);
            return needsSpares || lacking.isEmpty() ? lacking : absentAmong(lacking, spares.root());
        });
        if (lost != null && (needsSpares || hasFiles(spares))) {
            return lost;
        }
        rest.forEach(run -> whole.add(run.id()));
        return null;
    }

    /** False if the table has begun to keep spares since the last look. */
    boolean hasLookedBy(TableState draft) {
        return needsSpares
                || !draft.features().keepsSpares()
                || draft.definition().root() == null;
    }

    private List<String> absentAmong(List<String> paths, String root) {
        if (!Stores.isRemote(root)) {
            FolderLook originals = FolderLook.at(root);
            return paths.stream()
                    .filter(path -> originals.of(path) == FolderLook.Presence.ABSENT)
                    .toList();
        }
        Set<String> found = new HashSet<>();
        ListedDates.findAll(paths, Stores.open(root), cores).forEach(file -> found.add(file.name()));
        return paths.stream().filter(path -> !found.contains(path)).toList();
    }

    /** False for a table of entries alone, about which an absent file says nothing. */
    private static boolean hasFiles(SpareFolder spares) {
        return FolderLook.holdsData(spares.table().location())
                || FolderLook.holdsData(spares.root())
                || FolderLook.at(spares.store()) != FolderLook.EMPTY;
    }
}
