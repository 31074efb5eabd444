package dev.ledgerline.core.vacuum;

import dev.ledgerline.core.commit.KeySearch;

/**
 * Where Iceberg's writers are told to store their files. They leave no {@link WriteNotes}, so vacuum lists these folders.
 * The names come from the table's id, so that nobody else's files lie there.
 */
public record StockFolders(String data, String manifests) {
    public static StockFolders of(String tableId) {
        String name = "iceberg-" + KeySearch.hash(tableId).substring(0, 8);
        return new StockFolders(name, "_staging/" + name);
    }
}
