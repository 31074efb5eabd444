package dev.ledgerline.core.state;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which table has a name, or had it last.
 *
 * @param createdSlot orders the tables that had this name
 * @param keys of the name's latest creates and drops, oldest first. Other keys end with their table, but a late copy
 *     of one of these would meet the next. Before them come as many of their latest refusals
 */
public record Identity(String id, long createdSlot, TableDefinition definition, boolean dropped, List<Key> keys) {
    public static final int KEPT_KEYS = 256;

    /** Stands before the time of a refusal, where a table's id would. So release 0.2 reads it, and never asks for it. */
    private static final String REFUSED_AT = "refused at ";

    /** The hash of an idempotency key, and the table that its write created or dropped. Or the hash of a refusal. */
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

    Identity after(Receipt refusal) {
        Key key = new Key(refusal.key(), REFUSED_AT + refusal.timeMillis());
        return new Identity(id, createdSlot, definition, dropped, joined(latest(refusals(keys), key), writes(keys)));
    }

    public boolean hasRefused(String hash) {
        return tableOfKey(hash) != null;
    }

    public boolean mayHaveForgottenKeys() {
        return writes(keys).size() >= KEPT_KEYS;
    }

    public boolean mayHaveForgottenRefusals() {
        return refusals(keys).size() >= KEPT_KEYS;
    }

    /** Whether refusals from {@code timeMillis} on may have been displaced by later ones. */
    public boolean mayHaveForgottenRefusalsSince(long timeMillis) {
        List<Key> kept = refusals(keys);
        return kept.size() >= KEPT_KEYS
                && Long.parseLong(kept.get(0).tableId.substring(REFUSED_AT.length())) >= timeMillis;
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
        return hash == null ? keys : joined(refusals(keys), latest(writes(keys), new Key(hash, tableId)));
    }

    private static List<Key> latest(List<Key> keys, Key next) {
        return Stream.concat(keys.stream(), Stream.of(next))
                .skip(Math.max(0, keys.size() + 1 - KEPT_KEYS))
                .toList();
    }

    /** Refusals come first, where release 0.2 makes room. */
    private static List<Key> joined(List<Key> refusals, List<Key> writes) {
        return Stream.concat(refusals.stream(), writes.stream()).toList();
    }

    private static List<Key> refusals(List<Key> keys) {
        return keys.stream().filter(key -> key.tableId.startsWith(REFUSED_AT)).toList();
    }

    private static List<Key> writes(List<Key> keys) {
        return keys.stream().filter(key -> !key.tableId.startsWith(REFUSED_AT)).toList();
    }
}
