package dev.ledgerline.client.transport;

import static dev.ledgerline.client.transport.Request.HEALTH;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.StoreHeader;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rescues callers from coordinators that are frozen, cut off or slow. Requests have no time limit of their own, since a
 * checkpoint or a large commit may rightly take minutes. Instead, one thread looks at all of them every tick:
 *
 * <ul>
 *   <li>A coordinator that is silent while a request is late there is asked for {@code /health}. If that too goes
 *       unanswered, or says that the store is out of reach, its requests are aborted and so retried elsewhere.
 *   <li>A small request is {@linkplain Hedging hedged} if it is unanswered for unusually long, or that probe is. A
 *       coordinator that says it is overloaded gets no hedge, and causes none for as long as it answers. Nor does
 *       a write cause one while its coordinator is working a backlog off.
 *   <li>An avoided coordinator is trusted again once it answers a real read promptly, so no caller is the test.
 *       There is at most one such read for each attempt of a caller's: thousands of mostly idle clients would otherwise
 *       keep a cluster overloaded with their tests alone. One that has said it is busy is only asked whether it still is.
 *   <li>While a caller waits at a silent coordinator and all others are down, those are asked for {@code /health}.
 * </ul>
 */
final class Watchdog implements AutoCloseable {
    private static final long TICK_MILLIS = 50;

    /** With nothing in flight. */
    private static final long IDLE_TICK_MILLIS = 250;

    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long LONGEST_QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A living coordinator answers a probe from memory. This leaves room for a short collection. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With nowhere else to go, a pause is better waited out. */
    private static final long LAST_RESORT_PROBE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MOST_HEDGES = 256;
    private static final Duration AVOID_SILENT_COORDINATOR = Duration.ofSeconds(1);

    private final Endpoints endpoints;
    private final @Nullable Discovery discovery;
    private final Semaphore hedges = new Semaphore(MOST_HEDGES);
    private final Map<Endpoint, Attempt> probes = new ConcurrentHashMap<>();
    private final AtomicBoolean alert = new AtomicBoolean();
    private final ScheduledFuture<?> ticks;
    private volatile boolean isClosed;
    private volatile String fitnessPath = "/health";

    /** Only the ticker uses it. */
    private int lastTested;

