package dev.ledgerline.core.store;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An object that only takes up room. Nothing may be deleted before the log says so, so a store that is full could never
 * be freed again. The work that frees it deletes this object first. Thread-safe.
 */
public final class Ballast {
    private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);
    private static final int PIECE_BYTES = 64 << 10;
    private static final int SMALL_BYTES = 256 << 10;

    private final Store root;
    private final String name;
    private final long leastBytes;

    private Ballast(Store root, String name, long leastBytes) {
        this.root = root;
        this.name = name;
        this.leastBytes = leastBytes;
    }

    /** For vacuum and cleanup. Each step has its own, since others may fill the room that the step before it made. */
    public static Ballast forFreeing(Store root) {
        return new Ballast(root, ".ledgerline-ballast", 4 << 20);
    }

    /** Only a sequencer cleans up. */
    public static Ballast forTakeover(Store root) {
        return new Ballast(root, ".ledgerline-ballast-takeover", SMALL_BYTES);
    }

    /** A shorter retention may be what lets vacuum delete anything. */
    public static Ballast forAlter(Store root) {
        return new Ballast(root, ".ledgerline-ballast-alter", SMALL_BYTES);
    }

    /** Whether what room the store has is not that of a ballast which was given up in order to free it. */
    public static boolean isRoomSpare(Store root) {
        return !root.canFill() || (root.size(forAlter(root).name) >= 0 && root.size(forFreeing(root).name) >= 0);
    }

    /** Writes the object if there is room, unless it is in place and has {@code bytes}, or the store cannot fill. */
    public void restore(long bytes) {
        try {
            if (root.canFill() && root.size(name) < Math.max(leastBytes, bytes)) {
                root.delete(List.of(name));
                write(Math.max(leastBytes, bytes * 3 / 2));
            }
        } catch (StoreException failure) {
            LOG.debug("The ballast is not in place: {}", failure.detail());
        }
    }

    /** Runs {@code work}, and leaves room for its repeat if it fails. */
    public <T> T releasingOnFailure(Supplier<T> work) {
        try {
            return work.get();
        } catch (LedgerlineException failure) {
            releaseAfter(failure);
            throw failure;
        }
    }

    /**
     * Returns whether there is more room now for a repeat of what failed. Any failure of the store counts, because a
     * sequencer elsewhere does not tell why its write failed, and the object soon comes back.
     */
    public boolean releaseAfter(LedgerlineException failure) {
        boolean mayBeFull = failure.code() == ErrorCode.BUSY || failure.code() == ErrorCode.OUTCOME_UNKNOWN;
        try {
            if (!mayBeFull || root.size(name) < 0) {
                return false;
            }
            root.delete(List.of(name));
            return true;
        } catch (StoreException alsoFailed) {
            failure.addSuppressed(alsoFailed);
            return false;
        }
    }

    /** The bytes are noise, since a file system may compress them. */
    private void write(long bytes) {
        ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
        long noise = 1;
        try (Upload upload = root.upload(name)) {
            for (long written = 0; written < bytes; written += PIECE_BYTES) {
                piece.clear();
                while (piece.hasRemaining()) {
                    noise = noise * 6364136223846793005L + 1;
                    piece.putInt((int) (noise >>> Integer.SIZE));
                }
                upload.write(piece.flip());
            }
            upload.finish();
        }
    }
}
