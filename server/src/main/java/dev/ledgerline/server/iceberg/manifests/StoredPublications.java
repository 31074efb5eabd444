package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.store.RetentionClock;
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
import java.util.Map;
import java.util.Optional;

/**
 * The publications of a table that states a lag. Each kind of client has its own. A version is marked before it is served
 * to any, and none is served a lower one than the highest mark, so loads never go back.
 */
record StoredPublications(ManifestFolders folders, Table table, TableInfo newest) {
    private static final String MARKS = "ALL";
    private static final int VERSION_DIGITS = 16;

    /** At most half of the retention, which leaves a reader the other half before vacuum may take its files. */
    static Duration lagOf(TableInfo table) {
        return Collections.min(List.of(
                TableProperties.icebergLag(table.properties()),
                table.retention().dividedBy(2)));
    }

    /** The client's latest publication, unless another client may have had a later version. */
    Optional<Publication> latest(Client client) {
        return folders.firstPointer(start(client.name()))
                .filter(pointer -> folders.isOpen(pointer.generation()))
                .map(pointer -> new Publication(
                        versionOf(pointer),
                        pointer.generation(),
                        pointer.content().array()))
                .filter(found -> found.version() >= newest.version() || found.version() >= highestMark());
    }

    /**
     * The version for a client that has none to be served. It joins the others if their version will last, since a later
     * one would make each of them wait in turn.
     */
    TableInfo next() {
        long marked = highestMark();
        return marked >= 0 && marked < newest.version() && !isEnding(lagLeftMillis(marked))
                ? table.describe(At.version(marked))
                : newest;
    }

    /** Takes publications of one version. */
    void add(Map<Client, Publication> publications) {
        put(MARKS, publications.values().iterator().next(), ByteBuffer.allocate(0));
        publications.forEach((client, made) -> put(client.name(), made, ByteBuffer.wrap(made.reply())));
    }

    /** For how long it may still be served. Negative if it may not. */
    long millisLeft(Publication publication) {
        long storedUntil = publication.generation().expiryMillis() - Publisher.READABLE_FOR.toMillis();
        return Math.min(storedUntil - table.clock().latestMillis(), lagLeftMillis(publication.version()));
    }

    boolean isEnding(long leftMillis) {
        return leftMillis < lagOf(newest).toMillis() / 2;
    }

    private long lagLeftMillis(long version) {
        if (version >= newest.version()) {
            return Long.MAX_VALUE;
        }
        // An erasure ends a version early.
        List<CommitInfo> nextAndOwn = table.readableHistory(version + 2, 2);
        if (nextAndOwn.size() < 2) {
            return -1;
        }
        long ageMillis = table.clock().latestMillis() - nextAndOwn.get(0).time().toEpochMilli();
        // A fast clock has dated that commit, so its age is unknown.
        return ageMillis < -RetentionClock.AGREEMENT_MILLIS ? -1 : lagOf(newest).toMillis() - ageMillis;
    }

    /** Negative if there is none. */
    private long highestMark() {
        return folders.firstPointer(start(MARKS))
                .map(StoredPublications::versionOf)
                .orElse(-1L);
    }

    /** The key puts the highest version first, and of those the one that lasts longest. */
    private void put(String kind, Publication publication, ByteBuffer content) {
        HexFormat hex = HexFormat.of();
        String key = start(kind)
                + hex.toHexDigits(~publication.version())
                + hex.toHexDigits(~publication.generation().expiryMillis());
        folders.putPointer(key, publication.generation(), content);
    }

    private static long versionOf(ManifestFolders.Pointer pointer) {
        return ~HexFormat.fromHexDigitsToLong(pointer.rest(), 0, VERSION_DIGITS);
    }

    /** A copy of a table has the same id, and the original's pointers. */
    private String start(String kind) {
        return KeySearch.hash(kind + " " + newest.id() + " " + newest.location()) + "-";
    }
}
