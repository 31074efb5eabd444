package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Walks the entries that lie under a table's root. */
final class ImportedPaths {
    private static final int PATHS_AT_ONCE = 1000;

    private ImportedPaths() {}

    /** The first path that {@code filter} keeps of a batch, or null. */
    static @Nullable String firstAmong(List<MaskedRun> runs, UnaryOperator<List<String>> filter) {
        for (MaskedRun run : runs) {
            KeyMerge entries = new KeyMerge(List.of(run), 1 << 16);
            for (boolean more = entries.advance(); more; ) {
                List<String> batch = new ArrayList<>();
                for (; more && batch.size() < PATHS_AT_ONCE; more = entries.advance()) {
                    if ((entries.cursor().flags() & RowBatch.EXTERNAL) != 0
                            && Names.isValid(entries.cursor().path())) {
                        batch.add(entries.cursor().path());
                    }
                }
                List<String> kept = batch.isEmpty() ? batch : filter.apply(batch);
                if (!kept.isEmpty()) {
                    return kept.get(0);
                }
            }
        }
        return null;
    }
}
