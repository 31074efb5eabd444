package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.cleanup.Pins;
import dev.ledgerline.core.upkeep.pack.PackingTurnException;

/** Keeps versions of one table from cleanup and vacuum, and its files from packing. Each call may be repeated. Thread-safe. */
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

    /**
     * Like {@link #pin}, and packing commits nothing until it is released.
     *
     * @throws PackingTurnException if packing is to go first
     */
    public PinInfo hold(String id) {
        String tableId = withoutPin(id).id();
        long version = router.send(new Request.Hold(tableId, Pins.checkedId(id)));
        if (version == Request.NOTHING) {
            throw new PackingTurnException();
        }
        return info(id, tableId, version);
    }

    public PinInfo renewHold(String id) {
        withoutPin(id);
        return renew(id);
    }

    public void releaseHold(String id) {
        router.send(new Request.ReleasePin(withoutPin(id).id(), Pins.checkedId(id)));
    }

    /** Asks that new holds wait, for {@link dev.ledgerline.api.Lease#DURATION} from now. */
    public TurnInfo takeTurn(String id) {
        boolean isGranted = router.send(new Request.TakeTurn(Pins.checkedId(id))) != Request.NOTHING;
        return new TurnInfo(isGranted, table.current().upkeep().holds().size());
    }

    public void endTurn(String id) {
        router.send(new Request.EndTurn(Pins.checkedId(id)));
    }

    /** The newest state. Holds need fewer rights than pins, so their calls must not reach those. */
    private TableState withoutPin(String id) {
        TableState state = table.current();
        if (state.pin(id).filter(pin -> !pin.holdsFiles()).isPresent()) {
            throw LedgerlineException.badRequest(id + " is the id of a pin. Give the hold another.");
        }
        return state;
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
