package dev.ledgerline.client;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import java.time.Duration;
import java.util.UUID;

/** Keeps one version from cleanup and vacuum. It is renewed in the background until it is closed. Thread-safe. */
public final class Pin implements AutoCloseable {
    private static final Duration RENEW_EVERY = PinInfo.LAPSES_AFTER.dividedBy(6);

    private final TableRoutes routes;
    private final String route;
    private final PinInfo info;
    private final Renewal renewal;

    private Pin(TableRoutes routes, String route, PinInfo info) {
        this.routes = routes.pinnedTo(info.tableId());
        this.route = route;
        this.info = info;
        this.renewal = Renewal.start(RENEW_EVERY, this::requireHeld);
    }

    /** @param folder the route of pins or of holds */
    static Pin ofNewest(TableRoutes routes, String folder) {
        String route = folder + UUID.randomUUID();
        return new Pin(
                routes, route, routes.transport().send(routes.read("PUT", route).lengthy(), PinInfo.class));
    }

    public PinInfo info() {
        return info;
    }

    /** Returns only if the version has been kept from the start until now, and otherwise throws {@code not_found}. */
    public void requireHeld() {
        PinInfo now = routes.transport().send(routes.read("POST", route + "/lease"), PinInfo.class);
        // A copy of the first request that was held up pins a later version.
        if (now.version() != info.version()) {
            throw LedgerlineException.notFound("The pin " + info.id() + " has lapsed.");
        }
    }

    @Override
    public void close() {
        renewal.end(() -> routes.transport().send(routes.read("DELETE", route)));
    }
}
