package dev.ledgerline.rows.verify;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Compares a Parquet file's pages with the checksums that its writer gave them, which DuckDB ignores. */
final class PageChecksums {
    private static final int TRAILER_BYTES = 8;

    private PageChecksums() {}

    /** The first column with a page that differs. */
    static Optional<String> damagedColumn(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            long footerEnd = file.size() - TRAILER_BYTES;
            int footerBytes = ByteBuffer.wrap(from(file, footerEnd).readNBytes(Integer.BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .getInt();
            for (RowGroup group :
                    Util.readFileMetaData(from(file, footerEnd - footerBytes)).getRow_groups()) {
                for (ColumnChunk chunk : group.getColumns()) {
                    if (!isWhole(file, chunk.getMeta_data())) {
                        return Optional.of(String.join(".", chunk.getMeta_data().getPath_in_schema()));
                    }
                }
            }
            return Optional.empty();
        }
    }

    private static boolean isWhole(FileChannel file, ColumnMetaData chunk) throws IOException {
        long dictionary = chunk.getDictionary_page_offset();
        InputStream pages = from(
                file, dictionary > 0 ? Math.min(dictionary, chunk.getData_page_offset()) : chunk.getData_page_offset());
        for (long values = 0; values < chunk.getNum_values(); ) {
            PageHeader header = Util.readPageHeader(pages);
            if (!header.isSetCrc()) {
                // A writer gives all pages a checksum, or none.
                return true;
            }
            CRC32 checksum = new CRC32();
            checksum.update(pages.readNBytes(Math.max(0, header.getCompressed_page_size())));
            if ((int) checksum.getValue() != header.getCrc()) {
                return false;
            }
            values += valuesIn(header);
        }
        return true;
    }

    private static int valuesIn(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }

    private static InputStream from(FileChannel file, long offset) throws IOException {
        return new BufferedInputStream(Channels.newInputStream(file.position(offset)));
    }
}
