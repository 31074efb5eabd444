package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;

/** Compares a Parquet file's pages with the checksums that its writer gave them, which DuckDB ignores. */
public final class PageChecksums {
    private PageChecksums() {}

    /** Leaves a file whose pages cannot be found to its reader, which may not need that column. */
    static void requireMatch(Path path, String name) {
        Optional<String> column;
        try {
            column = damagedColumn(path, name);
        } catch (LedgerlineException unreadable) {
            return;
        }
        if (column.isPresent()) {
            throw Checksums.damaged(name, "a page of '" + column.get() + "' does not match its checksum");
        }
    }

    /** The first column with a page that differs. */
    public static Optional<String> damagedColumn(Path path, String name) {
        List<ColumnMetaData> chunks = new ArrayList<>();
        ParquetFile.open(path, name, column -> true, chunk -> chunks.add(chunk.metadata()));
        return FileBytes.reading(path, name, file -> {
            try {
                for (ColumnMetaData chunk : chunks) {
                    if (isInReach(chunk) && !isWhole(file, chunk)) {
                        return Optional.of(String.join(".", chunk.getPath_in_schema()));
                    }
                }
                return Optional.empty();
            } catch (IOException e) {
                throw ParquetFile.unreadable(name, e);
            }
        });
    }

    private static boolean isInReach(ColumnMetaData chunk) {
        long bytes = chunk.getTotal_compressed_size();
        return chunk.getData_page_offset() >= 0 && bytes >= 0 && bytes <= Integer.MAX_VALUE;
    }

    private static boolean isWhole(FileBytes file, ColumnMetaData chunk) throws IOException {
        InputStream pages = StoredChunk.pagesIn(file, chunk);
        for (long values = 0; values < chunk.getNum_values(); ) {
            PageHeader header = Pages.nextHeader(pages, StoredFooter.LONGEST_VALUE_BYTES);
            if (!header.isSetCrc()) {
                // A writer gives all pages a checksum, or none.
                return true;
            }
            if (!matches(header, pages.readNBytes(header.getCompressed_page_size()))) {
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
