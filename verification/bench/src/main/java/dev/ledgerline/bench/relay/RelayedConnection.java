package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpEntityContainer;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.io.entity.BufferedHttpEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to a {@link Relay}. Half of a request's delay passes before the server sees it and half
 * after the server has answered, so a write takes effect midway, even if its client has given up by then. Headers pass
 * unchanged, since they are signed.
 */
final class RelayedConnection implements AutoCloseable {
    /** Small, so that a small request waits little behind each transfer that shares its link. */
    private static final int PIECE_BYTES = 16 << 10;

    /** A sleep overshoots by about this much, so a shorter one is put off until it has grown. */
    private static final long SHORTEST_SLEEP_NANOS = 60_000;

    /** Less than any server keeps an idle connection. */
    private static final long LONGEST_IDLE_NANOS = 10_000_000_000L;

    private static final Pattern DELETED_KEY = Pattern.compile("<Key>(.*?)</Key>");

    private final DefaultBHttpServerConnection client = new DefaultBHttpServerConnection("http", Http1Config.DEFAULT);
    private final Shards shards;
    private final Link link;
    private final Relay relay;
    private final BooleanSupplier isSilent;
    private final byte[] piece = new byte[PIECE_BYTES];
    private final Map<InetSocketAddress, Upstream> upstreams = new HashMap<>();

    private record Upstream(DefaultBHttpClientConnection connection, long usedNanos) {}

    RelayedConnection(Socket socket, Relay relay, Shards shards, Link link, BooleanSupplier isSilent)
            throws IOException {
        this.shards = shards;
        this.link = link;
        this.relay = relay;
        this.isSilent = isSilent;
        client.bind(socket);
    }

    /** Returns when either side has closed the connection. */
    void serve() throws IOException {
        requireAudible();
        try {
            for (ClassicHttpRequest request; (request = client.receiveRequestHeader()) != null; ) {
                requireAudible();
                if (request.getPath().startsWith(Relay.REPORT_PATH)) {
                    send(replyOf(HttpStatus.SC_OK, relay.control(request.getMethod(), request.getPath())));
                } else if (!relay(request)) {
                    return;
                }
            }
        } catch (HttpException e) {
            throw new IOException(e);
        }
    }

    private void requireAudible() throws IOException {
        if (isSilent.getAsBoolean()) {
            throw new IOException("The address has gone silent.");
        }
    }

    private static ClassicHttpResponse replyOf(int status, String text) {
        ClassicHttpResponse reply = new BasicClassicHttpResponse(status);
        reply.setEntity(new StringEntity(text));
        reply.setHeader(HttpHeaders.CONTENT_LENGTH, reply.getEntity().getContentLength());
        return reply;
    }

    /** Amazon counts each key of a batch of deletes as a write. */
    private boolean isWithinLimits(ClassicHttpRequest request, boolean isRead) throws IOException, HttpException {
        List<String> keys = List.of(RateLimits.keyOf(request.getPath()));
        if (request.getPath().contains("?delete") && request.getEntity() != null) {
            request.setEntity(new BufferedHttpEntity(request.getEntity()));
            keys = DELETED_KEY
                    .matcher(EntityUtils.toString(request.getEntity(), StandardCharsets.UTF_8))
                    .results()
                    .map(key -> key.group(1))
                    .toList();
        }
        return keys.isEmpty() || relay.limits().admits(keys.get(0), isRead, keys.size(), System.nanoTime());
    }

    private void slowDown(ClassicHttpRequest request, long drawnNanos) throws IOException, HttpException {
        EntityUtils.consume(request.getEntity());
        ClassicHttpResponse reply = replyOf(
                HttpStatus.SC_SERVICE_UNAVAILABLE,
                "<Error><Code>SlowDown</Code><Message>Too many requests.</Message></Error>");
        if (request.getMethod().equals("HEAD")) {
            reply.setEntity(null);
        }
        Threads.sleepUntil(System.nanoTime() + drawnNanos);
        relay.tally()
                .add(new Tally.Passage(
                        kindOf(request, reply), RateLimits.keyOf(request.getPath()), drawnNanos, drawnNanos, 0, 0, 0));
        send(reply);
    }

