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
 * @param rename the one that has reserved the name, or freed it
 */
public record CatalogRecord(
        @Tag("a") String name,
        @Tag("n") long number,
        @Tag("p") @Nullable Placement placement,
        @Tag("i") @Nullable String tableId,
        @Tag("k") String key,
        @Tag("f") List<String> formerLocations,
        @Tag("r") @Nullable Rename rename) {
    private static final int KEPT_LOCATIONS = 4;

    /** The record that gives {@code name} to a table after {@code last}, which is null at the name's first use. */
    public static CatalogRecord binding(
            String name, @Nullable CatalogRecord last, Placement placement, String tableId, String key) {
        return last == null
                ? new CatalogRecord(name, 0, placement, tableId, key, List.of(), null)
                : last.followedBy(placement, tableId, key);
    }

    /** The first record of a table of format 1 or 2. */
    public static CatalogRecord inPlace(String name, @Nullable String tableId) {
        return new CatalogRecord(name, 0, Placement.inPlace(name), tableId, "", List.of(), null);
    }

    /** The record that frees the name. */
    public CatalogRecord dropping(@Nullable String droppedId, String dropKey) {
        return followedBy(null, droppedId, dropKey);
    }

    /** The record that keeps a free name for a rename, after {@code last}. */
    public static CatalogRecord reserving(@Nullable CatalogRecord last, Rename rename, String tableId, String key) {
        return last == null
                ? new CatalogRecord(rename.to(), 0, null, tableId, key, List.of(), rename)
                : last.dropping(tableId, key).with(rename);
    }

    public CatalogRecord with(Rename cause) {
        return new CatalogRecord(name, number, placement, tableId, key, formerLocations, cause);
    }

    /** The rename for which it keeps the name, if any. */
    public @Nullable Rename reservation() {
        return rename != null && rename.to().equals(name) ? rename : null;
    }

    /** The rename that has freed the name, if any. */
    public @Nullable Rename departure() {
        return rename != null && rename.from().equals(name) ? rename : null;
    }

    public boolean follows(CatalogRecord last) {
        return name.equals(last.name) && number == last.number + 1;
    }

    /** Whether it names a log that began in format 1 or 2. */
    public boolean isInPlace() {
        return placement != null && placement.isInPlace();
    }

    public CatalogRecord followedBy(@Nullable Placement next, @Nullable String id, String nextKey) {
        List<String> former = Stream.concat(
                        Stream.ofNullable(placement).map(Placement::location), formerLocations.stream())
                .limit(KEPT_LOCATIONS)
                .toList();
        return new CatalogRecord(name, number + 1, next, id, nextKey, former, null);
    }
}
