package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The files that earlier imports gave a table, and which of them this one has met. Not thread-safe. */
final class HeldFiles {
    private final List<MaskedRun> runs;
    private final List<RoaringBitmap> met = new ArrayList<>();

    /** @param partitionValues as a JSON object, or empty */
    record Entry(int run, int row, long size, long modificationTime, String partitionValues) {
        /** Release 0.5.0 stated no time for an Iceberg table's files. */
        boolean isOf(FileSource.File file) {
            return size == file.size()
                    && (modificationTime == Math.max(0, file.modificationTime())
                            || (modificationTime == 0 && FileSource.hasRandomName(file.path())))
                    && values().equals(new ArrayList<>(file.partitionValues().values()));
        }

        private List<@Nullable String> values() {
            try {
                return Json.mapper()
                        .readTree(partitionValues)
                        .valueStream()
                        .map(JsonNode::textValue)
                        .toList();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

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
                String values = file.partitionDictionary().text(file.partitionId());
                found.put(file.path(), new Entry(run, file.row(), file.size(), file.modificationTime(), values));
            }
        }
        return found;
    }

    /** For an entry that stays. False if it was met before. */
    boolean meet(Entry entry) {
        return met.get(entry.run).checkedAdd(entry.row);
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
