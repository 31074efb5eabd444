package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Passes TCP connections on. While it is shut nothing passes and nobody is told, as when a network drops packets. */
public final class Gate implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final Duration POLL = Duration.ofMillis(10);

    private final BooleanSupplier isShut;
    private final Threads replies = new Threads("gate");
    private final Listener listener;

    public Gate(InetSocketAddress listen, InetSocketAddress target, BooleanSupplier isShut) {
        this.isShut = isShut;
        this.listener = new Listener(listen, client -> join(client, target));
    }

    public int port() {
        return listener.port();
    }

    private void join(Socket client, InetSocketAddress target) throws IOException {
        awaitOpen();
        try (Socket server = Listener.connect(target)) {
            Future<?> replying = replies.run(() -> pass(server, client));
            pass(client, server);
            Threads.await(replying);
        }
    }

    /** The end of the stream, and a break, pass too. */
    private void pass(Socket from, Socket to) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (to) {
            try {
                InputStream in = from.getInputStream();
                for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                    awaitOpen();
                    to.getOutputStream().write(buffer, 0, count);
                }
            } finally {
                awaitOpen();
            }
        } catch (IOException gone) {
            // Closing the other side has told it.
        }
    }

    private void awaitOpen() {
        while (isShut.getAsBoolean()) {
            Threads.sleep(POLL);
        }
    }

    @Override
    public void close() {
        listener.close();
        replies.close();
    }
}
