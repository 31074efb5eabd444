package dev.ledgerline.core.table;

import dev.ledgerline.api.PinInfo;
import dev.ledgerline.core.cleanup.Pins;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.sequence.TableLog;

/** Keeps versions of one table from cleanup and vacuum while they are copied. Each call may be repeated. Thread-safe. */
public final class TablePins {
    private final TableLog table;
    private final Router router;

    TablePins(TableLog table, Router router) {
        this.table = table;
        this.router = router;
    }

    /** Pins the newest version under an id that the caller has made up. */
    public PinInfo pin(String id) {
        String tableId = table.current().id();
        return info(id, tableId, router.send(new Request.Pin(tableId, Pins.checkedId(id))));
    }

    /** Throws {@code not_found} if the pin has left the log. */
    public PinInfo renew(String id) {
        String tableId = table.current().id();
        return info(id, tableId, router.send(new Request.RenewPin(tableId, Pins.checkedId(id))));
    }

    public void release(String id) {
        router.send(new Request.ReleasePin(table.current().id(), Pins.checkedId(id)));
    }

    private PinInfo info(String id, String tableId, long version) {
        return new PinInfo(
                id,
                version,
                tableId,
                table.dataFiles().location(),
                table.binding().placement().incarnation());
    }
}
