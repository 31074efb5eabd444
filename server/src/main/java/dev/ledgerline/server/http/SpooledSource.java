package dev.ledgerline.server.http;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** All of another source, on the local disk. If the disk has changed it, its last piece is withheld. */
final class SpooledSource implements ListingSource.Source {
    private static final String NAME = "reply";

    private final Spill spill;
    private final CRC32C written = new CRC32C();
    private final CRC32C read = new CRC32C();
    private final byte[] piece = new byte[StallClock.STRIDE_BYTES];
    private long bytes;
    private long offset;

    private SpooledSource(Spill spill) {
        this.spill = spill;
    }

    /** Reads {@code source} to its end, and closes it. */
    static SpooledSource of(ListingSource.Source source, LocalDisk disk) {
        SpooledSource spooled = new SpooledSource(disk.newSpill());
        try (source;
                Upload upload = spooled.spill.upload(NAME)) {
            for (ByteBuffer next = source.next(); next != null; next = source.next()) {
                spooled.bytes += next.remaining();
                spooled.written.update(next.duplicate());
                upload.write(next);
            }
            upload.finish();
            return spooled;
        } catch (RuntimeException e) {
            spooled.close();
            throw e;
        }
    }

    long bytes() {
        return bytes;
    }

    @Override
    public @Nullable ByteBuffer next() {
        int length = (int) Math.min(piece.length, bytes - offset);
        if (length == 0) {
            return null;
        }
        spill.read(NAME, offset, piece, 0, length);
        read.update(piece, 0, length);
        offset += length;
        spill.requireIntact(offset < bytes || read.getValue() == written.getValue());
        return ByteBuffer.wrap(piece, 0, length);
    }

    @Override
    public void close() {
        spill.close();
    }
}
