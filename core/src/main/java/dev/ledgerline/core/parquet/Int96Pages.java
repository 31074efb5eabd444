package dev.ledgerline.core.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * Reads the timestamps that a file stores as INT96, of which a footer has no bounds. They lie one after another, in a
 * dictionary or at the end of a page, so no row is put together. It holds one page at a time. Thread-safe.
 */
public record Int96Pages(MemoryBudget memory, Use use) {
    static final int VALUE_BYTES = 12;

    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final Set<Encoding> OF_DICTIONARY = Set.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY);

    /** Whether each one in the column, at any depth, was read and {@link Hazards#fitsNanoseconds}. */
    public boolean fitNanoseconds(Store store, String name, long size, String column) {
        boolean[] fit = {true};
        StoredFooter footer = StoredFooter.of(store, name, size, Integer.MAX_VALUE, Set.of(column), chunk -> {
            fit[0] = fit[0] && (chunk.metadata().getType() != Type.INT96 || chunkFits(store, name, chunk));
        });
        return footer != null && fit[0];
    }

    static long nextMicros(ByteBuffer values) {
        long timeOfDay = TimeUnit.NANOSECONDS.toMicros(values.getLong());
        return timeOfDay + TimeUnit.DAYS.toMicros(values.getInt() - JULIAN_DAY_OF_EPOCH);
    }

    @SuppressWarnings("try")
    private boolean chunkFits(Store store, String name, StoredChunk chunk) {
        ColumnMetaData column = chunk.metadata();
        long start = column.getDictionary_page_offset() > 0
                ? Math.min(column.getDictionary_page_offset(), column.getData_page_offset())
                : column.getData_page_offset();
        try (InputStream in =
                new FooterStream(store, name, start, Math.toIntExact(column.getTotal_compressed_size()))) {
            while (column.getNum_values() > 0 && in.available() > 0) {
                PageHeader header = Util.readPageHeader(in);
                if (OF_DICTIONARY.contains(encodingOf(header))) {
                    in.skipNBytes(header.compressed_page_size);
                    continue;
                }
                long bytes = (long) header.compressed_page_size + header.uncompressed_page_size;
                if (encodingOf(header) != Encoding.PLAIN || bytes > memory.shareBytes(use)) {
                    return false;
                }
                try (Reservation page = memory.reserve(use, "reading a Parquet page", bytes)) {
                    byte[] body = new byte[header.compressed_page_size];
                    if (in.readNBytes(body, 0, body.length) < body.length || !allFit(valuesOf(header, body, chunk))) {
                        return false;
                    }
                }
            }
            return true;
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException damaged) {
            return false;
        }
    }

    private static Encoding encodingOf(PageHeader header) {
        if (header.isSetDictionary_page_header()) {
            return Encoding.PLAIN;
        }
        return header.isSetData_page_header() ? header.data_page_header.encoding : header.data_page_header_v2.encoding;
    }

    private static ByteBuffer valuesOf(PageHeader header, byte[] body, StoredChunk chunk) throws IOException {
        CompressionCodec codec = chunk.metadata().getCodec();
        int offset = 0;
        if (header.isSetData_page_header_v2()) {
            DataPageHeaderV2 page = header.data_page_header_v2;
            offset = page.repetition_levels_byte_length + page.definition_levels_byte_length;
            codec = page.is_compressed && body.length > offset ? codec : CompressionCodec.UNCOMPRESSED;
        }
        ByteBuffer values = ByteBuffer.wrap(
                        PageCodecs.expand(codec, body, offset, header.uncompressed_page_size - offset))
                .order(ByteOrder.LITTLE_ENDIAN);
        if (header.isSetData_page_header()) {
            skipLevels(header.data_page_header, chunk.levels(), values);
        }
        return values;
    }

    private static void skipLevels(DataPageHeader page, int levels, ByteBuffer values) throws IOException {
        for (int level = 0; level < levels; level++) {
            if ((level == 0 ? page.definition_level_encoding : page.repetition_level_encoding) != Encoding.RLE) {
                throw new IOException("Its levels do not state their length.");
            }
            int length = values.getInt();
            values.position(values.position() + length);
        }
    }

    private static boolean allFit(ByteBuffer values) {
        while (values.remaining() >= VALUE_BYTES) {
            if (!Hazards.fitsNanoseconds(nextMicros(values))) {
                return false;
            }
        }
        return true;
    }
}
