package dev.ledgerline.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Compares a Parquet file's pages with the checksums that its writer gave them, which DuckDB ignores. */
public final class PageChecksums {
    private PageChecksums() {}

    /** The first column with a page that differs. */
    public static Optional<String> damagedColumn(Path path, String name) {
        List<ColumnMetaData> chunks = new ArrayList<>();
        ParquetFile.open(path, name, column -> true, chunk -> chunks.add(chunk.metadata()));
        return FileBytes.reading(path, name, file -> {
            try {
                for (ColumnMetaData chunk : chunks) {
                    if (!isWhole(file, chunk)) {
                        return Optional.of(String.join(".", chunk.getPath_in_schema()));
                    }
                }
                return Optional.empty();
            } catch (IOException e) {
                throw ParquetFile.unreadable(name, e);
            }
        });
    }

    private static boolean isWhole(FileBytes file, ColumnMetaData chunk) throws IOException {
        InputStream pages = StoredChunk.pagesIn(file, chunk);
        for (long values = 0; values < chunk.getNum_values(); ) {
            PageHeader header = Util.readPageHeader(pages);
            if (!header.isSetCrc()) {
                // A writer gives all pages a checksum, or none.
                return true;
            }
            if (!matches(header, pages.readNBytes(Math.max(0, header.getCompressed_page_size())))) {
                return false;
            }
            values += valuesIn(header);
        }
        return true;
    }

    static boolean matches(PageHeader header, byte[] body) {
        CRC32 checksum = new CRC32();
        checksum.update(body);
        return (int) checksum.getValue() == header.getCrc();
    }

    private static int valuesIn(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }
}
