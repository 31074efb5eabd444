package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.write.commit.KeySearch;
import java.util.HexFormat;

/**
 * Where Iceberg's writers are told to store their files. They leave no {@link WriteNotes}, so vacuum lists these folders.
 * The names come from the table's id, so that nobody else's files lie there.
 */
public record StockFolders(String data, String manifests) {
    /** So many versions in a row share the manifest list that writers append to. */
    public static final int VERSIONS_PER_LIST = 64;

    public static StockFolders of(String tableId) {
        String name = "iceberg-" + KeySearch.hash(tableId).substring(0, 8);
        return new StockFolders(name, "_staging/" + name);
    }

    public static long firstVersionOfList(long version) {
        return version - version % VERSIONS_PER_LIST;
    }

    /** The catalog's manifest list for a version. Their names sort by version. */
    public String listOf(long version, int specId) {
        return stemOf(version) + "-" + specId + ".avro";
    }

    /** Whether this is the catalog's list for a version from {@code oldestVersion} on. */
    boolean isRetainedList(String path, long oldestVersion) {
        return path.startsWith(listPrefix()) && path.compareTo(stemOf(oldestVersion)) >= 0;
    }

    private String stemOf(long version) {
        return listPrefix() + HexFormat.of().toHexDigits(firstVersionOfList(version));
    }

    private String listPrefix() {
        return manifests + "/versions-";
    }
}
