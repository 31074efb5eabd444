package dev.ledgerline.parquet;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.SchemaElement;
import shaded.parquet.org.apache.thrift.TException;

/** Finishes a file that DuckDB or Spark has just written on this machine, before it is stored. */
public final class WrittenFile {
    private WrittenFile() {}

    /** Gives a data file its checksums and its table's field ids. Spark's own writer cannot number a list's element. */
    public static void finish(Path path, ColumnLookup table) {
        finish(path, schema -> table.assignIds(FileColumn.of(schema)));
    }

    /** Gives a file that is no table's its checksums. */
    public static void finish(Path path) {
        finish(path, schema -> {});
    }

    private static void finish(Path path, Consumer<List<SchemaElement>> changeSchema) {
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            FileBytes file = FileBytes.of(channel, path.toString());
            byte[] written = Trailer.footerOf(file);
            long bodyBytes = file.size() - Trailer.BYTES - written.length;
            FooterEdit footer = new FooterEdit(written, changeSchema);
            int footerBytes = footer.with(Checksums.claim(0, 0)).length;
            ByteBuffer tail = ByteBuffer.wrap(
                    Checksums.tailFor(file, bodyBytes, footer.with(Checksums.claim(bodyBytes, footerBytes))));
            channel.truncate(bodyBytes).position(bodyBytes);
            while (tail.hasRemaining()) {
                channel.write(tail);
            }
        } catch (IOException | TException e) {
            throw new LedgerlineException(ErrorCode.INTERNAL, "Cannot finish the new file " + path + ": " + e, e);
        }
    }
}
