package dev.ledgerline.client;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.TurnInfo;
import java.util.UUID;

/**
 * A packer's wish that new merges and holds wait, on a table with automatic upkeep. It is renewed in the background
 * until it is closed. Thread-safe.
 */
public final class Turn implements AutoCloseable {
    private final TableRoutes routes;
    private final String route = "/packing-turns/" + UUID.randomUUID();
    private final Renewal renewal;

    Turn(TableRoutes routes) {
        this.routes = routes;
        this.renewal = Renewal.start(Lease.DURATION.dividedBy(4), this::ask);
    }

    public TurnInfo ask() {
        return routes.transport().send(routes.read("PUT", route), TurnInfo.class);
    }

    @Override
    public void close() {
        renewal.end(() -> routes.transport().send(routes.read("DELETE", route)));
    }
}
