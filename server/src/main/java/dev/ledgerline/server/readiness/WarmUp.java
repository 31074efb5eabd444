package dev.ledgerline.server.readiness;

import dev.ledgerline.api.Json;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.readiness.PlanSamples.Sample;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks this coordinator for the plans that a peer has lately served, until the JVM has compiled what they run. The
 * answers are thrown away. For one thread, once.
 */
final class WarmUp {
    static final String SAMPLES = Site.INTERNAL + "plans";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration ROUND = Duration.ofSeconds(2);
    private static final int MOST_ROUNDS = 10;
    private static final long SETTLED_COMPILER_MILLIS = ROUND.toMillis() / 5;
    private static final int AT_ONCE = 6;
    private static final long MAX_REPLY_BYTES = 32 << 20;
    private static final long PATIENCE_SECONDS = 5;

    /** Clients that come all the same warm the code themselves, and must not queue behind a rehearsal. */
    private static final Duration PAUSE_FOR_CLIENTS = Duration.ofMillis(250);

    private final String self;
    private final Function<String, Request> requests;
    private final Queue<Sample> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicLong answered = new AtomicLong();
    private final LongSupplier received;
    private long asked;

    /**
     * @param requests makes an authorized request for a URL
     * @param received how many plans this coordinator has been asked for, by anyone
     */
    WarmUp(String self, Function<String, Request> requests, LongSupplier received) {
        this.received = received;
        this.self = self;
        this.requests = requests;
    }

    /** Returns the number of plans that were answered. */
    long rehearse(List<String> peers) throws InterruptedException {
        for (int i = 0; i < peers.size() && waiting.size() < AT_ONCE; i++) {
            waiting.addAll(samplesOf(peers.get(i)));
        }
        Semaphore places = new Semaphore(Math.min(AT_ONCE, waiting.size()));
        for (int round = 0; round < MOST_ROUNDS && !waiting.isEmpty(); round++) {
            long compiledBefore = compilerMillis();
            askFor(ROUND, places);
            if (compilerMillis() - compiledBefore < SETTLED_COMPILER_MILLIS) {
                break;
            }
        }
        return answered.get();
    }

    private List<Sample> samplesOf(String peer) throws InterruptedException {
        try {
            return List.of(
                    Json.mapper().readValue(request(peer + SAMPLES).send().getContent(), Sample[].class));
        } catch (IOException | ExecutionException | TimeoutException e) {
            LOG.debug("{} gave no plans to warm up on: {}", peer, e.getMessage());
            return List.of();
        }
    }

    /** Ends with a place free, so a sample is waiting unless they are running out. */
    private void askFor(Duration period, Semaphore places) throws InterruptedException {
        long endNanos = System.nanoTime() + period.toNanos();
        long ofClients = received.getAsLong() - asked;
        for (places.acquire(); System.nanoTime() - endNanos < 0 && !waiting.isEmpty(); places.acquire()) {
            while (received.getAsLong() - asked > ofClients && System.nanoTime() - endNanos < 0) {
                ofClients = received.getAsLong() - asked;
                Thread.sleep(PAUSE_FOR_CLIENTS.toMillis());
            }
            if (System.nanoTime() - endNanos >= 0) {
                break;
            }
            asked++;
            ask(waiting.remove(), places::release);
        }
        places.release();
    }

    /** A plan that fails, or is large or slow, is not asked for again. */
    private void ask(Sample sample, Runnable afterwards) {
        AtomicLong bytes = new AtomicLong();
        request(self + "/v1/tables/" + sample.table() + "/files")
                .method(HttpMethod.POST)
                .headers(headers -> headers.put(HttpHeader.ACCEPT, sample.accept()))
                .body(new BytesRequestContent(MediaTypes.JSON, Json.toBytes(sample.request())))
                .onResponseContent((reply, content) -> {
                    if (bytes.addAndGet(content.remaining()) > MAX_REPLY_BYTES) {
                        var unused = reply.abort(new IOException("it is too large to warm up on"));
                    }
                })
                .send(result -> {
                    if (result.isSucceeded() && result.getResponse().getStatus() == 200) {
                        answered.incrementAndGet();
                        waiting.add(sample);
                    }
                    afterwards.run();
                });
    }

    private static long compilerMillis() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        return compilers == null ? 0 : compilers.getTotalCompilationTime();
    }

    private Request request(String url) {
        return requests.apply(url).timeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
}
