package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** Clients that each send one request, and never read its reply. */
final class SlowCrowd implements AutoCloseable {
    private final URI server;
    private final List<Socket> sockets = new ArrayList<>();

    SlowCrowd(String url) {
        server = URI.create(url);
    }

    /** Returns at once, since the server may leave a long body unread. */
    void join(String method, String path, byte[] body) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4 << 10);
        socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
        String head =
                "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n".formatted(method, path, body.length);
        Thread sender = new Thread(() -> {
            try {
                socket.getOutputStream().write(head.getBytes(UTF_8));
                socket.getOutputStream().write(body);
            } catch (IOException refusedOrClosed) {
                // Either is the server's right.
            }
        });
        sender.setDaemon(true);
        sender.start();
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
