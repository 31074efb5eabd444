package dev.ledgerline.command;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Statement;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.StatementDesk;
import dev.ledgerline.core.runtime.Daemons;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens at every coordinator for writers' statements, and prepares them. They have places of their own, since a writer
 * waits for each, and a task of upkeep may take minutes. Thread-safe.
 */
public final class StatementWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StatementWorker.class);
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration RENEWALS_APART = Lease.DURATION.dividedBy(4);

    /** The status page shows it, so it tells which process this is. */
    private final String id = "pid" + ProcessHandle.current().pid() + "-"
            + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());

    private final LedgerlineClient client;
    private final StatementHandler handler;
    private final Semaphore places;
    private final Set<StatementDesk> attended = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool(job -> Daemons.named("statements", job));

    @FunctionalInterface
    private interface Loop {
        void run() throws InterruptedException;
    }

    private StatementWorker(LedgerlineClient client, StatementHandler handler, int atOnce) {
        this.client = client;
        this.handler = handler;
        places = new Semaphore(atOnce, true);
    }

    /** The caller keeps {@code client}, and closes it after the worker. */
    public static StatementWorker start(LedgerlineClient client, StatementHandler handler, int atOnce) {
        StatementWorker worker = new StatementWorker(client, handler, atOnce);
        worker.fork(worker::findDesks);
        return worker;
    }

    private void findDesks() throws InterruptedException {
        while (!threads.isShutdown()) {
            client.statementDesks(id).stream().filter(attended::add).forEach(desk -> fork(() -> attend(desk)));
            Thread.sleep(PAUSE.toMillis());
        }
    }

    private void attend(StatementDesk desk) throws InterruptedException {
        while (!threads.isShutdown() && desk.isOpen()) {
            try {
                listen(desk);
            } catch (LedgerlineException e) {
                LOG.debug("Cannot ask {} for a statement: {}", desk, e.detail());
                // An earlier release has no such route.
                Thread.sleep((e.code() == ErrorCode.NOT_FOUND ? Statement.LONGEST_WAIT : PAUSE).toMillis());
            }
        }
        attended.remove(desk);
    }

    /** Takes no place while it waits, or the desks that have nothing would hold them all. */
    private void listen(StatementDesk desk) throws InterruptedException {
        if (!places.tryAcquire(RENEWALS_APART.toMillis(), TimeUnit.MILLISECONDS)) {
            desk.reportFull();
            return;
        }
        places.release();
        Statement statement = desk.take().orElse(null);
        if (statement != null) {
            CountDownLatch done = new CountDownLatch(1);
            fork(() -> renewUntil(done, desk, statement));
            places.acquire();
            fork(() -> serve(desk, statement, done));
        }
    }

    private void renewUntil(CountDownLatch done, StatementDesk desk, Statement statement) throws InterruptedException {
        while (!done.await(RENEWALS_APART.toMillis(), TimeUnit.MILLISECONDS) && desk.isOpen()) {
            try {
                desk.renew(statement);
            } catch (LedgerlineException e) {
                LOG.debug("Could not renew a statement on {}: {}", statement.table(), e.detail());
            }
        }
    }

    private void serve(StatementDesk desk, Statement statement, CountDownLatch done) {
        long started = System.nanoTime();
        StatementHandler.Prepared prepared;
        try {
            prepared = handler.prepare(statement, client);
        } catch (RuntimeException e) {
            tell(desk, statement, problemOf(statement, e));
            return;
        } finally {
            places.release();
            done.countDown();
        }
        try (prepared) {
            if (tell(desk, statement, prepared.outcome())) {
                long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started);
                LOG.info("Prepared a statement on {} in {} ms", statement.table(), millis);
                prepared.awaitEnd();
            }
        }
    }

    /** Returns whether the writer has surely heard. One that has not is served again when the lease has run out. */
    private static boolean tell(StatementDesk desk, Statement statement, Object outcome) {
        try {
            if (desk.isOpen()) {
                desk.finish(statement, outcome);
                return true;
            }
        } catch (LedgerlineException e) {
            LOG.warn("Gave up a statement on {}: {}", statement.table(), e.detail());
        }
        return false;
    }

    /** Whatever became of this worker's own requests, none of them commits. */
    private static Map<String, String> problemOf(Statement statement, RuntimeException failure) {
        if (failure instanceof LedgerlineException known) {
            ErrorCode code = known.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.BUSY : known.code();
            return Map.of("code", code.wireName(), "detail", known.detail());
        }
        LOG.error("Failed at a statement on {}", statement.table(), failure);
        return Map.of(
                "code",
                ErrorCode.INTERNAL.wireName(),
                "detail",
                "A worker failed, and its log has the cause. Nothing was written.");
    }

    private void fork(Loop loop) {
        if (!threads.isShutdown()) {
            threads.execute(() -> {
                try {
                    loop.run();
                } catch (InterruptedException closed) {
                    Thread.currentThread().interrupt();
                }
            });
        }
    }

    /** Interrupts the statements in hand. Their writers are served by other workers. */
    @Override
    public void close() {
        threads.shutdownNow();
    }
}
