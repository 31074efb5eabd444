package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.store.Store;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TException;

/**
 * Reads the pages of a data file's chunks, and holds one at a time, within a budget. Thread-safe.
 *
 * @param share has a permit for each byte that the readers of one request may hold together
 */
public record Pages(MemoryBudget memory, Use use, Store store, String name, Semaphore share) {
    static final Set<Encoding> OF_DICTIONARY = Set.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);

    public Pages(MemoryBudget memory, Use use, Store store, String name) {
        this(memory, use, store, name, newShare(memory, use));
    }

    /** Half of the budget, given in order. The budget has none, so a request's own readers would starve each other. */
    public static Semaphore newShare(MemoryBudget memory, Use use) {
        return new Semaphore(shareBytes(memory, use), true);
    }

    private static int shareBytes(MemoryBudget memory, Use use) {
        return (int) Math.min(memory.limitBytes(use) / 2, Integer.MAX_VALUE);
    }

    /**
     * A page after decompression.
     *
     * @param count of its values, with the nulls
     * @param definitions their definition levels, if the column has any
     */
    record Page(boolean isDictionary, Encoding encoding, int count, ByteBuffer definitions, ByteBuffer values) {}

    /**
     * Whether each page passes the test, unless it has an encoding to skip. Damage may throw any exception.
     *
     * @throws dev.ledgerline.api.LedgerlineException {@code too_large} for a page that the budget cannot hold
     */
    @SuppressWarnings("try")
    boolean allMatch(StoredChunk chunk, Set<Encoding> skipped, Predicate<Page> test) throws IOException {
        ColumnMetaData column = chunk.metadata();
        try (InputStream in = open(column)) {
            while (column.getNum_values() > 0 && in.available() > 0) {
                PageHeader header = nextHeader(in, StoredFooter.LONGEST_VALUE_BYTES);
                if (skipped.contains(encodingOf(header))) {
                    in.skipNBytes(header.compressed_page_size);
                    continue;
                }
                long bytes = bytesOf(header, in);
                int permits = Math.max(0, (int) Math.min(bytes, shareBytes(memory, use)));
                share.acquireUninterruptibly(permits);
                try (Reservation page = memory.reserve(use, "reading a page of " + name, bytes)) {
                    if (!test.test(expand(header, bodyOf(header, in), chunk))) {
                        return false;
                    }
                } finally {
                    share.release(permits);
                }
            }
            return true;
        }
    }

    /**
     * Hands over each page of a chunk, for a caller that accounts for the memory itself. Damage may throw any exception.
     *
     * @throws LedgerlineException {@code too_large} for a page that takes over {@code mostBytes}
     */
    static void forEach(FileBytes file, StoredChunk chunk, long mostBytes, Consumer<Page> reader) throws IOException {
        InputStream in = StoredChunk.pagesIn(file, chunk.metadata());
        for (long values = 0; values < chunk.metadata().getNum_values(); ) {
            PageHeader header = nextHeader(in, (int) Math.min(mostBytes, Integer.MAX_VALUE));
            long bytes = bytesOf(header, in);
            if (bytes > mostBytes) {
                throw LedgerlineException.tooLarge(
                        file.name() + " has a page of " + Sizes.describe(bytes) + ". Give the workers more --memory.");
            }
            byte[] body = bodyOf(header, in);
            if (header.isSetCrc() && !PageChecksums.matches(header, body)) {
                throw new IOException("a page does not match its checksum");
            }
            Page page = expand(header, body, chunk);
            values += page.isDictionary() ? 0 : page.count();
            reader.accept(page);
        }
    }

    /** Parquet's own reader would allocate up to 100 MB for a bound whose length is damaged. */
    public static PageHeader nextHeader(InputStream in, int longestBoundBytes) throws IOException {
        PageHeader header = new PageHeader();
        try {
            header.read(new Thrift(in, in.available(), longestBoundBytes));
        } catch (TException e) {
            throw new IOException("a page's header cannot be read: " + e.getMessage(), e);
        }
        if (header.compressed_page_size < 0 || header.uncompressed_page_size < 0) {
            throw new IOException("a page has no length");
        }
        return header;
    }

    private static long bytesOf(PageHeader header, InputStream in) throws IOException {
        if (header.compressed_page_size > in.available()) {
            throw new EOFException("A page is longer than its column.");
        }
        return (long) header.compressed_page_size + header.uncompressed_page_size;
    }

    private static byte[] bodyOf(PageHeader header, InputStream in) throws IOException {
        byte[] body = new byte[header.compressed_page_size];
        in.readNBytes(body, 0, body.length);
        return body;
    }

    /** Whether the chunk has several pages of indices into a dictionary. It reads only headers, which are not compressed. */
    boolean hasSeveralOfDictionary(StoredChunk chunk) throws IOException {
        int found = 0;
        try (InputStream in = open(chunk.metadata())) {
            while (found < 2 && in.available() > 0) {
                PageHeader header = nextHeader(in, StoredFooter.LONGEST_VALUE_BYTES);
                found += OF_DICTIONARY.contains(encodingOf(header)) ? 1 : 0;
                in.skipNBytes(header.compressed_page_size);
            }
        }
        return found > 1;
    }

    private InputStream open(ColumnMetaData column) {
        return StoredChunk.pagesIn(FileBytes.of(store, name, Long.MAX_VALUE), column);
    }

    private static Encoding encodingOf(PageHeader header) {
        if (header.isSetDictionary_page_header()) {
            return Encoding.PLAIN;
        }
        return header.isSetData_page_header() ? header.data_page_header.encoding : header.data_page_header_v2.encoding;
    }

    private static Page expand(PageHeader header, byte[] body, StoredChunk chunk) throws IOException {
        CompressionCodec codec = chunk.metadata().getCodec();
        if (header.isSetData_page_header_v2()) {
            DataPageHeaderV2 page = header.data_page_header_v2;
            int offset = page.repetition_levels_byte_length + page.definition_levels_byte_length;
            return new Page(
                    false,
                    page.encoding,
                    page.num_values,
                    ByteBuffer.wrap(body, page.repetition_levels_byte_length, page.definition_levels_byte_length),
                    expand(
                            page.is_compressed && body.length > offset ? codec : CompressionCodec.UNCOMPRESSED,
                            header,
                            body,
                            offset));
        }
        ByteBuffer values = expand(codec, header, body, 0);
        ByteBuffer levels = ByteBuffer.allocate(0);
        if (header.isSetDictionary_page_header()) {
            return new Page(true, Encoding.PLAIN, header.dictionary_page_header.num_values, levels, values);
        }
        DataPageHeader page = header.data_page_header;
        for (int level = 0; level < chunk.levels(); level++) {
            if ((level == 0 ? page.definition_level_encoding : page.repetition_level_encoding) != Encoding.RLE) {
                throw new IOException("Its levels do not state their length.");
            }
            levels = take(values, values.getInt());
        }
        return new Page(false, page.encoding, page.num_values, levels, values);
    }

    private static ByteBuffer expand(CompressionCodec codec, PageHeader header, byte[] body, int offset)
            throws IOException {
        return ByteBuffer.wrap(PageCodecs.expand(codec, body, offset, header.uncompressed_page_size - offset))
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The next bytes, without a copy. */
    static ByteBuffer take(ByteBuffer bytes, int length) {
        ByteBuffer taken = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        return taken;
    }
}