    Watchdog(Endpoints endpoints, boolean discovers) {
        this.discovery = discovers ? new Discovery(endpoints) : null;
        this.endpoints = endpoints;
        ticks = Background.TICKER.scheduleWithFixedDelay(
                this::tick, IDLE_TICK_MILLIS, IDLE_TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Names a cheap read that needs the store, which a coordinator can be cut off from while it is healthy. */
    void testFitnessWith(String path) {
        fitnessPath = path;
    }

    /** To be called as an attempt begins. */
    void lookSoon() {
        if (!alert.getAndSet(true)) {
            Runnable look = () -> {
                alert.set(false);
                tick();
            };
            var unused = Background.TICKER.schedule(look, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void tick() {
        if (isClosed) {
            return;
        }
        if (discovery != null) {
            discovery.lookIfDue(Background.HELPERS);
        }
        List<Endpoint> all = endpoints.all();
        all.forEach(this::look);
        if (all.stream().anyMatch(endpoint -> !endpoint.inFlight().isEmpty())) {
            lookSoon();
        }
        Endpoint nextHome = endpoints.nextHome();
        if (nextHome != null && !probes.containsKey(nextHome)) {
            probe(nextHome, HEALTH, prompt -> {});
        }
        all.stream().filter(this::strandsCallers).forEach(this::seekAlternativeTo);
        for (int step = 1; step <= all.size(); step++) {
            int next = (lastTested + step) % all.size();
            Endpoint endpoint = all.get(next);
            if (endpoint.deservesAnotherChance() && !probes.containsKey(endpoint) && endpoints.takeUse()) {
                lastTested = next;
                testFitness(endpoint);
                return;
            }
        }
    }

    private void testFitness(Endpoint endpoint) {
        boolean isRead = !endpoint.wasBusy();
        probe(
                endpoint,
                isRead ? Request.read("GET", fitnessPath) : HEALTH,
                prompt -> endpoint.regardAs(prompt && isRead ? Standing.TRUSTED : Standing.SLOW));
    }

    private boolean strandsCallers(Endpoint endpoint) {
        Attempt probe = probes.get(endpoint);
        return probe != null
                && endpoint.nowNanos() - probe.startedNanos() > QUIET_NANOS
                && endpoint.hasCallers()
                && endpoints.alternativeTo(Set.of(endpoint)) == null;
    }

    /** Any that answers is better than a silent one, though it has yet to earn trust. */
    private void seekAlternativeTo(Endpoint silent) {
        for (Endpoint other : endpoints.all()) {
            if (!other.equals(silent) && other.deservesAnotherChance() && !probes.containsKey(other)) {
                probe(other, HEALTH, prompt -> other.regardAs(Standing.SLOW));
            }
        }
    }

    private void look(Endpoint endpoint) {
        long now = endpoint.nowNanos();
        endpoint.closeOldIdle();
        boolean isDoubted = false;
        for (Attempt attempt : endpoint.inFlight()) {
            Race race = attempt.race();
            if (race != null) {
                isDoubted |= isLateInSilence(attempt, race, now);
                assist(attempt, race, now);
            }
        }
        Attempt probe = probes.get(endpoint);
        if (probe != null) {
            expire(probe, now);
        } else if (isDoubted) {
            probe(endpoint, HEALTH, prompt -> {});
        }
    }

    /** A coordinator that is alive but overloaded, or has kept a request for seconds, is asked less often. */
    private static boolean isLateInSilence(Attempt attempt, Race race, long now) {
        Endpoint endpoint = attempt.endpoint();
        long waited = now - attempt.startedNanos();
        long silent = Math.min(waited, now - endpoint.lastHeardNanos());
        long allowed = race.wantsHedge() ? Math.max(PROMPT_NANOS, race.hedging().lateNanos()) : QUIET_NANOS;
        if (silent < waited) {
            allowed = Math.max(Math.max(allowed, QUIET_NANOS), waited / 4);
        }
        return silent > LONGEST_QUIET_NANOS || (silent > allowed && !endpoint.explainsDelayOf(race.request()));
    }

    /** For how long a probe has been under way, if nothing at all has been heard since it began. */
    private long unansweredNanos(Endpoint endpoint) {
        Attempt probe = probes.get(endpoint);
        return probe == null || endpoint.lastHeardNanos() - probe.startedNanos() >= 0
                ? 0
                : endpoint.nowNanos() - probe.startedNanos();
    }

    private void assist(Attempt attempt, Race race, long now) {
        if (race.isAbandoned()) {
            attempt.abort("the caller was interrupted");
        } else if (race.wantsHedge()) {
            long leftNanos = unansweredNanos(attempt.endpoint()) >= PROMPT_NANOS
                    ? 0
                    : attempt.startedNanos() + race.hedging().delayNanos() - now;
            if (leftNanos < TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS)) {
                var unused = Background.TICKER.schedule(() -> hedge(race), leftNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void hedge(Race race) {
        Attempt first = race.first();
        Endpoint other = !isClosed && race.wantsHedge() ? endpoints.alternativeTo(Set.of(first.endpoint())) : null;
        if (other == null) {
            return;
        }
        if (mayHedge(race, other) && hedges.tryAcquire()) {
            help(race.hedgeAt(other), hedges::release);
        }
    }

    private boolean mayHedge(Race race, Endpoint other) {
        Attempt first = race.first();
        boolean isSilent = unansweredNanos(first.endpoint()) >= QUIET_NANOS;
        if (!isSilent && (first.endpoint().explainsDelayOf(race.request()) || other.saysOverloaded())) {
            return false;
        } else if (other.isOverloaded()) {
            return race.hedging().trySpend();
        }
        boolean isKnownToHelp = first.endpoint().standing() != Standing.TRUSTED && other.standing() == Standing.TRUSTED;
        // While a table changes hands, all its requests are slow and use the budget up. Those at a silent one need it
        // most.
        return isKnownToHelp || isSilent || race.hedging().tryPay(other.nowNanos() - first.startedNanos());
    }

    /** @param onAnswer is told whether the answer was prompt */
    private void probe(Endpoint endpoint, Request request, Consumer<Boolean> onAnswer) {
        Attempt probe = new Attempt(endpoint, request, null);
        probes.put(endpoint, probe);
        help(() -> await(probe, onAnswer), () -> probes.remove(endpoint));
    }

    private void await(Attempt probe, Consumer<Boolean> onAnswer) {
        Endpoint endpoint = probe.endpoint();
        try (Response reply = probe.run()) {
            if (showsFailure(reply)) {
                markDown(endpoint);
                if (StoreHeader.UNREACHABLE.equals(reply.header(StoreHeader.NAME))
                        && endpoints.alternativeTo(Set.of(endpoint)) != null) {
                    abortWaiting(endpoint, "it cannot reach its store");
                }
            } else {
                onAnswer.accept(endpoint.nowNanos() - probe.startedNanos() < PROBE_NANOS / 2);
            }
        } catch (IOException e) {
            // A refusal aborts nothing: a coordinator that is shutting down still finishes what it has.
            if (!probe.mayHaveMetAnOldConnection()) {
                markDown(endpoint);
            }
            if (probe.isFor(HEALTH) && e instanceof SocketTimeoutException) {
                giveUpIfSilent(probe, endpoint.nowNanos());
            }
        }
    }

    /** Reads the reply. To find a table corrupt, a coordinator must have reached the store. */
    private static boolean showsFailure(Response reply) throws IOException {
        if (reply.status() < 500) {
            reply.body().readAllBytes();
            return false;
        }
        Refusal refusal = Refusal.of(reply, false);
        return refusal == null || refusal.code() != ErrorCode.CORRUPT;
    }

    private void expire(Attempt probe, long now) {
        if (now - probe.startedNanos() > patienceWith(probe.endpoint())) {
            if (probe.isFor(HEALTH)) {
                giveUpIfSilent(probe, now);
            }
            probe.abort("the probe went unanswered");
        }
    }

    private void giveUpIfSilent(Attempt probe, long now) {
        Endpoint endpoint = probe.endpoint();
        if (now - endpoint.lastHeardNanos() > patienceWith(endpoint)) {
            markDown(endpoint);
            endpoint.closeIdle();
            abortWaiting(endpoint, "it stopped answering");
        }
    }

    /** The rest of a reply that nobody is waiting for may have arrived. If not, a later probe ends it. */
    private static void abortWaiting(Endpoint endpoint, String reason) {
        endpoint.inFlight().stream().filter(Attempt::isWaiting).forEach(attempt -> attempt.abort(reason));
    }

    private static void markDown(Endpoint endpoint) {
        endpoint.avoid(Standing.DOWN, AVOID_SILENT_COORDINATOR);
    }

    private long patienceWith(Endpoint endpoint) {
        return endpoints.alternativeTo(Set.of(endpoint)) == null ? LAST_RESORT_PROBE_NANOS : PROBE_NANOS;
    }

    private void help(Runnable job, Runnable afterwards) {
        Background.HELPERS.execute(() -> {
            try {
                job.run();
            } finally {
                afterwards.run();
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        ticks.cancel(false);
    }
}
