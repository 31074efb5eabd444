package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.write.TaskWriter;
import dev.ledgerline.spark.write.TaskWriters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DeltaWriter;
import org.apache.spark.sql.connector.write.DeltaWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.WriteTaskResult;
import org.roaringbitmap.RoaringBitmap;

/** Writes one task's new rows, and notes the positions of those that it deletes. */
final class MarkingTask implements DeltaWriter<InternalRow> {
    private final TaskWriter rows;
    private final Map<String, RoaringBitmap> deleted = new HashMap<>();

    record Factory(TaskWriters writers) implements DeltaWriterFactory {
        @Override
        public DeltaWriter<InternalRow> createWriter(int partition, long task) {
            return new MarkingTask(new TaskWriter(writers));
        }
    }

    private MarkingTask(TaskWriter rows) {
        this.rows = rows;
    }

    @Override
    public void delete(InternalRow metadata, InternalRow id) {
        deleted.computeIfAbsent(id.getString(0), path -> new RoaringBitmap()).add(Math.toIntExact(id.getLong(1)));
    }

    @Override
    public void update(InternalRow metadata, InternalRow id, InternalRow row) throws IOException {
        delete(metadata, id);
        insert(row);
    }

    @Override
    public void insert(InternalRow row) throws IOException {
        rows.write(row);
    }

    /** Holds none of the connector's classes, like {@code Handle#toMessage}. */
    @Override
    public WriterCommitMessage commit() throws IOException {
        Map<String, byte[]> positions = new HashMap<>();
        deleted.forEach((path, some) -> {
            some.runOptimize();
            ByteBuffer bytes = ByteBuffer.allocate(some.serializedSizeInBytes());
            some.serialize(bytes);
            positions.put(path, bytes.array());
        });
        return new WriteTaskResult(new TaskCommitMessage(new Object[] {rows.commit(), positions}), null);
    }

    static WriterCommitMessage handleIn(WriterCommitMessage result) {
        return (WriterCommitMessage) partsOf(result)[0];
    }

    static void deletedIn(WriterCommitMessage result, BiConsumer<String, RoaringBitmap> action) {
        ((Map<?, ?>) partsOf(result)[1]).forEach((path, bytes) -> {
            RoaringBitmap some = new RoaringBitmap();
            try {
                some.deserialize(ByteBuffer.wrap((byte[]) bytes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            action.accept((String) path, some);
        });
    }

    private static Object[] partsOf(WriterCommitMessage result) {
        return (Object[]) ((WriteTaskResult) result).commitMsg().obj();
    }

    @Override
    public void abort() {
        rows.abort();
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }
}
