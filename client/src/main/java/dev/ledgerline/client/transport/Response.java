package dev.ledgerline.client.transport;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/** A reply whose head has arrived. It holds a connection until it is closed. Not thread-safe. */
public final class Response implements AutoCloseable {
    private final Attempt attempt;
    private final ClassicHttpResponse head;
    private final InputStream body;
    private boolean drained;
    private boolean followsLostReply;

    Response(Attempt attempt, ClassicHttpResponse head) throws IOException {
        this.attempt = attempt;
        this.head = head;
        HttpEntity entity = head.getEntity();
        this.drained = entity == null;
        this.body = entity == null ? InputStream.nullInputStream() : new Content(entity.getContent());
    }

    public int status() {
        return head.getCode();
    }

    public @Nullable String header(String name) {
        Header header = head.getFirstHeader(name);
        return header == null ? null : header.getValue();
    }

    /** The body, which throws if it is cut off. Closing it closes this reply. */
    public InputStream body() {
        return body;
    }

    /** Reads the whole body as JSON. */
    public <T> T json(Class<T> type) throws IOException {
        byte[] bytes = body.readAllBytes();
        try {
            return Json.mapper().readValue(bytes, type);
        } catch (JsonProcessingException e) {
            if (!head.containsHeader("Content-Length") && !head.containsHeader("Transfer-Encoding")) {
                // A reply that ends with its connection shows in no other way that it was cut off.
                throw e;
            }
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    url() + " did not answer as a Ledgerline coordinator does: " + e.getOriginalMessage(),
                    e);
        }
    }

    /** Whether another attempt at the same request may have arrived. */
    public boolean followsLostReply() {
        return followsLostReply;
    }

    void setFollowsLostReply(boolean followsLostReply) {
        this.followsLostReply = followsLostReply;
    }

    /** The time since its request was sent. */
    Duration age() {
        return Duration.ofNanos(attempt.endpoint().nowNanos() - attempt.startedNanos());
    }

    public String url() {
        return attempt.endpoint().url();
    }

    /** Keeps the connection for another request only if the body was read to its end. */
    @Override
    public void close() {
        attempt.finish(drained && !"close".equalsIgnoreCase(header("Connection")));
    }

    /** Notes the end of the body, and does not read up to it on closing as the library's stream would. */
    private final class Content extends InputStream {
        private final InputStream in;

        Content(InputStream in) {
            this.in = in;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        @Override
        public int read(byte[] into, int at, int length) throws IOException {
            if (drained) {
                return -1;
            }
            attempt.setWaiting(true);
            int result = in.read(into, at, length);
            attempt.setWaiting(false);
            drained = result < 0;
            return result;
        }

        @Override
        public void close() {
            Response.this.close();
        }
    }
}
