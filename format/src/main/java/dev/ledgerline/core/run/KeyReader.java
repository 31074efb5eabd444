package dev.ledgerline.core.run;

import dev.ledgerline.api.KeyHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** Reads the keys of a table's data files, whose format the log does not know. Thread-safe. */
public interface KeyReader {
    /** Throws a {@link LedgerlineException} if the file is missing or damaged. */
    OpenFile open(FileRef file);

    /** An external file lies under the read-only root. */
    record FileRef(String path, long size, boolean isExternal) {
        public static List<FileRef> of(Run run, RoaringBitmap rows) {
            List<FileRef> files = new ArrayList<>();
            for (EntryCursor entry = run.entries(rows); entry.advance(); ) {
                files.add(new FileRef(entry.path(), entry.size(), (entry.flags() & RowBatch.EXTERNAL) != 0));
            }
            return files;
        }
    }

    /** Needs no closing. */
    interface OpenFile {
        /** About the most memory that {@link #read} takes. */
        long mostBytes();

        /**
         * The keys by column.
         *
         * @param leftOut told why a key column is not among them
         */
        Map<String, KeyHashes> read(Consumer<String> leftOut);
    }
}
