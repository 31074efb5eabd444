package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Knows which files a table's open merges have planned. It keeps a 32-bit hash of each path, so millions take little
 * memory, at the price of now and then taking another file for a planned one.
 */
final class PlannedFiles {
    private final TableClient table;
    private final Map<String, RoaringBitmap> byMerge = new HashMap<>();

    PlannedFiles(TableClient table) {
        this.table = table;
    }

    /** The files that no merge which is open at this moment has planned. */
    List<DataFile> without(List<DataFile> files) {
        refresh();
        return without(files, merge -> true);
    }

    /** Looks which merges are open at this moment. */
    void refresh() {
        List<MergeInfo> open = table.merges();
        byMerge.keySet().retainAll(open.stream().map(MergeInfo::id).toList());
        open.forEach(merge -> byMerge.computeIfAbsent(merge.id(), id -> hashesOf(merge)));
    }

    List<String> merges() {
        return List.copyOf(byMerge.keySet());
    }

    /** The files that no merge whose id {@code counts} has planned, as of the last look. */
    List<DataFile> without(List<DataFile> files, Predicate<String> counts) {
        List<RoaringBitmap> plans = byMerge.entrySet().stream()
                .filter(merge -> counts.test(merge.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return files.stream()
                .filter(file -> plans.stream()
                        .noneMatch(planned -> planned.contains(file.path().hashCode())))
                .toList();
    }

    /** A merge's tasks can be read for as long as it is open, while the version that it read may expire. */
    RoaringBitmap hashesOf(MergeInfo merge) {
        RoaringBitmap hashes = new RoaringBitmap();
        for (int task = 0; task < merge.tasks(); task++) {
            try (Plan plan = table.merge(merge.id()).task(task, false)) {
                plan.forEach(file -> hashes.add(file.path().hashCode()));
            } catch (LedgerlineException e) {
                // A merge whose columns have changed gets a conflict here, and can never commit.
                if (e.code() != ErrorCode.CONFLICT && MergeLeftovers.isOpen(table, merge.id())) {
                    throw e;
                }
                return new RoaringBitmap();
            }
        }
        return hashes;
    }
}
