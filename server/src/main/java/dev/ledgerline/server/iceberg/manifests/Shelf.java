package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import dev.ledgerline.server.iceberg.Client;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The generation in which this process stores one table's manifests for now, as one kind of client is told of it. No name is used twice. Thread-safe. */
record Shelf(ManifestFolders folders, Generation generation, Client client) {
    /** Engines keep what they have read by its name. */
    static String newEnding(String kind) {
        return UUID.randomUUID() + "." + kind;
    }

    /** Returns the location. */
    String put(String ending, ByteBuffer content) {
        Turns.leave();
        folders.put(generation, ending, content);
        return locationOf(ending);
    }

    String locationOf(String ending) {
        return client.spell(folders.locationOf(generation, ending));
    }

    String shownLocation() {
        return client.spell(folders.shownLocation());
    }

    String absent(String name) {
        return client.spell(folders.absent(name));
    }
}
