package dev.ledgerline.core.replay;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Writes, finds and reads one table's roots. Thread-safe. */
public final class Roots {
    private static final int FIRST_PAGE = 4;
    private static final int PAGE = 1000;

    private final Store store;
    private final Cache cache;

    private record CacheKey(Roots roots, RootName name) {}

    public Roots(Storage storage) {
        this.store = storage.store();
        this.cache = storage.resources().cache();
    }

    /** Publishes {@code state}, which may name only objects that are durable and in the log, and returns the root. */
    public TableState write(TableState state) {
        if (state.upkeep().hasDiverged()) {
            throw new IllegalArgumentException("a root must have the log's layout");
        }
        TableState root = state.withUpkeep(state.upkeep().checkpointed(state.version(), state.slot()));
        Envelope.ROOT.create(store, RootName.of(root).objectName(), root);
        return root;
    }

    /** Reads a root, or throws {@link CorruptException} if it is missing or damaged. */
    public TableState read(RootName name) {
        TableState cached = cache.peek(new CacheKey(this, name));
        return cached == null ? readStored(name) : cached;
    }

    /** Like {@link #read}, past the cache. */
    public TableState readStored(RootName name) {
        byte[] bytes = store.read(name.objectName());
        if (bytes == null) {
            throw CorruptException.missing(name.objectName());
        }
        TableState root = Envelope.ROOT.open(name.objectName(), bytes, TableState.class);
        if (!RootName.of(root).equals(name)) {
            throw new CorruptException(name.objectName(), "it is the root of another version");
        }
        cache.put(new CacheKey(this, name), root, 6L * bytes.length);
        return root;
    }

    public boolean exists(RootName name) {
        return store.size(name.objectName()) >= 0;
    }

    public void makeDurable(RootName name) {
        store.makeDurable(name.objectName());
    }

    public Stream<RootName> newestFirst() {
        return after("");
    }

    /** The roots of {@code version} and all older ones, of earlier tables of this name too, newest first. */
    public Stream<RootName> atOrBefore(long createdSlot, long version) {
        return after(RootName.before(createdSlot, version));
    }

    public void delete(List<RootName> names) {
        store.delete(names.stream().map(RootName::objectName).toList());
    }

    private Stream<RootName> after(String name) {
        return Listing.of(store, RootName.FOLDER, name, FIRST_PAGE, PAGE)
                .map(RootName::parse)
                .flatMap(Optional::stream);
    }
}
