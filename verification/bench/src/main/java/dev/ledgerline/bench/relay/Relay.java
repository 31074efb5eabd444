package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.model.Hashes;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Stands before an S3 server that speaks plain HTTP, and gives it the times and the bandwidth of a {@link Profile}. */
public final class Relay implements AutoCloseable {
    /** GET reports on the traffic so far, and DELETE also starts the count again. No bucket can have this name. */
    public static final String REPORT_PATH = "/_relay";

    private final Profile profile;
    private final long seed;
    private final AtomicLong requests = new AtomicLong();
    private final Tally tally = new Tally();
    private final Listener listener;

    /** Several {@code servers} are {@link Shards}. */
    public Relay(InetSocketAddress listen, List<InetSocketAddress> servers, Profile profile, long seed) {
        this.profile = profile;
        this.seed = seed;
        Link shared = newLink();
        this.listener = new Listener(listen, client -> {
            Link link = profile.sharesBandwidth() ? shared : newLink();
            try (RelayedConnection connection =
                    new RelayedConnection(client, new Shards(servers), link, this::draw, tally)) {
                connection.serve();
            }
        });
    }

    public int port() {
        return listener.port();
    }

    public String report() {
        return tally.report();
    }

    /** By a request's number alone, so that a hedged twin draws a delay of its own. */
    private long draw(boolean isRead) {
        return profile.drawDelayNanos(isRead, new SplittableRandom(Hashes.of(seed, requests.getAndIncrement())));
    }

    private Link newLink() {
        return new Link(profile.bytesPerSecond(), System.nanoTime());
    }

    @Override
    public void close() {
        listener.close();
    }
}
