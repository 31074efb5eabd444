package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Small files that a plan names and no version has. They lie where vacuum finds them, by their endings. */
final class PlanFiles {
    private PlanFiles() {}

    /** Returns the location of a file with this content, and creates it if it is absent. */
    static String provide(TableInfo table, String stem, String ending, byte[] content) {
        // Vacuum may take a file that is a day old, so none serves for longer than an hour.
        String name = "%s/%s-%s-%s%s"
                .formatted(
                        StockFolders.of(table.id()).manifests(),
                        stem,
                        TimeUnit.MILLISECONDS.toHours(System.currentTimeMillis()),
                        UUID.nameUUIDFromBytes(content),
                        ending);
        Store folder = Stores.open(table.location());
        if (folder.size(name) < 0) {
            folder.create(name, ByteBuffer.wrap(content));
        }
        return table.location() + "/" + name;
    }
}
