package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Gathers an object in a spill and sends it as one file. A multipart upload to S3 would hold 5 MiB of heap for each writer,
 * start over after a 409, and leave billed parts behind after a crash.
 */
public final class SpilledUpload implements Upload {
    private static final String SPILLED = "upload";
    private static final int CHECKED_AT_ONCE_BYTES = 1 << 16;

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
        store.putFile(name, spill.pathOf(SPILLED));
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

    private boolean isAsWritten() {
        CRC32C found = new CRC32C();
        long size = spill.size(SPILLED);
        byte[] buffer = new byte[(int) Math.min(size, CHECKED_AT_ONCE_BYTES)];
        for (long offset = 0; offset < size; offset += buffer.length) {
            int length = (int) Math.min(buffer.length, size - offset);
            spill.read(SPILLED, offset, buffer, 0, length);
            found.update(buffer, 0, length);
        }
        return found.getValue() == written.getValue();
    }

    @Override
    public void close() {
        spill.close();
        onClose.run();
    }
}
