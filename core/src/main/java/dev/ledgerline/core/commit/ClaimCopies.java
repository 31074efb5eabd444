package dev.ledgerline.core.commit;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second copy of the claims that last for good. Every add is checked against them, and no log could rebuild
 * one. A copy is named after its run, so cleanup treats it as it does that. Thread-safe.
 */
public record ClaimCopies(Storage storage) {
    private static final Logger LOG = LoggerFactory.getLogger(ClaimCopies.class);
    private static final String SUFFIX = "-copy";
    private static final int PIECE_BYTES = 256 << 10;

    /** Copies what has no copy yet. The next vacuum makes up for a failure. */
    public void keep(TableState state) {
        for (Claim claim : state.layout().claims()) {
            RunRef run = claim.ref();
            List<String> lacking = claim.status() == Claim.Status.OWNED || run.isInline()
                    ? List.of()
                    : run.objectNames().stream()
                            .filter(name -> storage.store().size(name + SUFFIX) < 0)
                            .toList();
            if (!lacking.isEmpty()) {
                try {
                    verify(run);
                    lacking.forEach(name -> copy(name, name + SUFFIX));
                } catch (CorruptException e) {
                    if (!isLostTombstone(claim, e)) {
                        throw e;
                    }
                    LOG.warn("{} Until this tombstone expires, commits look for each file that they add.", e.detail());
                } catch (StoreException e) {
                    LOG.warn("A claim has no second copy yet: {}", e.detail());
                }
            }
        }
    }

    /** Whether {@code damage} is to {@code claim}, and that is a tombstone which no copy can mend. */
    public boolean isLostTombstone(Claim claim, CorruptException damage) {
        return claim.isTombstone()
                && holds(claim, damage.objectName())
                && storage.store().size(damage.objectName() + SUFFIX) < 0;
    }

    /** Puts the object of {@code damage} back, and returns false if it is no claim's or has no copy. */
    public boolean mend(CorruptException damage, TableState state) {
        String name = damage.objectName();
        Store store = storage.store();
        Claim claim = state.layout().claims().stream()
                .filter(one -> holds(one, name))
                .findAny()
                .orElse(null);
        if (claim == null || store.size(name + SUFFIX) < 0) {
            return false;
        }
        LOG.warn("{} Putting its copy back.", damage.detail());
        store.delete(List.of(name));
        copy(name + SUFFIX, name);
        if (claim.isTombstone()) {
            try {
                verify(claim.ref());
            } catch (CorruptException still) {
                // The copy has no more to give, and commits do without the tombstone only once it is gone.
                store.delete(List.of(name + SUFFIX));
            }
        }
        return true;
    }

    private static boolean holds(Claim claim, String object) {
        return !claim.ref().isInline() && claim.ref().objectNames().contains(object);
    }

    private void verify(RunRef run) {
        storage.runs().reopen(run).verifyChecksums(() -> {});
    }

    private void copy(String from, String to) {
        Store store = storage.store();
        byte[] buffer = new byte[PIECE_BYTES];
        try (Upload upload = store.upload(to)) {
            for (Span piece : new Span(0, Math.max(1, store.size(from))).pieces(PIECE_BYTES)) {
                store.read(from, piece.offset(), buffer, 0, (int) piece.length());
                upload.write(ByteBuffer.wrap(buffer, 0, (int) piece.length()));
            }
            upload.finish();
        }
    }
}
