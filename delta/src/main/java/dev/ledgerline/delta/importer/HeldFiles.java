package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** The files that earlier imports gave a table, and which of them this one has met. Not thread-safe. */
final class HeldFiles {
    private final List<MaskedRun> runs;
    private final List<RoaringBitmap> met = new ArrayList<>();

    record Entry(int run, int row, long size, long modificationTime) {}

    HeldFiles(List<MaskedRun> runs) {
        this.runs = runs;
        runs.forEach(run -> met.add(new RoaringBitmap()));
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    /** The live entries that have these paths. */
    Map<String, Entry> find(Collection<String> paths) {
        KeyBatch keys = new KeyBatch(paths.size());
        paths.stream().distinct().sorted(Names.ORDER).forEach(path -> {
            byte[] key = path.getBytes(UTF_8);
            keys.add(key, 0, key.length);
        });
        Map<String, Entry> found = new HashMap<>();
        for (int run = 0; run < runs.size(); run++) {
            RoaringBitmap rows = new RoaringBitmap();
            runs.get(run).run().find(keys, (key, row) -> rows.add(row));
            runs.get(run).dead().removeFrom(rows);
            for (EntryCursor file = runs.get(run).run().entries(rows); file.advance(); ) {
                found.put(file.path(), new Entry(run, file.row(), file.size(), file.modificationTime()));
            }
        }
        return found;
    }

    /** For an entry that stays. */
    void meet(Entry entry) {
        met.get(entry.run).add(entry.row);
    }

    void forEachUnmet(Consumer<String> action) {
        for (int run = 0; run < runs.size(); run++) {
            for (KeyMerge files = new KeyMerge(List.of(runs.get(run)), 1 << 16); files.advance(); ) {
                if (!met.get(run).contains(files.cursor().row())) {
                    action.accept(files.cursor().path());
                }
            }
        }
    }
}
