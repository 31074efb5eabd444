package dev.ledgerline.server.routes;

import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Requests that wait for a version to come, without a thread each and with one look at a table for all of them. A
 * waiter holds only its table's name, so the table may be closed meanwhile.
 */
public final class VersionWatch implements AutoCloseable {
    /** How long past its time a waiter may be held back while the lane is crowded. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(5);

    private final Ledger ledger;
    private final Lane lane;
    private final TableLooks looks;
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private volatile boolean stopped;

    private record Waiter(Exchange exchange, String tableId, long version, long deadlineNanos, Runnable step) {
        long lateNanos() {
            return System.nanoTime() - deadlineNanos;
        }
    }

    /** Waiters go on in {@code lane}, no more at once than its queue takes. */
    public VersionWatch(Ledger ledger, Lane lane) {
        this.ledger = ledger;
        this.lane = lane;
        this.looks = new TableLooks(lane.places(), System::nanoTime);
    }

    /** Runs {@code step} when the version exists or the time is up, unless the client has gone by then. */
    void await(Exchange exchange, String tableId, long version, Duration patience, Runnable step) {
        Waiter waiter = new Waiter(exchange, tableId, version, System.nanoTime() + patience.toNanos(), step);
        exchange.steps().park(() -> waiters.remove(waiter));
        waiters.add(waiter);
    }

    /** Makes every wait end at the next poll. */
    public void stop() {
        stopped = true;
    }

    /** To be called often, by one thread. It never waits for the store. */
    public void poll() {
        Map<String, List<Waiter>> byTable = new HashMap<>();
        for (Waiter waiter : waiters) {
            if (stopped || waiter.lateNanos() > 0) {
                wakeIfRoom(waiter);
            } else if (!lane.isCrowded()) {
                // A copy of a table has the same id.
                byTable.computeIfAbsent(waiter.exchange.table() + "/" + waiter.tableId, id -> new ArrayList<>())
                        .add(waiter);
            }
        }
        Map<String, Runnable> wanted = new HashMap<>();
        byTable.forEach((id, ofTable) -> wanted.put(id, () -> look(ofTable)));
        looks.start(wanted);
    }

    @Override
    public void close() {
        stop();
        looks.close();
    }

    private void look(List<Waiter> ofTable) {
        if (!stopped) {
            long newest = newestOf(ofTable.get(0));
            ofTable.stream().filter(waiter -> newest >= waiter.version).forEach(this::wakeIfRoom);
        }
    }

    private void wakeIfRoom(Waiter waiter) {
        if ((waiter.lateNanos() > LONGEST_DELAY.toNanos() || !lane.isCrowded())
                && waiters.remove(waiter)
                && waiter.exchange.steps().unpark()) {
            waiter.exchange.runIn(lane, waiter.step);
        }
    }

    /** A drop or a failure wakes the table's waiters. Each then meets it itself, and reports it to its client. */
    private long newestOf(Waiter waiter) {
        try {
            return ledger.newestVersion(waiter.exchange.table(), waiter.tableId).orElse(Long.MAX_VALUE);
        } catch (RuntimeException e) {
            return Long.MAX_VALUE;
        }
    }
}
