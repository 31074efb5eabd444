package dev.ledgerline.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageChecksumsTest {
    @TempDir
    private Path folder;

    @Test
    void aChangedByteInALaterPageIsFound() throws IOException {
        assertThat(PageChecksums.damagedColumn(withSecondPage("hello"), "file")).isEmpty();
        assertThat(PageChecksums.damagedColumn(withSecondPage("hfllo"), "file")).contains("note");
    }

    /** Both pages have the checksum of "hello". */
    private Path withSecondPage(String content) throws IOException {
        CRC32 checksum = new CRC32();
        checksum.update("hello".getBytes(US_ASCII));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write("PAR1".getBytes(US_ASCII));
        for (String page : List.of("hello", content)) {
            PageHeader header = new PageHeader(PageType.DATA_PAGE, 5, 5)
                    .setCrc((int) checksum.getValue())
                    .setData_page_header(new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
            Util.writePageHeader(header, file);
            file.write(page.getBytes(US_ASCII));
        }
        int footerStart = file.size();
        ColumnMetaData column = new ColumnMetaData(
                Type.BYTE_ARRAY, List.of(), List.of("note"), CompressionCodec.UNCOMPRESSED, 2, 0, footerStart - 4, 4);
        RowGroup group = new RowGroup(List.of(new ColumnChunk(4).setMeta_data(column)), 0, 2);
        List<SchemaElement> schema = List.of(
                new SchemaElement("row").setNum_children(1), new SchemaElement("note").setType(Type.BYTE_ARRAY));
        Util.writeFileMetaData(new FileMetaData(1, schema, 2, List.of(group)), file);
        file.write(ByteBuffer.allocate(4)
                .putInt(Integer.reverseBytes(file.size() - footerStart))
                .array());
        file.write("PAR1".getBytes(US_ASCII));
        return Files.write(folder.resolve(content), file.toByteArray());
    }
}
