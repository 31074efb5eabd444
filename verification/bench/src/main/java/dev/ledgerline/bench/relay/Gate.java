package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Passes TCP connections on. While a direction is shut nothing passes that way and nobody is told, as when a network drops packets. */
public final class Gate implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final Duration POLL = Duration.ofMillis(10);

    private final BooleanSupplier isShutToTarget;
    private final BooleanSupplier isShutFromTarget;
    private final Threads replies = new Threads("gate");
    private final Listener listener;

    public Gate(
            InetSocketAddress listen,
            InetSocketAddress target,
            BooleanSupplier isShutToTarget,
            BooleanSupplier isShutFromTarget) {
        this.isShutToTarget = isShutToTarget;
        this.isShutFromTarget = isShutFromTarget;
        this.listener = new Listener(listen, client -> join(client, target));
    }

    public int port() {
        return listener.port();
    }

    private void join(Socket client, InetSocketAddress target) throws IOException {
        awaitOpen(() -> isShutToTarget.getAsBoolean() || isShutFromTarget.getAsBoolean());
        try (Socket server = Listener.connect(target)) {
            Future<?> replying = replies.run(() -> pass(server, client, isShutFromTarget));
            pass(client, server, isShutToTarget);
            Threads.await(replying);
        }
    }

    /** The end of the stream, and a break, pass too. */
    private static void pass(Socket from, Socket to, BooleanSupplier isShut) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (to) {
            try {
                InputStream in = from.getInputStream();
                for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                    awaitOpen(isShut);
                    to.getOutputStream().write(buffer, 0, count);
                }
            } finally {
                awaitOpen(isShut);
            }
        } catch (IOException gone) {
            // Closing the other side has told it.
        }
    }

    private static void awaitOpen(BooleanSupplier isShut) {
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
