package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The generation in which this process stores one table's manifests for now. No name is used twice. Thread-safe. */
record Shelf(ManifestFolders folders, Generation generation) {
    /** Engines keep what they have read by its name. */
    static String newEnding(String kind) {
        return UUID.randomUUID() + "." + kind;
    }

    /** Returns the location. */
    String put(String ending, byte[] content) {
        Turns.leave();
        return folders.put(generation, ending, ByteBuffer.wrap(content));
    }

    String locationOf(String ending) {
        return folders.locationOf(generation, ending);
    }
}
