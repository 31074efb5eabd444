package dev.ledgerline.server.readiness;

import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.runtime.Daemons;
import dev.ledgerline.core.table.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.eclipse.jetty.client.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this coordinator wants traffic. It serves whatever comes all the same, so only speed depends on this. Thread-safe.
 *
 * <p>A new process fills its disk and warms its code first, but only while a warm peer carries the load. Coordinators that
 * start together are thus all ready at once, and the first is not left alone with cold code and everyone's requests.
 */
public final class Readiness implements AutoCloseable {
    public static final Duration TICK = Stalls.TICK;

    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
    private static final Duration MEET_PEERS_WITHIN = Duration.ofSeconds(5);
    private static final Duration FILL_WITHIN = Duration.ofMinutes(5);
    private static final Duration WARMED_BY_USE_AFTER = Duration.ofSeconds(20);

    enum State {
        WARMING,
        READY,
        /** Ready, but any other would serve better: it mostly stands still, or the others find it slow. */
        STALLING,
        STOPPING
    }

    private final Ledger ledger;
    private final Members members;
    private final Function<String, Request> requests;
    private final PlanSamples samples;
    private final Stalls stalls = new Stalls(System.nanoTime());
    private final Thread preparer = Daemons.named("warm-up", this::prepare);
    private final long startNanos = System.nanoTime();
    private volatile State state = State.WARMING;
    private volatile boolean hasMetPeers;
    private volatile boolean isPrepared;
    private volatile boolean isWarm;

    /** Takes a function that makes a request for a URL, with the token of this coordinator. */
    public Readiness(Ledger ledger, Function<String, Request> requests, PlanSamples samples) {
        this.samples = samples;
        this.ledger = ledger;
        this.members = ledger.members();
        this.requests = requests;
        members.setReady(false);
    }

    /** To be called once requests are served. */
    public void start() {
        preparer.start();
    }

    /** To be called once every {@link #TICK}. */
    public synchronized void tick() {
        stalls.tick(System.nanoTime());
        if (state == State.STOPPING
                || (state == State.WARMING
                        && !isPrepared
                        && (!hasMetPeers || !warmPeers().isEmpty()))) {
            return;
        }
        enter(stalls.areConstant() || members.isFoundSlow() ? State.STALLING : State.READY);
        if (!isWarm && System.nanoTime() - startNanos > WARMED_BY_USE_AFTER.toNanos()) {
            becomeWarm();
        }
    }

    State state() {
        return state;
    }

    @Override
    public synchronized void close() {
        enter(State.STOPPING);
    }

    private void enter(State next) {
        if (state != next) {
            if (next == State.STALLING) {
                LOG.info("This coordinator is slow, and asks clients and members to prefer the others");
            } else if (state == State.STALLING && next == State.READY) {
                LOG.info("This coordinator is no longer slow");
            }
            state = next;
            members.setReady(next == State.READY);
            preparer.interrupt();
        }
    }

    private void becomeWarm() {
        isWarm = true;
        members.setWarm();
    }

    private List<String> warmPeers() {
        return members.alive().stream()
                .filter(member -> member.report().isWarm())
                .map(Member::address)
                .toList();
    }

    void prepare() {
        try {
            await(members::hasMetAll, MEET_PEERS_WITHIN);
            hasMetPeers = true;
            if (!warmPeers().isEmpty()) {
                // The plans also bring in the tables that are in use.
                long plans = new WarmUp(members.self().address(), requests, samples::received).rehearse(warmPeers());
                await(ledger::isFilled, FILL_WITHIN);
                LOG.info("Ready after {} ms and {} plans to warm up", millisSinceStart(), plans);
                becomeWarm();
            }
        } catch (InterruptedException e) {
            LOG.debug("The warm-up has ended early.");
        } catch (RuntimeException e) {
            LOG.warn("The warm-up failed, so this coordinator takes traffic without it: {}", e.toString());
            becomeWarm();
        } finally {
            isPrepared = true;
        }
    }

    private long millisSinceStart() {
        return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    }

    private static void await(BooleanSupplier condition, Duration limit) throws InterruptedException {
        long endNanos = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() - endNanos < 0) {
            Thread.sleep(TICK.toMillis());
        }
    }
}
