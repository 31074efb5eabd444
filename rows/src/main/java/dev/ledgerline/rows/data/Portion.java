package dev.ledgerline.rows.data;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.parquet.Excerpt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * What a scan reads of one file at a time.
 *
 * @param excerpt null for the whole file
 * @param isCopied whether it passes through scratch space
 * @param isFileCounted shared by the portions of one file, of which any may be the first to be read
 */
public record Portion(DataFile entry, @Nullable Excerpt excerpt, boolean isCopied, AtomicBoolean isFileCounted) {
    Portion(DataFile entry, @Nullable Excerpt excerpt, boolean isCopied) {
        this(entry, excerpt, isCopied, new AtomicBoolean());
    }

    public long bytes() {
        return excerpt == null ? entry.size() : excerpt.bytes();
    }
}
