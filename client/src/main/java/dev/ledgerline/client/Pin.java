package dev.ledgerline.client;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Keeps one version from cleanup and vacuum. It is renewed in the background until it is closed. Thread-safe. */
public final class Pin implements AutoCloseable {
    private static final long RENEW_EVERY_MILLIS = PinInfo.LAPSES_AFTER.toMillis() / 6;

    private final TableRoutes routes;
    private final String route;
    private final PinInfo info;
    private final CountDownLatch closed = new CountDownLatch(1);

    private Pin(TableRoutes routes, String route, PinInfo info) {
        this.routes = routes.pinnedTo(info.tableId());
        this.route = route;
        this.info = info;
    }

    static Pin ofNewest(TableRoutes routes) {
        String route = "/pins/" + UUID.randomUUID();
        Pin pin = new Pin(
                routes, route, routes.transport().send(routes.read("PUT", route).lengthy(), PinInfo.class));
        Thread renewer = new Thread(pin::renewUntilClosed, "ledgerline-pin");
        renewer.setDaemon(true);
        renewer.start();
        return pin;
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

    private void renewUntilClosed() {
        try {
            while (!closed.await(RENEW_EVERY_MILLIS, TimeUnit.MILLISECONDS)) {
                try {
                    requireHeld();
                } catch (LedgerlineException e) {
                    // Whoever relies on the pin asks for itself.
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed.countDown();
        try {
            routes.transport().send(routes.read("DELETE", route));
        } catch (LedgerlineException e) {
            // It lapses by itself.
        }
    }
}
