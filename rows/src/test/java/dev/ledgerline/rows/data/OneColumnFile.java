package dev.ledgerline.rows.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Builds a Parquet file with any statistics, as other writers leave them and DuckDB never would. */
final class OneColumnFile {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private OneColumnFile() {}

    static ByteBuffer littleEndian(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    static ByteBuffer of(SchemaElement column, Statistics statistics, byte[]... values) throws IOException {
        return of("parquet-mr version 1.15.2", Map.of(), column, statistics, values);
    }

    /** A file that DuckDB wrote, under the footer of a writer that counts each null once for every page. */
    static ByteBuffer withNullsCounted(int times, byte[] whole) throws IOException {
        int trailer = whole.length - 8;
        int start =
                trailer - ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(trailer);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(whole, start, trailer - start));
        Statistics statistics = footer.row_groups.get(0).columns.get(0).meta_data.statistics;
        statistics.setNull_count(times * statistics.null_count);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(whole, 0, start);
        return end(file, footer.setCreated_by("Polars"));
    }

    private static ByteBuffer end(ByteArrayOutputStream file, FileMetaData footer) throws IOException {
        int start = file.size();
        Util.writeFileMetaData(footer, file);
        file.write(littleEndian(4).putInt(file.size() - start).array());
        file.write(MAGIC);
        return ByteBuffer.wrap(file.toByteArray());
    }

    /** The values are in Parquet's plain encoding, less the length before a byte array. */
    static ByteBuffer of(
            String createdBy,
            Map<String, String> metadata,
            SchemaElement column,
            Statistics statistics,
            byte[]... values)
            throws IOException {
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        for (byte[] value : values) {
            if (column.getType() == Type.BYTE_ARRAY) {
                page.write(littleEndian(4).putInt(value.length).array());
            }
            page.write(value);
        }
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(MAGIC);
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, page.size(), page.size())
                        .setData_page_header(
                                new DataPageHeader(values.length, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                file);
        page.writeTo(file);

        int bytes = file.size() - MAGIC.length;
        ColumnMetaData chunk = new ColumnMetaData(
                        column.getType(),
                        List.of(Encoding.PLAIN),
                        List.of(column.getName()),
                        CompressionCodec.UNCOMPRESSED,
                        values.length,
                        bytes,
                        bytes,
                        MAGIC.length)
                .setStatistics(statistics);
        RowGroup rows = new RowGroup(List.of(new ColumnChunk(0).setMeta_data(chunk)), bytes, values.length);
        List<SchemaElement> schema = List.of(
                new SchemaElement("row").setNum_children(1), column.setRepetition_type(FieldRepetitionType.REQUIRED));
        return end(
                file,
                new FileMetaData(1, schema, values.length, List.of(rows))
                        .setCreated_by(createdBy)
                        .setKey_value_metadata(metadata.entrySet().stream()
                                .map(entry -> new KeyValue(entry.getKey()).setValue(entry.getValue()))
                                .toList())
                        .setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))));
    }
}
