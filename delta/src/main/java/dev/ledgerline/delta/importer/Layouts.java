package dev.ledgerline.delta.importer;

import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.ParquetFile;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Remembers what was made of the last few layouts, since millions of files share a handful. Thread-safe. */
public final class Layouts<T> {
    private static final int MOST = 16;

    private final Map<ParquetFile.Layout, T> known = new ConcurrentHashMap<>();

    /** The judge may be asked about one layout several times. */
    public T of(ForeignFooter footer, Supplier<T> judge) {
        T verdict = known.get(footer.layout());
        if (verdict == null) {
            verdict = judge.get();
            if (known.size() >= MOST) {
                known.clear();
            }
            known.put(footer.layout(), verdict);
        }
        return verdict;
    }
}
