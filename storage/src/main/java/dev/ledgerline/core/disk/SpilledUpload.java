package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Gathers an object in a spill and sends it as one file. A multipart upload to S3 would hold 5 MiB of heap for each writer,
 * start over after a 409, and leave billed parts behind after a crash.
 */
public final class SpilledUpload implements Upload {
    private static final String SPILLED = "upload";

    private final Store store;
    private final String name;
    private final Spill spill;
    private final Upload spilled;
    private final Consumer<CacheFile> afterwards;
    private final Runnable onClose;
    private final CRC32C written = new CRC32C();

    /** @param afterwards is given the spill once the object is stored */
    public SpilledUpload(Store store, String name, LocalDisk disk, Consumer<CacheFile> afterwards, Runnable onClose) {
        this.store = store;
        this.name = name;
        this.spill = disk.newSpill();
        this.spilled = spill.upload(SPILLED);
        this.afterwards = afterwards;
        this.onClose = onClose;
    }

    /** For a process without a local disk of its own. */
    public static Upload inTemporaryFolder(Store store, String name) {
        Names.checked(name);
        LocalDisk disk = LocalDisk.temporary(Long.MAX_VALUE);
        return new SpilledUpload(store, name, disk, CacheFile::delete, disk::close);
    }

    @Override
    public void write(ByteBuffer bytes) {
        written.update(bytes.duplicate());
        spilled.write(bytes);
    }

    @Override
    public void finish() {
        spilled.finish();
        if (spill.size(SPILLED) == 0) {
            // A spill has no file before its first byte.
            if (!store.create(name)) {
                throw StoreException.taken(store.location() + "/" + name);
            }
            return;
        }
        spill.requireIntact(isAsWritten());
        try {
            store.putFile(name, spill.pathOf(SPILLED));
        } catch (RuntimeException failure) {
            spill.requireIntact(isAsWritten());
            throw failure;
        }
        // Sending may take minutes, and the object may be a commit's only copy.
        boolean wasSentIntact = isAsWritten();
        if (!wasSentIntact) {
            store.delete(List.of(name));
        }
        spill.requireIntact(wasSentIntact);
        CacheFile copy = spill.moveToCache(SPILLED);
        if (copy != null) {
            afterwards.accept(copy);
        }
    }

    /** Reads by the path, as the store does. The spill's open handle would outlast a replacement of the file. */
    private boolean isAsWritten() {
        try (var found =
                new CheckedInputStream(new FileInputStream(spill.pathOf(SPILLED).toFile()), new CRC32C())) {
            return found.transferTo(OutputStream.nullOutputStream()) == spill.size(SPILLED)
                    && found.getChecksum().getValue() == written.getValue();
        } catch (IOException unreadable) {
            return false;
        }
    }

    @Override
    public void close() {
        spill.close();
        onClose.run();
    }
}
