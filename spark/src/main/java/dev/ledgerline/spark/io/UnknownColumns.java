package dev.ledgerline.spark.io;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.parquet.ChangedColumns;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Stops the rewrite of a file that holds values of a column or field which its table lacks. The table may gain that
 * later, and Spark carries only the table's columns into the new file.
 *
 * @param known the table's columns as files name them
 */
public record UnknownColumns(StructType known, ChangedColumns changed, SerializableConfiguration hadoop)
        implements Serializable {
    /** Delta Lake makes up such names, for columns that it may since have dropped and for its own row ids. */
    private static final Pattern MADE_UP = Pattern.compile(".*col-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    public void requireNoneIn(String location) {
        ParquetMetadata footer = footerOf(location);
        MessageType read =
                ParquetReadSupport.clipParquetSchema(footer.getFileMetaData().getSchema(), known, false, false, true);
        footer.getBlocks().stream()
                .flatMap(rowGroup -> rowGroup.getColumns().stream())
                .filter(chunk -> !read.containsPath(chunk.getPath().toArray()) && isWorthKeeping(chunk))
                .findFirst()
                .ifPresent(chunk -> {
                    throw LedgerlineException.badRequest(
                            location + " has a column '" + chunk.getPath().toDotString()
                                    + "' that the table lacks, whose values this statement would lose. Add the column first,"
                                    + " or use 'ledgerline merge' or 'ledgerline delete', which keep it.");
                });
    }

    private boolean isWorthKeeping(ColumnChunkMetaData chunk) {
        return chunk.getStatistics().getNumNulls() != chunk.getValueCount()
                && !changed.isDropped(List.of(chunk.getPath().toArray()))
                && Stream.of(chunk.getPath().toArray()).noneMatch(MADE_UP.asMatchPredicate());
    }

    private ParquetMetadata footerOf(String location) {
        try (ParquetFileReader reader =
                ParquetFileReader.open(HadoopInputFile.fromPath(StoreFileSystem.pathOf(location), hadoop.value()))) {
            return reader.getFooter();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