    /** Returns whether the connection stays open. */
    private boolean relay(ClassicHttpRequest request) throws IOException, HttpException {
        long arrivedNanos = System.nanoTime();
        String method = request.getMethod();
        boolean isRead = method.equals("GET") || method.equals("HEAD") || method.equals("OPTIONS");
        long drawnNanos = relay.drawDelayNanos(isRead);
        if (request.removeHeaders(HttpHeaders.EXPECT)) {
            client.sendResponseHeader(new BasicClassicHttpResponse(HttpStatus.SC_CONTINUE));
            client.flush();
        }
        client.receiveRequestEntity(request);
        if (relay.playsAmazon() && !isWithinLimits(request, isRead)) {
            slowDown(request, drawnNanos);
            return true;
        }
        Body upload = Body.of(request, this);
        List<DefaultBHttpClientConnection> servers = new ArrayList<>();
        for (InetSocketAddress address : shards.serversFor(request.getPath())) {
            servers.add(connectionTo(address));
        }
        if (servers.size() > 1 && upload != null) {
            request.setEntity(new BufferedHttpEntity(upload));
        }
        Threads.sleepUntil(arrivedNanos + drawnNanos / 2);
        long heldNanos = System.nanoTime() - arrivedNanos;

        for (DefaultBHttpClientConnection to : servers) {
            forward(request, upload, to);
        }
        long sentNanos = System.nanoTime();
        ClassicHttpResponse reply =
                servers.size() == 1 ? receive(method, servers.get(0)) : receiveJoined(request, servers);
        if (reply == null) {
            return false;
        }
        Body download = Body.of(reply, this);
        long answeredNanos = System.nanoTime();
        Threads.sleepUntil(answeredNanos + drawnNanos - heldNanos);
        heldNanos += System.nanoTime() - answeredNanos;

        try {
            send(reply);
        } finally {
            relay.tally()
                    .add(new Tally.Passage(
                            kindOf(request, reply),
                            RateLimits.keyOf(request.getPath()),
                            drawnNanos,
                            heldNanos,
                            answeredNanos - sentNanos,
                            upload == null ? 0 : upload.bytes,
                            download == null ? 0 : download.bytes));
        }
        if (upload != null && reply.getCode() >= HttpStatus.SC_BAD_REQUEST) {
            close(); // MinIO hangs up after refusing a write, without saying so.
        }
        return DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, reply, HttpCoreContext.create());
    }

    private static void forward(ClassicHttpRequest request, @Nullable Body upload, DefaultBHttpClientConnection to)
            throws IOException, HttpException {
        to.sendRequestHeader(request);
        try {
            to.sendRequestEntity(request);
            to.flush();
        } catch (IOException cutOff) {
            if (upload == null) {
                throw cutOff;
            }
            // A server that refuses a long upload says why, and hangs up. If it was the client that left, this fails
            // too.
            upload.writeTo(OutputStream.nullOutputStream());
        }
    }

    private void send(ClassicHttpResponse reply) throws IOException, HttpException {
        requireAudible();
        if (relay.playsAmazon()) {
            reply.setHeader(HttpHeaders.SERVER, "AmazonS3");
        }
        client.sendResponseHeader(reply);
        client.sendResponseEntity(reply);
        client.flush();
    }

    private static @Nullable ClassicHttpResponse receive(String method, DefaultBHttpClientConnection from)
            throws IOException, HttpException {
        ClassicHttpResponse reply = from.receiveResponseHeader();
        if (reply != null && MessageSupport.canResponseHaveBody(method, reply)) {
            from.receiveResponseEntity(reply);
        }
        return reply;
    }

    /** A refusal if there is one. Otherwise all listings in one, or any server's reply to a delete. */
    private static ClassicHttpResponse receiveJoined(
            ClassicHttpRequest request, List<DefaultBHttpClientConnection> servers) throws IOException, HttpException {
        List<ClassicHttpResponse> replies = new ArrayList<>();
        List<String> bodies = new ArrayList<>();
        for (DefaultBHttpClientConnection from : servers) {
            ClassicHttpResponse reply = receive(request.getMethod(), from);
            if (reply == null) {
                throw new IOException("A server has hung up.");
            }
            replies.add(reply);
            bodies.add(EntityUtils.toString(reply.getEntity(), StandardCharsets.UTF_8));
        }
        OptionalInt refusal = IntStream.range(0, bodies.size())
                .filter(i -> bodies.get(i).contains("<Error>"))
                .findFirst();
        ClassicHttpResponse joined = replies.get(refusal.orElse(0));
        joined.setEntity(new StringEntity(
                refusal.isEmpty() && Shards.isListing(request.getPath())
                        ? Shards.joinListings(request.getPath(), bodies)
                        : bodies.get(refusal.orElse(0)),
                StandardCharsets.UTF_8));
        joined.removeHeaders(HttpHeaders.TRANSFER_ENCODING);
        joined.setHeader(HttpHeaders.CONTENT_LENGTH, joined.getEntity().getContentLength());
        return joined;
    }

    private DefaultBHttpClientConnection connectionTo(InetSocketAddress address) throws IOException {
        Upstream known = upstreams.get(address);
        if (known != null && System.nanoTime() - known.usedNanos > LONGEST_IDLE_NANOS) {
            known.connection.close(CloseMode.IMMEDIATE);
            known = null;
        }
        DefaultBHttpClientConnection connection =
                known == null ? new DefaultBHttpClientConnection(Http1Config.DEFAULT) : known.connection;
        if (known == null) {
            connection.bind(Listener.connect(address));
        }
        upstreams.put(address, new Upstream(connection, System.nanoTime()));
        return connection;
    }

    private static String kindOf(ClassicHttpRequest request, ClassicHttpResponse reply) {
        String method = request.getMethod();
        if (reply.getCode() >= HttpStatus.SC_BAD_REQUEST) {
            return (Shards.isListing(request.getPath()) ? "LIST" : method) + " " + reply.getCode();
        } else if (Shards.isListing(request.getPath())) {
            return "LIST";
        } else if (request.getPath().contains("?delete")) {
            return "DELETE";
        }
        return reply.getCode() == HttpStatus.SC_PARTIAL_CONTENT ? "GET range" : method;
    }

    /** Drops the connections to the servers. The client's is the listener's to close. */
    @Override
    public void close() {
        upstreams.values().forEach(upstream -> upstream.connection.close(CloseMode.IMMEDIATE));
        upstreams.clear();
    }

    /** A body that passes at the link's pace. */
    private static final class Body extends HttpEntityWrapper {
        private final RelayedConnection via;
        private long bytes;

        private Body(HttpEntity content, RelayedConnection via) {
            super(content);
            this.via = via;
        }

        /** Takes the place of the message's body, if it has one. */
        static @Nullable Body of(HttpEntityContainer message, RelayedConnection via) {
            Body body = message.getEntity() == null ? null : new Body(message.getEntity(), via);
            message.setEntity(body);
            return body;
        }

        @Override
        public void writeTo(OutputStream out) throws IOException {
            via.requireAudible();
            InputStream in = getContent();
            long startNanos = System.nanoTime();
            for (int count; (count = in.readNBytes(via.piece, 0, PIECE_BYTES)) > 0; bytes += count) {
                long nowNanos = System.nanoTime();
                long dueNanos = via.link.book(count, startNanos, nowNanos);
                if (dueNanos - nowNanos > SHORTEST_SLEEP_NANOS) {
                    Threads.sleepUntil(dueNanos);
                }
                via.requireAudible();
                out.write(via.piece, 0, count);
            }
        }
    }
}
