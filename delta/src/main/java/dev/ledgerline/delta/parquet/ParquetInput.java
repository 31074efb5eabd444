package dev.ledgerline.delta.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.EncodingStats;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.RecordMaterializer;
import org.apache.parquet.schema.MessageType;

/** A Parquet file's footer, and its rows on request. Thread-safe. */
public final class ParquetInput {
    private static final int TAIL_BYTES = 8;

    /** Some writers make pages of 100 MB, so all readers in the process take turns at a third of the heap. */
    private static final int PAGE_MEBIBYTES = (int) ((Runtime.getRuntime().maxMemory() / 3) >> 20);

    private static final Semaphore PAGE_MEMORY = new Semaphore(PAGE_MEBIBYTES, true);

    private final Store store;
    private final String name;
    private final ParquetMetadata footer;

    public ParquetInput(Store store, String name) {
        this.store = store;
        this.name = name;
        try {
            footer = readFooter(store, name);
        } catch (IOException | RuntimeException e) {
            throw unreadable(store, name, e);
        }
    }

    public MessageType schema() {
        return footer.getFileMetaData().getSchema();
    }

    public Map<String, String> metadata() {
        return footer.getFileMetaData().getKeyValueMetaData();
    }

    public long rowCount() {
        return footer.getBlocks().stream().mapToLong(BlockMetaData::getRowCount).sum();
    }

    public int rowGroupCount() {
        return footer.getBlocks().size();
    }

    /** How many values of a column a row group holds: 0 if there is no such column, -1 if the footer does not say. */
    public long countValues(int rowGroup, String... path) {
        ColumnChunkMetaData chunk = chunks(rowGroup).get(List.of(path));
        if (chunk == null) {
            return 0;
        }
        return chunk.getStatistics() != null && chunk.getStatistics().isNumNullsSet()
                ? chunk.getValueCount() - chunk.getStatistics().getNumNulls()
                : -1;
    }

    /** Hands over each row of one row group, with only the {@code wanted} columns. */
    public <T> void read(int rowGroup, MessageType wanted, RecordMaterializer<T> shape, Consumer<T> rows) {
        BlockMetaData block = footer.getBlocks().get(rowGroup);
        if (block.getRowCount() == 0) {
            return;
        }
        RowGroup pages = new RowGroup(chunks(rowGroup), block.getRowCount());
        int mebibytes = pages.mebibytesFor(wanted);
        PAGE_MEMORY.acquireUninterruptibly(mebibytes);
        try {
            RecordReader<T> reader = new ColumnIOFactory(
                            footer.getFileMetaData().getCreatedBy())
                    .getColumnIO(wanted, schema())
                    .getRecordReader(pages, shape);
            for (long row = 0; row < block.getRowCount(); row++) {
                rows.accept(reader.read());
            }
        } catch (RuntimeException e) {
            throw unreadable(store, name, e);
        } finally {
            PAGE_MEMORY.release(mebibytes);
        }
    }

    private Map<List<String>, ColumnChunkMetaData> chunks(int rowGroup) {
        Map<List<String>, ColumnChunkMetaData> byPath = new HashMap<>();
        footer.getBlocks()
                .get(rowGroup)
                .getColumns()
                .forEach(chunk -> byPath.put(chunk.getPath().toList(), chunk));
        return byPath;
    }

    private static ParquetMetadata readFooter(Store store, String name) throws IOException {
        long size = store.size(name);
        if (size < TAIL_BYTES) {
            throw new IOException(size < 0 ? "it is missing" : "it is cut short");
        }
        byte[] tail = new byte[TAIL_BYTES];
        store.read(name, size - TAIL_BYTES, tail, 0, TAIL_BYTES);
        int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
        if (!new String(tail, 4, 4, US_ASCII).equals("PAR1") || length < 0 || length > size - TAIL_BYTES) {
            throw new IOException("it is cut short, encrypted or not Parquet");
        }
        return new ParquetMetadataConverter()
                .readParquetMetadata(
                        StoreInput.of(store, name, size - TAIL_BYTES - length, length),
                        ParquetMetadataConverter.NO_FILTER);
    }

    private static LedgerlineException unreadable(Store store, String name, Exception cause) {
        if (cause instanceof LedgerlineException explained) {
            return explained;
        }
        Throwable fault = Objects.requireNonNullElse(cause.getCause(), cause);
        return new LedgerlineException(
                ErrorCode.BAD_REQUEST,
                store.location() + "/" + name + " cannot be read: " + fault.getMessage() + ". Repair its table first.",
                cause);
    }

    private final class RowGroup implements PageReadStore {
        private final Map<List<String>, ColumnChunkMetaData> chunks;
        private final long rows;

        RowGroup(Map<List<String>, ColumnChunkMetaData> chunks, long rows) {
            this.chunks = chunks;
            this.rows = rows;
        }

        @Override
        public PageReader getPageReader(ColumnDescriptor column) {
            ColumnChunkMetaData chunk = chunk(column);
            return new ColumnPages(chunk, StoreInput.of(store, name, chunk.getStartingPos(), chunk.getTotalSize()));
        }

        @Override
        public long getRowCount() {
            return rows;
        }

        /** One page of each column. A footer that does not count the pages may have just one. */
        int mebibytesFor(MessageType wanted) {
            long bytes = 0;
            for (ColumnDescriptor column : wanted.getColumns()) {
                ColumnChunkMetaData chunk = chunk(column);
                EncodingStats counts = chunk.getEncodingStats();
                long pages = 0;
                for (Encoding encoding : counts == null ? List.<Encoding>of() : counts.getDataEncodings()) {
                    pages += Objects.requireNonNull(counts).getNumDataPagesEncodedAs(encoding);
                }
                bytes += chunk.getTotalUncompressedSize() / Math.max(1, pages);
            }
            return (int) Math.min((bytes >> 20) + 1, PAGE_MEBIBYTES);
        }

        private ColumnChunkMetaData chunk(ColumnDescriptor column) {
            return Objects.requireNonNull(chunks.get(List.of(column.getPath())), "a row group lacks a column");
        }
    }
}
