package dev.ledgerline.delta.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.parquet.PageCodecs;
import dev.ledgerline.parquet.Pages;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Reads one column chunk's pages as they are asked for. Parquet's own reader loads the whole row group first, and a
 * checkpoint's row group may be larger than the heap.
 */
final class ColumnPages implements PageReader {
    private static final ParquetMetadataConverter FORMAT = new ParquetMetadataConverter();

    private final ColumnChunkMetaData chunk;
    private final DataInputStream in;
    private @Nullable PageHeader nextHeader;
    private long valuesLeft;

    ColumnPages(ColumnChunkMetaData chunk, InputStream in) {
        this.chunk = chunk;
        this.in = new DataInputStream(in);
        valuesLeft = chunk.getValueCount();
    }

    @Override
    public long getTotalValueCount() {
        return chunk.getValueCount();
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        try {
            PageHeader header = Pages.nextHeader(in, 0);
            if (!header.isSetDictionary_page_header()) {
                nextHeader = header;
                return null;
            }
            DictionaryPageHeader page = header.dictionary_page_header;
            BytesInput values = expand(body(header), 0, header.uncompressed_page_size);
            return new DictionaryPage(values, page.num_values, FORMAT.getEncoding(page.encoding));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public @Nullable DataPage readPage() {
        try {
            while (valuesLeft > 0) {
                PageHeader header = nextHeader != null ? nextHeader : Pages.nextHeader(in, 0);
                nextHeader = null;
                byte[] body = body(header);
                if (header.isSetData_page_header() || header.isSetData_page_header_v2()) {
                    DataPage page = header.isSetData_page_header() ? version1(header, body) : version2(header, body);
                    valuesLeft -= page.getValueCount();
                    return page;
                }
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private DataPage version1(PageHeader header, byte[] body) throws IOException {
        DataPageHeader page = header.data_page_header;
        return new DataPageV1(
                expand(body, 0, header.uncompressed_page_size),
                page.num_values,
                header.uncompressed_page_size,
                null,
                FORMAT.getEncoding(page.repetition_level_encoding),
                FORMAT.getEncoding(page.definition_level_encoding),
                FORMAT.getEncoding(page.encoding));
    }

    private DataPage version2(PageHeader header, byte[] body) throws IOException {
        DataPageHeaderV2 page = header.data_page_header_v2;
        int levelBytes = page.repetition_levels_byte_length + page.definition_levels_byte_length;
        return DataPageV2.uncompressed(
                page.num_rows,
                page.num_nulls,
                page.num_values,
                BytesInput.from(body, 0, page.repetition_levels_byte_length),
                BytesInput.from(body, page.repetition_levels_byte_length, page.definition_levels_byte_length),
                FORMAT.getEncoding(page.encoding),
                page.is_compressed && body.length > levelBytes
                        ? expand(body, levelBytes, header.uncompressed_page_size - levelBytes)
                        : BytesInput.from(body, levelBytes, body.length - levelBytes),
                null);
    }

    private byte[] body(PageHeader header) throws IOException {
        if (header.compressed_page_size > chunk.getTotalSize()
                || header.uncompressed_page_size > chunk.getTotalUncompressedSize()) {
            throw new IOException("a page of " + chunk.getPath() + " is longer than its column");
        }
        long pageBytes = (long) header.compressed_page_size + header.uncompressed_page_size;
        if (pageBytes > Runtime.getRuntime().maxMemory() / 3) {
            throw LedgerlineException.tooLarge("A Parquet page of the column " + chunk.getPath() + " takes "
                    + Sizes.describe(pageBytes) + ", which is over a third of the heap. Raise --memory.");
        }
        byte[] body = new byte[header.compressed_page_size];
        in.readFully(body);
        CRC32 checksum = new CRC32();
        checksum.update(body);
        if (header.isSetCrc() && header.crc != (int) checksum.getValue()) {
            throw new IOException("a page of " + chunk.getPath() + " fails its checksum");
        }
        return body;
    }

    private BytesInput expand(byte[] body, int offset, int size) throws IOException {
        return BytesInput.from(PageCodecs.expand(chunk.getCodec().getParquetCompressionCodec(), body, offset, size));
    }
}
