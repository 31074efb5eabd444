package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, as far as the cache lets it, the stored runs of a table's recent states by a digest of their ids. With that, a
 * commit can say which runs it has asked without carrying a thousand ids, as it would after a few merges. Thread-safe.
 */
public final class RunSets {
    private static final int BYTES_PER_RUN = 48;

    private final Storage storage;
    private volatile @Nullable Stored newest;

    /** The stored runs of the state after {@code slot}. */
    public record Stored(long slot, String digest, List<RunRef> runs) {}

    private record Key(String digest) {}

    public RunSets(Storage storage) {
        this.storage = storage;
    }

    /** Takes note of a state, which costs nothing until the slot changes. */
    public Stored note(long slot, Snapshot files) {
        Stored known = newest;
        if (known == null || known.slot != slot) {
            List<RunRef> stored =
                    files.refs().stream().filter(run -> !run.isInline()).toList();
            List<RunId> ids = stored.stream().map(RunRef::id).toList();
            known = new Stored(slot, digestOf(ids), stored);
            storage.resources()
                    .cache()
                    .get(new Key(known.digest), () -> Set.copyOf(ids), all -> (long) BYTES_PER_RUN * all.size());
            newest = known;
        }
        return known;
    }

    /** Null if this process has not seen such a state lately. */
    static @Nullable Set<RunId> find(Storage storage, String digest) {
        return storage.resources().cache().peek(new Key(digest));
    }

    /** Clients choose the ids of the runs that they write, so a weaker sum would not do. */
    private static String digestOf(List<RunId> ids) {
        ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES * ids.size());
        ids.forEach(id -> bytes.putLong(id.bornSlot()).putLong(id.high()).putLong(id.low()));
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes.array()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
