package dev.ledgerline.delta.log;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.parquet.StoreInput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The name, length and checksum of a file of a Delta log. A version's number alone does not identify it: a log that was
 * put back from a backup gives the same numbers to other commits.
 */
public final class LogMark {
    private LogMark() {}

    public static String of(Store table, String name) {
        long size = table.size(name);
        CRC32C checksum = new CRC32C();
        try (InputStream content = new CheckedInputStream(StoreInput.of(table, name, 0, Math.max(0, size)), checksum)) {
            content.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return name + " " + size + ":" + HexFormat.of().toHexDigits((int) checksum.getValue());
    }

    public static boolean isMark(@Nullable String text) {
        return text != null && text.startsWith(LogListing.FOLDER) && text.contains(" ");
    }

    /** Whether the marked file is still there, unchanged. */
    public static boolean holds(Store table, @Nullable String mark) {
        return mark != null && isMark(mark) && mark.equals(of(table, mark.substring(0, mark.indexOf(' '))));
    }
}
