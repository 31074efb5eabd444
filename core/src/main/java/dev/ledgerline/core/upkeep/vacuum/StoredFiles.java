package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Dated;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the objects that vacuum judges, and deletes those very objects. */
final class StoredFiles {
    private StoredFiles() {}

    /** The data files that take room, if only as older versions in a bucket, in the order of {@code paths}. */
    static List<Dated> among(List<String> paths, Store dataFiles, Cores cores) {
        List<String> possible = paths.stream().filter(Vacuum::isDataFile).toList();
        Map<String, Dated> stored = new HashMap<>();
        ListedDates.findAll(possible, dataFiles, cores).forEach(file -> stored.put(file.name(), file));
        List<String> absent =
                possible.stream().filter(path -> !stored.containsKey(path)).toList();
        HiddenFiles.among(absent, dataFiles, cores).forEach(path -> stored.put(path, Dated.named(path)));
        return possible.stream().map(stored::get).filter(Objects::nonNull).toList();
    }

    /** Like {@link Store#delete}. A claim holds only in its log, so this throws unless the store still serves that log. */
    static boolean delete(TableLog table, Store dataFiles, List<Dated> files) {
        return CheckedDelete.run(dataFiles, files, () -> {
            table.current();
            return true;
        });
    }
}
