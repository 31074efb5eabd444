package dev.ledgerline.client.transport;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.ServerTiming;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Sends requests to a set of coordinators until one of them serves each. Thread-safe. */
public final class Transport implements AutoCloseable {
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

    /** Makes a result of a successful reply. */
    public interface Reader<T> {
        /** On returning it owns {@code reply}. An {@code IOException} has the request sent again. */
        T read(Response reply) throws IOException;

        /** After a break: the request for what is left, if this has got further since it was last asked. */
        default Optional<Request> rest(Request broken) {
            return Optional.empty();
        }
    }

    private final TransportSettings settings;
    private final Endpoints endpoints;
    private final Watchdog watchdog;
    private final Hedging reads = Hedging.ofReads();
    private final Hedging writes = Hedging.ofWrites();
    private volatile boolean contacted;
    private volatile boolean closed;

    public Transport(TransportSettings settings) {
        this(settings, new Endpoints(settings, System::nanoTime));
    }

    Transport(TransportSettings settings, Endpoints endpoints) {
        this.settings = settings;
        this.endpoints = endpoints;
        this.watchdog = new Watchdog(endpoints, settings.discovers());
    }

    /** For results that go on reading the reply, and close it themselves. */
    public <T> T open(Request request, Reader<T> reader) {
        return new Call<>(this, endpoints, request, reader).run();
    }

    /** For results that are complete once {@code reader} returns. */
    public <T> T send(Request request, Reader<T> reader) {
        return open(request, new Reader<>() {
            @Override
            public T read(Response reply) throws IOException {
                try (reply) {
                    T result = reader.read(reply);
                    reply.body().transferTo(OutputStream.nullOutputStream());
                    return result;
                }
            }

            @Override
            public Optional<Request> rest(Request broken) {
                return reader.rest(broken);
            }
        });
    }

    public <T> T send(Request request, Class<T> replyType) {
        return send(request, reply -> reply.json(replyType));
    }

    /** For replies that say nothing but that all went well. */
    public void send(Request request) {
        send(request, Response::status);
    }

    /** One to each coordinator that is known now. */
    public List<DirectLine> lines() {
        return endpoints.all().stream()
                .map(DirectLine::new)
                .filter(DirectLine::isUsable)
                .toList();
    }

    /** Names a cheap read that shows whether a coordinator is fit to serve this client again. */
    public void testFitnessWith(String path) {
        watchdog.testFitnessWith(path);
    }

    Race race(Endpoint first, Request request) {
        watchdog.lookSoon();
        return new Race(first, request, request.isWrite() ? writes : reads);
    }

    void noteSetback(LedgerlineException setback) {
        settings.onSetback().accept(setback);
    }

    void noteReply(Response reply) {
        if (settings.onReply() != null) {
            settings.onReply().accept(reply.age(), ServerTiming.parse(reply.header(ServerTiming.HEADER)));
        }
    }

    void noteContact() {
        contacted = true;
    }

    /** Whether a coordinator has ever answered. */
    boolean hasHadContact() {
        return contacted;
    }

    Duration patience() {
        return contacted ? settings.retryFor() : settings.connectFor();
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        closed = true;
        watchdog.close();
        endpoints.all().forEach(Endpoint::close);
    }
}
