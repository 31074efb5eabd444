package dev.ledgerline.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request, which may be sent any number of times. Built by one thread, and not changed once sent. */
public final class Request {
    /** Writes a request's body, once for each attempt. */
    public interface Body {
        /** If it throws, the request is cut off. An {@code IOException} of its own reaches the caller unchecked. */
        void writeTo(OutputStream out) throws IOException;
    }

    /** A longer body takes long enough to send that its delay says nothing about the coordinator. */
    private static final int LARGEST_HEDGED_BODY_BYTES = 256 << 10;

    static final Request HEALTH = read("GET", "/health");

    private final String method;
    private final StringBuilder target;
    private final Map<String, String> headers = new LinkedHashMap<>();
    private final boolean write;
    private @Nullable Body body;
    private long bodyBytes;
    private boolean hedged = true;
    private Consumer<Response> onSuccess = reply -> {};

    private Request(String method, String path, boolean write) {
        this.method = method;
        this.target = new StringBuilder(path);
        this.write = write;
    }

    public static Request read(String method, String path) {
        return new Request(method, path, false);
    }

    /** A request whose outcome is unknown if its reply is lost. */
    public static Request write(String method, String path) {
        return new Request(method, path, true);
    }

    /** Encodes user text as one step of a path, or as a query value. */
    public static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /** Adds a query parameter, unless its value is null. */
    public Request query(String name, @Nullable Object value) {
        if (value != null) {
            target.append(target.indexOf("?") < 0 ? '?' : '&')
                    .append(name)
                    .append('=')
                    .append(encode(value.toString()));
        }
        return this;
    }

    public Request header(String name, String value) {
        headers.put(name, headerValue(name, value));
        return this;
    }

    /** A copy with this header, which leaves a request that has been sent as it is. */
    public Request with(String name, String value) {
        Request copy = new Request(method, target(), write);
        copy.headers.putAll(headers);
        copy.body = body;
        copy.bodyBytes = bodyBytes;
        copy.hedged = hedged;
        copy.onSuccess = onSuccess;
        return copy.header(name, value);
    }

    static String headerValue(String name, String value) {
        if (value.isBlank() || !value.chars().allMatch(c -> c >= ' ' && c <= '~')) {
            throw LedgerlineException.badRequest("The " + name + " must be printable ASCII, and not blank.");
        }
        return value;
    }

    public Request json(Object value) {
        return body("application/json", Json.toBytes(value));
    }

    public Request body(String contentType, byte[] bytes) {
        body = out -> out.write(bytes);
        bodyBytes = bytes.length;
        hedged &= bytes.length <= LARGEST_HEDGED_BODY_BYTES;
        return header("Content-Type", contentType);
    }

    public Request body(String contentType, Body streamed) {
        body = streamed;
        bodyBytes = -1;
        return header("Content-Type", contentType).lengthy();
    }

    /** Runs {@code check} at the start of each attempt's body, which is cut off if that throws. */
    public Request checkedBy(Runnable check) {
        Body checked = Objects.requireNonNull(body);
        body = out -> {
            check.run();
            checked.writeTo(out);
        };
        return this;
    }

    /** Shows {@code listener} the head of each successful reply, before its body is read. */
    public Request onSuccess(Consumer<Response> listener) {
        onSuccess = listener;
        return this;
    }

    /** Marks work that may rightly take long, so that only a coordinator that stops answering is given up on. */
    public Request lengthy() {
        hedged = false;
        return this;
    }

    String method() {
        return method;
    }

    String target() {
        return target.toString();
    }

    Map<String, String> headers() {
        return headers;
    }

    @Nullable
    Body body() {
        return body;
    }

    /** Negative if the body is streamed. */
    long bodyBytes() {
        return bodyBytes;
    }

    boolean isWrite() {
        return write;
    }

    void noteSuccess(Response reply) {
        onSuccess.accept(reply);
    }

    boolean isHedged() {
        return hedged;
    }
}
