package dev.ledgerline.bench.relay;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Accepts connections, and gives each a thread, since a thread sleeps far more exactly than a selector does. */
final class Listener implements AutoCloseable {
    interface Handler {
        /** The connection is closed when this ends. A failure means that one side has gone. */
        void serve(Socket connection) throws IOException;
    }

    private static final int MOST_WAITING = 4_096;

    private final ServerSocket socket;
    private final Threads threads = new Threads("relay");
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();

    Listener(InetSocketAddress address, Handler handler) {
        try {
            socket = new ServerSocket(address.getPort(), MOST_WAITING, address.getAddress());
        } catch (IOException e) {
            throw LedgerlineException.badRequest("Cannot listen on " + address + ": " + e.getMessage());
        }
        var unused = threads.submit(() -> {
            while (true) {
                Socket connection = socket.accept();
                open.add(connection);
                var unusedToo = threads.run(() -> serve(connection, handler));
            }
        });
    }

    int port() {
        return socket.getLocalPort();
    }

    static Socket connect(InetSocketAddress address) throws IOException {
        Socket connection = new Socket(address.getAddress(), address.getPort());
        connection.setTcpNoDelay(true);
        return connection;
    }

    private void serve(Socket connection, Handler handler) {
        try (connection) {
            connection.setTcpNoDelay(true);
            handler.serve(connection);
        } catch (IOException gone) {
            // The other side learns of it as it would without a relay, from the closed connection.
        } finally {
            open.remove(connection);
        }
    }

    @Override
    public void close() {
        closeQuietly(socket);
        open.forEach(Listener::closeQuietly);
        threads.close();
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // Nothing more passes either way.
        }
    }
}
