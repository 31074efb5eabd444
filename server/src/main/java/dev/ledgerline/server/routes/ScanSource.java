package dev.ledgerline.server.routes;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.ListingSource;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scan of a table as the source of a reply. */
public record ScanSource(Table table, HeldCondition where, Scan scan) implements ListingSource.Source {
    /** Takes {@code where} over, and closes it if the scan cannot start. */
    public static ScanSource open(Table table, HeldCondition where, Function<Condition, Scan> start) {
        try {
            Scan scan = start.apply(where.condition());
            scan.allowPostponing();
            return new ScanSource(table, where, scan);
        } catch (RuntimeException e) {
            where.close();
            throw e;
        }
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
        try (where) {
            scan.close();
        }
    }
}
