package dev.ledgerline.core.commit;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.cache.SpareNotes;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Notes the files that a commit adds under a root on S3 although no import has copied them. A plan cannot ask for each
 * copy, and would take them for copied. Not thread-safe.
 */
final class UnsparedAdds {
    private static final int FILES_AT_ONCE = 1000;

    private final TableLog table;
    private final CommitRequest request;
    private boolean isDone;

    UnsparedAdds(TableLog table, CommitRequest request) {
        this.table = table;
        this.request = request;
    }

    void note(TableState state) {
        String root = state.definition().root();
        if (isDone
                || root == null
                || request.imported()
                || !Stores.isRemote(root)
                || !table.dataFiles().isRemote()) {
            return;
        }
        Store spares = table.dataFiles().under(SpareRoot.folderFor(root));
        Set<String> paths = new HashSet<>();
        for (RunRef run : request.change().adds()) {
            for (EntryCursor entry = table.storage().runs().open(run).entries(); entry.advance(); ) {
                if ((entry.flags() & RowBatch.EXTERNAL) != 0 && Names.isValid(entry.path())) {
                    paths.add(entry.path());
                }
                if (paths.size() == FILES_AT_ONCE) {
                    drain(paths, spares);
                }
            }
        }
        drain(paths, spares);
        isDone = true;
    }

    private void drain(Set<String> paths, Store spares) {
        SpareNotes notes = new SpareNotes(table.dataFiles());
        Cores cores = table.storage().resources().cores();
        // Otherwise plans take nothing for copied.
        if (!paths.isEmpty()
                && notes.areSparesComplete()
                && !spares.list("", "", 1).isEmpty()) {
            ListedDates.findAll(List.copyOf(paths), spares, cores).forEach(spare -> paths.remove(spare.name()));
            List<String> lacking = List.copyOf(paths);
            cores.forEachBlocking(lacking.size(), i -> notes.noteLacking(lacking.get(i)));
        }
        paths.clear();
    }
}
