package dev.ledgerline.server.routes;

import dev.ledgerline.core.scan.Scan;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Listing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A scan of a table as the source of a reply. */
public record ScanSource(Table table, Scan scan) implements Listing.Source {
    public ScanSource {
        scan.allowPostponing();
    }

    @Override
    public @Nullable ByteBuffer next() {
        return scan.next();
    }

    /** This reply is lost, but the client's next attempt need not meet the same damage. */
    @Override
    public void failedMidway(RuntimeException failure) {
        if (failure instanceof CorruptException damage) {
            table.recoverFrom(damage);
        }
    }

    @Override
    public void close() {
        scan.close();
    }
}
