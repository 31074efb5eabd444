package dev.ledgerline.trino;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.FileBytes;
import dev.ledgerline.parquet.FileChecksum;
import dev.ledgerline.parquet.StoredFooter;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.reader.MetadataReader;
import java.io.IOException;
import java.util.Optional;

/** A data file with its footer read. It gives Trino's reader no byte that fails the file's checksums. Not thread-safe. */
final class OpenFile extends AbstractParquetDataSource {
    /** Nothing is known of which writers get page indexes and Bloom filters right. */
    static final ParquetReaderOptions OPTIONS = ParquetReaderOptions.builder()
            .withUseColumnIndex(false)
            .withBloomFilter(false)
            .build();

    /** A file of up to this size takes one request. */
    private static final int SMALL_FILE_BYTES = 2 << 20;

    private static final int FOOTER_READ_BYTES = 128 << 10;

    private final Store folder;
    private final FilePiece piece;
    private final FileBytes bytes;
    private final StoredFooter footer;
    private final ParquetMetadata metadata;

    OpenFile(Store folder, FilePiece piece) throws IOException {
        super(new ParquetDataSourceId(piece.file().path()), piece.file().size(), OPTIONS);
        DataFile file = piece.file();
        this.folder = folder;
        this.piece = piece;
        try {
            bytes = CheckedFile.checking(
                    FileBytes.of(folder, file.path(), file.size()), heldBytes(file), file.modificationTime());
            FileChecksum.requireIfSmall(folder, file.path(), file.size(), file.crc32c());
            footer = StoredFooter.of(bytes);
            metadata = MetadataReader.readFooter(this, OPTIONS, Optional.empty(), Optional.empty());
        } catch (IOException | RuntimeException e) {
            folder.distrust(file.path());
            requireCommittedSize(folder, file);
            throw e;
        }
    }

    private static void requireCommittedSize(Store folder, DataFile file) {
        long size = folder.size(file.path());
        if (size != file.size()) {
            String problem = size < 0 ? "is missing" : "has " + size + " bytes, but was committed with " + file.size();
            throw new LedgerlineException(
                    ErrorCode.CORRUPT, file.location(folder.location()) + " " + problem + ". " + CheckedFile.REMEDY);
        }
    }

    /** How much of a file's end is fetched at once, and kept while it is open. */
    static int heldBytes(DataFile file) {
        return file.size() <= SMALL_FILE_BYTES ? (int) file.size() : FOOTER_READ_BYTES;
    }

    FilePiece piece() {
        return piece;
    }

    String location() {
        return bytes.name();
    }

    StoredFooter footer() {
        return footer;
    }

    ParquetMetadata metadata() {
        return metadata;
    }

    /** By its row groups, since some writers state another total. */
    long rows() {
        return Failures.reading(location(), () -> metadata.getBlocks().stream()
                .mapToLong(BlockMetadata::rowCount)
                .sum());
    }

    @Override
    protected void readInternal(long position, byte[] into, int at, int length) {
        bytes.ranges().read(position, into, at, length);
    }

    /** Lets go of the store's handle to the file. */
    @Override
    public void close() {
        folder.distrust(piece.file().path());
    }
}
