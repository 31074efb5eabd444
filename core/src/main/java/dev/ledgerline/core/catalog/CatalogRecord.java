package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog says of a name, until the record with the next number exists.
 *
 * @param placement null if the name is free
 * @param tableId of the table that has the name, or that was dropped. Null if a log of format 1 or 2 did not tell
 * @param key the hash of the key of the request that made this record. Empty if migration made it
 * @param formerLocations where the name's latest earlier tables lay, newest first
 */
public record CatalogRecord(
        @Tag("a") String name,
        @Tag("n") long number,
        @Tag("p") @Nullable Placement placement,
        @Tag("i") @Nullable String tableId,
        @Tag("k") String key,
        @Tag("f") List<String> formerLocations) {
    private static final int KEPT_LOCATIONS = 4;

    /** The record that gives {@code name} to a table after {@code last}, which is null at the name's first use. */
    public static CatalogRecord binding(
            String name, @Nullable CatalogRecord last, Placement placement, String tableId, String key) {
        return last == null
                ? new CatalogRecord(name, 0, placement, tableId, key, List.of())
                : last.followedBy(placement, tableId, key);
    }

    /** The first record of a table of format 1 or 2. */
    public static CatalogRecord inPlace(String name, @Nullable String tableId) {
        return new CatalogRecord(name, 0, Placement.inPlace(name), tableId, "", List.of());
    }

    /** The record that frees the name. */
    public CatalogRecord dropping(@Nullable String droppedId, String dropKey) {
        return followedBy(null, droppedId, dropKey);
    }

    /** Whether it names a log that began in format 1 or 2. */
    public boolean isInPlace() {
        return placement != null && placement.isInPlace();
    }

    private CatalogRecord followedBy(@Nullable Placement next, @Nullable String id, String nextKey) {
        List<String> former = Stream.concat(
                        Stream.ofNullable(placement).map(Placement::location), formerLocations.stream())
                .limit(KEPT_LOCATIONS)
                .toList();
        return new CatalogRecord(name, number + 1, next, id, nextKey, former);
    }
}
