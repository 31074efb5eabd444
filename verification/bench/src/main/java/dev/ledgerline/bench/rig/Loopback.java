package dev.ledgerline.bench.rig;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;

/** The addresses of the servers that a benchmark starts, and plain requests to them. */
public final class Loopback {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private Loopback() {}

    public static InetSocketAddress freeAddress() {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (ServerSocket socket = new ServerSocket(0, 1, any.getAddress())) {
            return new InetSocketAddress(any.getAddress(), socket.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String hostAndPort(InetSocketAddress address) {
        return address.getAddress().getHostAddress() + ":" + address.getPort();
    }

    static String url(InetSocketAddress address) {
        return "http://" + hostAndPort(address);
    }

    /** Returns the body of a successful reply. */
    static String send(String method, InetSocketAddress address, String path) {
        try {
            try (InputStream body = open(method, address, path).getInputStream()) {
                return new String(body.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for as long as a GET is answered with 503. */
    static void awaitAvailable(InetSocketAddress address, String path) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        try {
            while (open("GET", address, path).getResponseCode() == 503 && System.nanoTime() - deadline < 0) {
                Threads.sleep(POLL.multipliedBy(10));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpURLConnection open(String method, InetSocketAddress address, String path) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url(address) + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestMethod(method);
        connection.setReadTimeout((int) PATIENCE.toMillis());
        return connection;
    }

    /** Waits until a server that is starting answers a GET with success. */
    static void awaitAnswer(String name, Process server, Path log, InetSocketAddress address, String path) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (server.isAlive() && System.nanoTime() - deadline < 0) {
            try {
                send("GET", address, path);
                return;
            } catch (UncheckedIOException notYet) {
                Threads.sleep(POLL);
            }
        }
        throw new LedgerlineException(
                ErrorCode.INTERNAL, name + " did not start:\n" + String.join("\n", Programs.readLog(log)));
    }
}
