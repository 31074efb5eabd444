package dev.ledgerline.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Writes Iceberg's position delete file for one data file. A stretch of deleted rows takes a third of a bit for each. */
public final class PositionDeletes {
    /** The field id of the column that names the data file. */
    public static final int PATH_ID = 2147483546;

    private static final int POSITION_ID = 2147483545;
    private static final int PAGE_VALUES = 1 << 16;
    private static final int MINIBLOCK_VALUES = 32;
    private static final int MINIBLOCKS = 4;
    private static final int BLOCK_VALUES = MINIBLOCKS * MINIBLOCK_VALUES;

    private final ByteArrayOutputStream file = new ByteArrayOutputStream();
    private final ByteSink page = new ByteSink(1 << 10);
    private final int count;

    private PositionDeletes(int count) {
        this.count = count;
    }

    /** There is at least one row. */
    public static byte[] of(String dataFile, RoaringBitmap rows) {
        try {
            return new PositionDeletes(rows.getCardinality()).write(dataFile.getBytes(UTF_8), rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] write(byte[] dataFile, RoaringBitmap rows) throws IOException {
        SchemaElement path = column("file_path", Type.BYTE_ARRAY, PATH_ID)
                .setConverted_type(ConvertedType.UTF8)
                .setLogicalType(LogicalType.STRING(new StringType()));
        SchemaElement position = column("pos", Type.INT64, POSITION_ID);
        file.writeBytes("PAR1".getBytes(US_ASCII));
        int start = file.size();
        List<ColumnChunk> chunks = List.of(writePaths(path, dataFile), writePositions(position, rows));
        int footerStart = file.size();
        List<SchemaElement> schema = List.of(new SchemaElement("table").setNum_children(2), path, position);
        RowGroup group = new RowGroup(chunks, footerStart - start, count);
        Util.writeFileMetaData(
                new FileMetaData(1, schema, count, List.of(group)).setCreated_by("ledgerline version 1.0.0"), file);
        file.writeBytes(Trailer.of(file.size() - footerStart));
        return file.toByteArray();
    }

    private static SchemaElement column(String name, Type type, int id) {
        return new SchemaElement(name)
                .setType(type)
                .setRepetition_type(FieldRepetitionType.REQUIRED)
                .setField_id(id);
    }

    /** A dictionary of one value, and in each page one run of its index. */
    private ColumnChunk writePaths(SchemaElement column, byte[] dataFile) throws IOException {
        int start = file.size();
        page.writeInt(dataFile.length);
        page.write(dataFile, 0, dataFile.length);
        flush(new PageHeader(PageType.DICTIONARY_PAGE, page.size, page.size)
                .setDictionary_page_header(new DictionaryPageHeader(1, Encoding.PLAIN)));
        int dataStart = file.size();
        for (int left = count; left > 0; left -= PAGE_VALUES) {
            int values = Math.min(left, PAGE_VALUES);
            page.writeByte(1);
            page.writeVarint((long) values << 1);
            page.writeByte(0);
            flushData(values, Encoding.RLE_DICTIONARY);
        }
        ColumnChunk chunk = chunkSince(start, dataStart, column, Encoding.PLAIN, Encoding.RLE_DICTIONARY);
        chunk.getMeta_data().setDictionary_page_offset(start);
        return chunk;
    }

    private ColumnChunk writePositions(SchemaElement column, RoaringBitmap rows) throws IOException {
        int start = file.size();
        IntIterator positions = rows.getIntIterator();
        for (int left = count; left > 0; left -= PAGE_VALUES) {
            int values = Math.min(left, PAGE_VALUES);
            int last = positions.next();
            page.writeVarint(BLOCK_VALUES);
            page.writeVarint(MINIBLOCKS);
            page.writeVarint(values);
            page.writeZigzag(last);
            for (int rest = values - 1; rest > 0; rest -= BLOCK_VALUES) {
                int[] gaps = new int[BLOCK_VALUES];
                for (int i = 0; i < Math.min(rest, BLOCK_VALUES); i++) {
                    int position = positions.next();
                    gaps[i] = position - last - 1;
                    last = position;
                }
                writeBlock(gaps);
            }
            flushData(values, Encoding.DELTA_BINARY_PACKED);
        }
        return chunkSince(start, start, column, Encoding.DELTA_BINARY_PACKED);
    }

    /** Positions ascend, so 1 serves as every block's least difference. */
    private void writeBlock(int[] gaps) {
        page.writeZigzag(1);
        int[] widths = new int[MINIBLOCKS];
        for (int i = 0; i < gaps.length; i++) {
            int width = Integer.SIZE - Integer.numberOfLeadingZeros(gaps[i]);
            widths[i / MINIBLOCK_VALUES] = Math.max(widths[i / MINIBLOCK_VALUES], width);
        }
        for (int width : widths) {
            page.writeByte(width);
        }
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0; i < gaps.length; i++) {
            pending |= (long) gaps[i] << pendingBits;
            for (pendingBits += widths[i / MINIBLOCK_VALUES]; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
                page.writeByte((int) pending & 0xFF);
                pending >>>= Byte.SIZE;
            }
        }
    }

    private void flushData(int values, Encoding encoding) throws IOException {
        flush(new PageHeader(PageType.DATA_PAGE, page.size, page.size)
                .setData_page_header(new DataPageHeader(values, encoding, Encoding.RLE, Encoding.RLE)));
    }

    private void flush(PageHeader header) throws IOException {
        CRC32 sum = new CRC32();
        sum.update(page.bytes, 0, page.size);
        Util.writePageHeader(header.setCrc((int) sum.getValue()), file);
        file.write(page.bytes, 0, page.size);
        page.size = 0;
    }

    private ColumnChunk chunkSince(int start, int dataStart, SchemaElement column, Encoding... encodings) {
        int bytes = file.size() - start;
        return new ColumnChunk(start)
                .setMeta_data(new ColumnMetaData(
                        column.getType(),
                        List.of(encodings),
                        List.of(column.getName()),
                        CompressionCodec.UNCOMPRESSED,
                        count,
                        bytes,
                        bytes,
                        dataStart));
    }
}
