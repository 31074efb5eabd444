package dev.ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.ErrorCode;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Speaks just enough HTTP on loopback to misbehave in every way that a coordinator can. */
final class FakeCoordinator implements AutoCloseable {
    static final String DIGEST = "0123456789abcdef";

    record Received(String method, String target, Map<String, String> headers, String body, int connection) {
        String key() {
            return headers.get("idempotency-key");
        }

        String position() {
            return headers.get("ledgerline-position");
        }

        String tableId() {
            return headers.get("ledgerline-table-id");
        }
    }

    interface Script {
        /** Returns the bytes to send. The connection is closed after a reply that says so, or for null. */
        String answer(Received request) throws Exception;
    }

    final List<Received> received = new CopyOnWriteArrayList<>();

    /** Counts the requests for a position, which no script sees. The nth is told slot n. */
    final AtomicInteger renewals = new AtomicInteger();

    final CountDownLatch brokenUploads = new CountDownLatch(1);
    final CountDownLatch pinged = new CountDownLatch(1);
    final Semaphore pings = new Semaphore(0);
    volatile String keyRetention = "PT24H";
    volatile Map<String, String> healthHeaders = Map.of();
    volatile boolean frozen;
    volatile boolean hangsUp;
    volatile String health = ok("{}");
    volatile String refusalBeforeBody;

    private final ServerSocket listener;
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Script script;

    FakeCoordinator(Script script) throws IOException {
        this.script = script;
        listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
        threads.execute(this::accept);
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    static String ok(String body) {
        return reply(200, "Ledgerline-Table-Id: first\r\n", body);
    }

    static String at(String position, String reply) {
        return reply.replaceFirst("\r\n", "\r\nLedgerline-Position: " + position + "\r\n");
    }

    static String plan(long version, String lines) {
        return reply(200, "Ledgerline-Table-Id: first\r\nLedgerline-Version: " + version + "\r\n", lines);
    }

    static String problem(ErrorCode code) {
        String body = "{\"code\":\"" + code.wireName() + "\",\"detail\":\"Because.\",\"currentVersion\":9}";
        return reply(code.status(), "Content-Type: application/problem+json\r\n", body);
    }

    static String reply(int status, String headers, String body) {
        return "HTTP/1.1 " + status + " X\r\n" + headers + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n"
                + body;
    }

    /** The reply, with the connection closed {@code missing} bytes before its end. */
    static String cutOff(String reply, int missing) {
        return reply.substring(0, reply.length() - missing).replaceFirst("\r\n", "\r\nConnection: close\r\n");
    }

    static String never() throws InterruptedException {
        new CountDownLatch(1).await();
        return null;
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = listener.accept();

                sockets.add(socket);
                threads.execute(() -> serve(socket));
            }
        } catch (IOException | RejectedExecutionException closed) {
            // The test is over.
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            InputStream in = new BufferedInputStream(socket.getInputStream());
            String reply;
            do {
                reply = answer(in, socket.getPort());
                if (reply != null) {
                    socket.getOutputStream().write(reply.getBytes(UTF_8));
                }
            } while (reply != null && !hangsUp && !reply.contains("Connection: close"));
        } catch (Exception gone) {
            // The client hung up, or the test is over.
        }
    }

    private String answer(InputStream in, int connection) throws Exception {
        List<String> start = List.of(line(in).split(" ", -1));
        Map<String, String> headers = new HashMap<>();
        for (String line = line(in); !line.isEmpty(); line = line(in)) {
            int colon = line.indexOf(':');
            headers.put(
                    line.substring(0, colon).toLowerCase(Locale.ROOT),
                    line.substring(colon + 1).strip());
        }
        if (start.get(1).equals("/health")) {
            healthHeaders = headers;
            pinged.countDown();
            pings.release();
            return frozen ? never() : health;
        }
        if (headers.containsKey("cache-control")) {
            return frozen
                    ? never()
                    : at(
                            "a-" + renewals.incrementAndGet() + "-" + DIGEST,
                            ok("{\"keyRetention\":\"" + keyRetention + "\"}"));
        }
        if (refusalBeforeBody != null) {
            return cutOff(refusalBeforeBody, 0);
        }
        Received request = new Received(start.get(0), start.get(1), headers, body(in, headers), connection);
        received.add(request);
        return frozen ? never() : script.answer(request);
    }

    private String body(InputStream in, Map<String, String> headers) throws IOException {
        if (!headers.containsKey("transfer-encoding")) {
            return new String(in.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0"))), UTF_8);
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            int size;
            do {
                size = Integer.parseInt(line(in), 16);
                body.write(in.readNBytes(size));
                line(in);
            } while (size > 0);
        } catch (IOException e) {
            brokenUploads.countDown();
            throw e;
        }
        return body.toString(UTF_8);
    }

    private static String line(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int c = in.read(); c != '\n'; c = in.read()) {
            if (c < 0) {
                throw new EOFException();
            }
            line.append((char) c);
        }
        return line.toString().strip();
    }

    void dropConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        dropConnections();
        threads.shutdownNow();
    }
}
