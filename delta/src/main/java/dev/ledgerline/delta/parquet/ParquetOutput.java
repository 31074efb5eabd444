package dev.ledgerline.delta.parquet;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;

/** Writes a Parquet file into a store, where it appears whole or not at all. */
public final class ParquetOutput {
    private ParquetOutput() {}

    /**
     * Writes one file.
     *
     * @param rowGroupBytes about how much is held in memory
     * @param rows hands every row to the consumer that it is given
     * @return the file's length
     */
    public static long write(
            Store store,
            String name,
            MessageType schema,
            Map<String, String> metadata,
            long rowGroupBytes,
            Consumer<Consumer<Group>> rows) {
        try (Upload upload = store.upload(name)) {
            StoreOutput file = new StoreOutput(upload);
            try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(file)
                    .withConf(new PlainParquetConfiguration())
                    .withType(schema)
                    .withExtraMetaData(metadata)
                    .withRowGroupSize(rowGroupBytes)
                    .withCompressionCodec(CompressionCodecName.ZSTD)
                    // Paths and statistics never repeat, so a dictionary and a higher level only cost time.
                    .config("parquet.compression.codec.zstd.level", "1")
                    .withDictionaryEncoding(false)
                    .build()) {
                rows.accept(row -> append(writer, row));
            }
            upload.finish();
            return file.getPos();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void append(ParquetWriter<Group> writer, Group row) {
        try {
            writer.write(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
