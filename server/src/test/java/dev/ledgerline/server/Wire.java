package dev.ledgerline.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** One connection, for what a proper client will not do: stall, stop halfway, or send something that is not HTTP. */
public final class Wire implements AutoCloseable {
    private final Socket socket = new Socket();
    private final InputStream in;
    private boolean headersOnly;

    public Wire(String url) {
        URI uri = URI.create(url);
        try {
            // A small window, so that a reader that stops soon stalls the sender.
            socket.setReceiveBufferSize(64 << 10);
            socket.setSoTimeout(90_000);
            socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
            in = new BufferedInputStream(socket.getInputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends a request's line and headers, with a Host unless one is given. */
    public Wire begin(String request, String... headers) {
        headersOnly = request.startsWith("HEAD ");
        String given = headers.length == 0 ? "" : String.join("\r\n", headers) + "\r\n";
        return send(
                request + " HTTP/1.1\r\n" + (given.contains("Host:") ? "" : "Host: localhost\r\n") + given + "\r\n");
    }

    public Wire send(String text) {
        try {
            socket.getOutputStream().write(text.getBytes(UTF_8));
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Wire sendChunk(String text) {
        return send(Integer.toHexString(text.getBytes(UTF_8).length) + "\r\n" + text + "\r\n");
    }

    public Wire stopSending() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    /** Returns once the reply has begun, and leaves it unread. */
    public Wire awaitFirstByte() throws IOException {
        in.mark(1);
        int unused = in.read();
        in.reset();
        return this;
    }

    /** All that comes, with its framing. */
    public String untilClosed() {
        try {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws if the reply is cut off. */
    public Reply reply() {
        try {
            int status = Integer.parseInt(line().substring(9, 12));
            Map<String, String> headers = new HashMap<>();
            for (String line = line(); !line.isEmpty(); line = line()) {
                String[] field = line.split(": ?", 2);
                headers.put(field[0].toLowerCase(Locale.ROOT), field[1]);
            }
            return new Reply(status, headers, headersOnly || status == 204 || status == 100 ? "" : body(headers));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String body(Map<String, String> headers) throws IOException {
        if (headers.containsKey("content-length")) {
            return new String(exactly(Integer.parseInt(headers.get("content-length"))), UTF_8);
        }
        if (!headers.containsKey("transfer-encoding")) {
            return new String(in.readAllBytes(), UTF_8);
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int size = -1; size != 0; line()) {
            size = Integer.parseInt(line(), 16);
            body.writeBytes(exactly(size));
        }
        return body.toString(UTF_8);
    }

    private byte[] exactly(int count) throws IOException {
        byte[] bytes = in.readNBytes(count);
        if (bytes.length < count) {
            throw new EOFException("The reply is cut off");
        }
        return bytes;
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (byte next = exactly(1)[0]; next != '\n'; next = exactly(1)[0]) {
            line.append((char) next);
        }
        return line.toString().strip();
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
