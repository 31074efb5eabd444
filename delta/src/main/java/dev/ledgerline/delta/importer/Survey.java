package dev.ledgerline.delta.importer;

import com.fasterxml.jackson.databind.MappingIterator;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.store.Upload;
import dev.ledgerline.delta.parquet.StoreInput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** What the footers have said, kept on the local disk until all are read and the table can be made. Adds are thread-safe. */
final class Survey implements AutoCloseable {
    private static final String NAME = "footers";
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int BATCH_CHARS = 4 << 20;

    /** @param stats as JSON */
    record Found(FileSource.File file, String stats, int shape) {}

    private final Spill spill;
    private final Upload upload;
    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    private final DeflaterOutputStream out;
    private long count;

    /** Takes the spill over. */
    Survey(Spill spill) {
        this.spill = spill;
        upload = spill.upload(NAME);
        out = new DeflaterOutputStream(new ToUpload(), deflater, BUFFER_BYTES);
    }

    void add(Found found) {
        byte[] json = Json.toBytes(found);
        synchronized (this) {
            try {
                out.write(json);
                count++;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    synchronized long count() {
        return count;
    }

    /** After the last add. */
    void forEachBatch(int mostFiles, Consumer<List<Found>> action) {
        try {
            if (!deflater.finished()) {
                out.finish();
                upload.finish();
            }
            try (MappingIterator<Found> all = Json.mapper()
                    .readerFor(Found.class)
                    .readValues(new InflaterInputStream(StoreInput.of(spill, NAME, 0, spill.size(NAME))))) {
                while (all.hasNextValue()) {
                    List<Found> batch = new ArrayList<>();
                    for (long chars = 0; chars < BATCH_CHARS && batch.size() < mostFiles && all.hasNextValue(); ) {
                        batch.add(all.nextValue());
                        chars += batch.get(batch.size() - 1).stats.length();
                    }
                    action.accept(batch);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        deflater.end();
        upload.close();
        spill.close();
    }

    private final class ToUpload extends OutputStream {
        @Override
        public void write(int one) {
            write(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int at, int length) {
            upload.write(ByteBuffer.wrap(bytes, at, length));
        }
    }
}
