package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.server.iceberg.Client;
import dev.ledgerline.server.iceberg.manifests.Publisher.Publication;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The publications of a table that states a lag. Each is stored before it is served, and every coordinator serves the one
 * with the highest version, so loads never go back.
 */
record StoredPublications(ManifestFolders folders, Table table, TableInfo newest, Client client) {
    private static final int VERSION_DIGITS = 16;

    /** At most half of the retention, which leaves a reader the other half before vacuum may take its files. */
    static Duration lagOf(TableInfo table) {
        return Collections.min(List.of(
                TableProperties.icebergLag(table.properties()),
                table.retention().dividedBy(2)));
    }

    Optional<Publication> latest() {
        return folders.firstPointer(start())
                .filter(pointer -> folders.isOpen(pointer.generation()))
                .map(pointer -> new Publication(
                        ~HexFormat.fromHexDigitsToLong(pointer.rest(), 0, VERSION_DIGITS),
                        pointer.generation(),
                        pointer.content().array()));
    }

    /** The key puts the highest version first, and of those the one that lasts longest. */
    void add(Publication publication) {
        HexFormat hex = HexFormat.of();
        String key = start()
                + hex.toHexDigits(~publication.version())
                + hex.toHexDigits(~publication.generation().expiryMillis());
        folders.putPointer(key, publication.generation(), ByteBuffer.wrap(publication.reply()));
    }

    /** For how long from {@code nowMillis} it may still be served. Negative if it may not. */
    long millisLeft(Publication publication, long nowMillis) {
        long storedUntil = publication.generation().expiryMillis() - Publisher.READABLE_FOR.toMillis();
        if (publication.version() >= newest.version()) {
            return storedUntil - nowMillis;
        }
        // An erasure ends a version early.
        List<CommitInfo> nextAndOwn = table.readableHistory(publication.version() + 2, 2);
        if (nextAndOwn.size() < 2) {
            return -1;
        }
        long lagEnds = nextAndOwn.get(0).time().plus(lagOf(newest)).toEpochMilli();
        return Math.min(storedUntil, lagEnds) - nowMillis;
    }

    /** A copy of a table has the same id, and the original's pointers. */
    private String start() {
        return KeySearch.hash(client + " " + newest.id() + " " + newest.location()) + "-";
    }
}
