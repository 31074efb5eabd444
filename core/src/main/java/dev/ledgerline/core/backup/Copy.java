package dev.ledgerline.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;

/**
 * A data file in a backup, as a row of the {@link CopyIndex}.
 *
 * @param folder the one of the {@link DataCopies} that holds it
 * @param checksum the CRC32C of all its bytes
 * @param run the {@linkplain #markOf mark} of the table's run whose entry for this path it is known to be the file of
 */
record Copy(String folder, int checksum, long run) {
    /** A run never changes and has a path once, so the two name one entry for good. */
    static long markOf(RunId run) {
        return run.high() * 31 + run.low();
    }

    static Copy at(EntryCursor row) {
        return new Copy(row.partitionDictionary().text(row.partitionId()), (int) row.size(), row.modificationTime());
    }

    Copy inRun(long mark) {
        return new Copy(folder, checksum, mark);
    }

    void addTo(RowBatch rows, String path) {
        byte[] text = folder.getBytes(UTF_8);
        rows.setPartitionValues(rows.addEntry(path, Integer.toUnsignedLong(checksum), run), text, 0, text.length);
    }
}
