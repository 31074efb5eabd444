package dev.ledgerline.core.state;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Entry;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which table has a name, or had it last.
 *
 * @param createdSlot orders the tables that had this name
 * @param keys of the name's latest creates and drops, oldest first. Other keys end with their table, but a late copy
 *     of one of these would meet the next
 */
public record Identity(String id, long createdSlot, TableDefinition definition, boolean dropped, List<Key> keys) {
    public static final int KEPT_KEYS = 256;

    /** The hash of an idempotency key, and the table that its write created or dropped. */
    public record Key(String hash, String tableId) {}

    public Identity {
        // Format 1 has none.
        keys = Objects.requireNonNullElse(keys, List.of());
    }

    static Identity created(@Nullable Identity before, Entry.Created entry, long slot) {
        List<Key> earlier = before == null ? List.of() : before.keys;
        return new Identity(entry.id(), slot, entry.definition(), false, plus(earlier, entry.key(), entry.id()));
    }

    Identity after(Entry.Dropped entry) {
        return new Identity(id, createdSlot, definition, true, plus(keys, entry.key(), id));
    }

    Identity withDefinition(TableDefinition next) {
        return new Identity(id, createdSlot, next, dropped, keys);
    }

    /** Later formats keep the key of every create, so no table that has one goes back to format 1. */
    public boolean mayBeOfFormatOne() {
        return keys.stream().noneMatch(key -> key.tableId.equals(id));
    }

    @Nullable
    String tableOfKey(String hash) {
        return keys.stream()
                .filter(key -> key.hash.equals(hash))
                .map(Key::tableId)
                .findAny()
                .orElse(null);
    }

    private static List<Key> plus(List<Key> keys, @Nullable String hash, String tableId) {
        return hash == null
                ? keys
                : Stream.concat(keys.stream(), Stream.of(new Key(hash, tableId)))
                        .skip(Math.max(0, keys.size() + 1 - KEPT_KEYS))
                        .toList();
    }
}
