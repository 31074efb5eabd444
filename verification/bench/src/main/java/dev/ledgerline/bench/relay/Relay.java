package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Hashes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Stands before an S3 server that speaks plain HTTP, and gives it the times and the bandwidth of a {@link Profile}. */
public final class Relay implements AutoCloseable {
    /** GET reports on the traffic so far, and DELETE also starts the count again. No bucket can have this name. */
    public static final String REPORT_PATH = "/_relay";

    /** From a PUT until a DELETE, the first address with TLS answers nothing. */
    public static final String SILENCE_PATH = REPORT_PATH + "/silence";

    /** From a PUT until a DELETE, Amazon's limits are far lower. */
    public static final String THROTTLE_PATH = REPORT_PATH + "/throttle";

    private static final Duration POLL = Duration.ofMillis(10);

    private final Profile profile;
    private final long seed;
    private final List<InetSocketAddress> servers;
    private final Link shared;
    private final AtomicLong requests = new AtomicLong();
    private final Tally tally = new Tally();
    private final RateLimits limits = new RateLimits();
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private volatile boolean isSilenced;

    /** Several {@code servers} are {@link Shards}. */
    public Relay(InetSocketAddress listen, List<InetSocketAddress> servers, Profile profile, long seed) {
        this.profile = profile;
        this.seed = seed;
        this.servers = servers;
        this.shared = newLink();
        listeners.add(new Listener(listen, client -> serve(client, () -> false)));
    }

    public void listenAlso(List<InetSocketAddress> addresses, Tls tls) {
        for (InetSocketAddress address : addresses) {
            BooleanSupplier isSilent = address.equals(addresses.get(0)) ? () -> isSilenced : () -> false;
            listeners.add(new Listener(address, client -> serve(tls.secure(client), isSilent)));
        }
    }

    public int port() {
        return listeners.get(0).port();
    }

    public String report() {
        return tally.report();
    }

    /** What a silent address has been sent is lost, and its connections stay open until the silence ends. */
    private void serve(Socket client, BooleanSupplier isSilent) throws IOException {
        Link link = profile.sharesBandwidth() ? shared : newLink();
        try (RelayedConnection connection = new RelayedConnection(client, this, new Shards(servers), link, isSilent)) {
            connection.serve();
        } finally {
            while (isSilent.getAsBoolean()) {
                Threads.sleep(POLL);
            }
        }
    }

    /** Returns the reply to a request for one of the relay's own paths. */
    String control(String method, String path) {
        String report = tally.report();
        if (path.equals(SILENCE_PATH)) {
            isSilenced = method.equals("PUT");
        } else if (path.equals(THROTTLE_PATH)) {
            limits.setThrottled(method.equals("PUT"));
        } else if (method.equals("DELETE")) {
            tally.clear();
        }
        return report;
    }

    /** By a request's number alone, so that a hedged twin draws a delay of its own. */
    long drawDelayNanos(boolean isRead) {
        return profile.drawDelayNanos(isRead, new SplittableRandom(Hashes.of(seed, requests.getAndIncrement())));
    }

    boolean playsAmazon() {
        return profile == Profile.AMAZON;
    }

    RateLimits limits() {
        return limits;
    }

    Tally tally() {
        return tally;
    }

    private Link newLink() {
        return new Link(profile.bytesPerSecond(), System.nanoTime());
    }

    @Override
    public void close() {
        listeners.forEach(Listener::close);
    }
}
