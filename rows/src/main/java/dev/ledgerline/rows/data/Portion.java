package dev.ledgerline.rows.data;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.parquet.Excerpt;
import org.jspecify.annotations.Nullable;

/**
 * What a scan reads of one file at a time.
 *
 * @param excerpt null for the whole file
 * @param isCopied whether it passes through scratch space
 * @param isFirst of the portions of its file
 */
public record Portion(DataFile entry, @Nullable Excerpt excerpt, boolean isCopied, boolean isFirst) {
    public long bytes() {
        return excerpt == null ? entry.size() : excerpt.bytes();
    }
}
