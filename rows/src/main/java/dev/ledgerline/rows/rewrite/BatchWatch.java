package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.TableFolder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells what has become of a batch's files without the table's changes, which may have expired. A path can be vacuumed
 * and given to another file meanwhile, so a live entry counts only if the stored file is still the same. Not thread-safe.
 */
final class BatchWatch {
    private final TableClient table;
    private final TableFolder folder;
    private final @Nullable String where;
    private final Map<String, DataFile> watched = new HashMap<>();
    private final Map<String, String> stamps = new HashMap<>();

    /** The entries of the watched files at a version, by path, and the paths of those that it lacks. */
    record Look(long version, Map<String, DataFile> live, List<String> gone) {}

    /** @param where the condition that chose the files */
    BatchWatch(TableClient table, TableFolder folder, @Nullable String where) {
        this.table = table;
        this.folder = folder;
        this.where = where;
    }

    void clear() {
        watched.clear();
        stamps.clear();
    }

    /** Must come before the files are read. Returns whether any is new. */
    boolean include(List<DataFile> files) {
        List<DataFile> added =
                files.stream().filter(file -> !watched.containsKey(file.path())).toList();
        stamps.putAll(folder.stamps(added));
        added.forEach(file -> watched.put(file.path(), file));
        return !added.isEmpty();
    }

    Look look() {
        Map<String, DataFile> live = new HashMap<>();
        try (Plan plan = table.plan(PlanRequest.where(where))) {
            for (DataFile file : plan) {
                DataFile before = watched.get(file.path());
                if (before != null && Objects.equals(before.root(), file.root())) {
                    live.put(file.path(), file);
                }
            }
            Map<String, String> now = folder.stamps(List.copyOf(live.values()));
            live.keySet().removeIf(path -> !Objects.equals(now.get(path), stamps.get(path)));
            return new Look(
                    plan.version(),
                    live,
                    watched.keySet().stream()
                            .filter(path -> !live.containsKey(path))
                            .toList());
        }
    }
}
