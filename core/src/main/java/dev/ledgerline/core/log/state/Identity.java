package dev.ledgerline.core.log.state;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which table a log holds. One that began in format 1 or 2 may have held others before.
 *
 * @param createdSlot orders the tables that had this name
 * @param keys of the name's latest creates and drops, oldest first. Other keys end with their table, but a late copy
 *     of one of these would meet the next
 * @param refusals the latest of creates and drops, oldest first. Like {@code keys}, they have since moved to the catalog
 * @param successor the catalog record in the log's seal, or null if it has none
 * @param revisedVersion the last version that changed an existing column, or 0
 * @param naming null if no rename has been tried
 * @param origin null unless the table was recovered, in format 4 or later
 */
public record Identity(
        @Tag("i") String id,
        @Tag("s") long createdSlot,
        @Tag("d") TableDefinition definition,
        @Tag("x") boolean dropped,
        @Tag("k") List<Key> keys,
        @Tag("r") List<Refusal> refusals,
        @Tag("n") @Nullable CatalogRecord successor,
        @Tag("c") long revisedVersion,
        @Tag("m") @Nullable Naming naming,
        @Tag("o") @Nullable Origin origin) {
    public static final int KEPT_KEYS = 256;

    /** The hash of an idempotency key, and the table that its write created or dropped. */
    public record Key(@Tag("h") String hash, @Tag("i") String tableId) {}

    public record Refusal(@Tag("h") String hash, @Tag("t") long timeMillis) {}

    static Identity created(@Nullable Identity before, Entry.Created entry, long slot) {
        List<Key> keys = plus(before == null ? List.of() : before.keys, entry.key(), entry.id());
        return new Identity(
                entry.id(),
                slot,
                entry.definition(),
                false,
                keys,
                before == null ? List.of() : before.refusals,
                null,
                0,
                null,
                null);
    }

    Identity after(Entry.Dropped entry) {
        return new Identity(
                id,
                createdSlot,
                definition,
                true,
                plus(keys, entry.key(), id),
                refusals,
                null,
                revisedVersion,
                naming,
                origin);
    }

    Identity after(Entry.NameRefused entry) {
        Refusal refusal = new Refusal(entry.key(), entry.timeMillis());
        return new Identity(
                id,
                createdSlot,
                definition,
                dropped,
                keys,
                latest(refusals, refusal),
                null,
                revisedVersion,
                naming,
                origin);
    }

    public boolean hasRefused(String hash) {
        return refusals.stream().anyMatch(refusal -> refusal.hash.equals(hash));
    }

    Identity after(Entry.Sealed entry) {
        return new Identity(
                id, createdSlot, definition, true, keys, refusals, entry.successor(), revisedVersion, naming, origin);
    }

    Identity withDefinition(TableDefinition next, long version) {
        long revised = next.revision() == definition.revision() ? revisedVersion : version;
        return new Identity(id, createdSlot, next, dropped, keys, refusals, null, revised, naming, origin);
    }

    Identity withNaming(Naming next) {
        return new Identity(
                id, createdSlot, definition, dropped, keys, refusals, successor, revisedVersion, next, origin);
    }

    Identity withOrigin(@Nullable Origin next) {
        return new Identity(
                id, createdSlot, definition, dropped, keys, refusals, successor, revisedVersion, naming, next);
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
        return hash == null ? keys : latest(keys, new Key(hash, tableId));
    }

    private static <T> List<T> latest(List<T> kept, T next) {
        return Stream.concat(kept.stream(), Stream.of(next))
                .skip(Math.max(0, kept.size() + 1 - KEPT_KEYS))
                .toList();
    }
}
