package dev.ledgerline.client.transport;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A transport whose watchdog goes by a clock that only the test moves. */
public final class SteppedTransport {
    public final Transport transport;

    private final AtomicLong nanos = new AtomicLong();
    private final Endpoints endpoints;

    public SteppedTransport(String urls) {
        Duration patience = Duration.ofSeconds(30);
        TransportSettings settings = new TransportSettings(
                TransportSettings.parse(urls), true, "secret", () -> null, patience, patience, setback -> {}, null);
        endpoints = new Endpoints(settings, nanos::get);
        transport = new Transport(settings, endpoints);
    }

    /** As if the coordinator had just refused a connection. */
    public void markDown(int coordinator) {
        endpoints.all().get(coordinator).avoid(Standing.DOWN, Duration.ZERO);
    }

    public boolean isDown(int coordinator) {
        return endpoints.all().get(coordinator).standing() == Standing.DOWN;
    }

    public boolean hasWaitingCaller(int coordinator) {
        return endpoints.all().get(coordinator).inFlight().stream()
                .anyMatch(attempt -> attempt.race() != null && attempt.isWaiting());
    }

    public int coordinators() {
        return endpoints.all().size();
    }

    public void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    /** Lets time pass, and waits until the client has heard from each coordinator that has one of its requests. */
    public void passUntilHeard(Duration time) throws InterruptedException {
        long now = nanos.addAndGet(time.toNanos());
        while (endpoints.all().stream().anyMatch(each -> each.hasCallers() && each.lastHeardNanos() < now)) {
            Thread.sleep(1);
        }
    }
}
