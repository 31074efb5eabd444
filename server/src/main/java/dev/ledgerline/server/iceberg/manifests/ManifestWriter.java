package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.parquet.PositionDeletes;
import dev.ledgerline.server.iceberg.FileValues;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Encodes one manifest, either of data files or of delete files. Every entry has the status "existing". */
final class ManifestWriter {
    private static final int NULL = 0;
    private static final int PRESENT = 1;

    private static final byte[] PARQUET = "PARQUET".getBytes(UTF_8);

    private final boolean hasDeletes;
    private final AvroFile file;
    private final Partitions partitions;
    private final ByteSink entry = new ByteSink(1 << 10);
    private int files;
    private long rows;
    private long fileBytes;

    /** A file in the store. */
    record Listed(String location, long rows, long bytes) {}

    ManifestWriter(ManifestLayout layout, boolean hasDeletes) {
        this.hasDeletes = hasDeletes;
        Map<String, String> header = new HashMap<>(layout.header());
        header.put("content", hasDeletes ? "deletes" : "data");
        file = new AvroFile(layout.entry(), header);
        partitions = new Partitions(layout.partitionTypes());
    }

    /** @param folder in UTF-8, with its slash: where the file is listed */
    void addData(byte[] folder, EntryCursor data, Run run, long recordCount, FileValues values, Statistics statistics) {
        begin();
        entry.writeZigzag(folder.length + data.pathLength());
        BinaryValues.append(folder, 0, folder.length, entry);
        BinaryValues.append(data.pathBytes(), 0, data.pathLength(), entry);
        describe(recordCount, data.size(), values, values.seek(run, data.row()));
        statistics.write(run, data.row(), recordCount, values, entry);
        entry.writeZigzag(NULL);
        entry.writeZigzag(NULL);
        file.append(entry);
    }

    /** Engines that do not know "referenced_data_file" find the one data file by the bounds of the path. */
    void addDeletes(Listed deletes, String dataFile, FileValues values, int index) {
        begin();
        writeText(deletes.location);
        describe(deletes.rows, deletes.bytes, values, index);
        for (int counts = 0; counts < 3; counts++) {
            entry.writeZigzag(NULL);
        }
        for (int bounds = 0; bounds < 2; bounds++) {
            entry.writeZigzag(PRESENT);
            entry.writeZigzag(1);
            entry.writeZigzag(PositionDeletes.PATH_ID);
            writeText(dataFile);
            entry.writeZigzag(0);
        }
        entry.writeZigzag(NULL);
        entry.writeZigzag(PRESENT);
        writeText(dataFile);
        file.append(entry);
    }

    private void begin() {
        entry.writeZigzag(0);
        writeOptional(LoadReply.HISTORY_ID);
        writeOptional(Manifest.SEQUENCE_NUMBER);
        writeOptional(Manifest.SEQUENCE_NUMBER);
        entry.writeZigzag(hasDeletes ? 1 : 0);
    }

    private void describe(long recordCount, long bytes, FileValues values, int index) {
        BinaryValues.writeBytes(PARQUET, 0, PARQUET.length, entry);
        partitions.write(values, index, entry);
        entry.writeZigzag(recordCount);
        entry.writeZigzag(bytes);
        entry.writeZigzag(NULL);
        files++;
        rows += recordCount;
        fileBytes += bytes;
    }

    private void writeOptional(long number) {
        entry.writeZigzag(PRESENT);
        entry.writeZigzag(number);
    }

    private void writeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        BinaryValues.writeBytes(bytes, 0, bytes.length, entry);
    }

    int bytesSoFar() {
        return file.bytesSoFar();
    }

    /** @param store takes the content, and returns its location */
    Manifest finish(Function<ByteBuffer, String> store) {
        ByteBuffer content = file.finish();
        int bytes = content.remaining();
        return new Manifest(
                store.apply(content), bytes, hasDeletes, files, rows, fileBytes, ByteBuffer.wrap(partitions.summary()));
    }
}
