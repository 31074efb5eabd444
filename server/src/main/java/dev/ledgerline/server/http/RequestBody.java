package dev.ledgerline.server.http;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.server.admission.BufferBudget;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * Collects a request's body as it arrives. Memory is charged as bytes come and not as they are announced, so clients
 * that announce much and send little take nothing from the others.
 */
public final class RequestBody {
    public static final int MAX_JSON_BYTES = Json.MAX_REQUEST_BYTES;

    private static final int LONG_JSON_BYTES = 16 << 10;
    private static final byte[] EMPTY_OBJECT = {'{', '}'};
    private static final byte[] EMPTY = {};
    private static final int FIRST_CAPACITY = 4 << 10;
    private static final int TLS_BUFFER_BYTES = 34 << 10;
    private static final int CHUNKS_DISCARDED_AT_ONCE = 64;
    private static final Duration MAX_DISCARD_TIME = Duration.ofSeconds(30);

    private final Exchange exchange;
    private final Request request;
    private final StallClock stall;

    private BufferBudget.@Nullable Account account;
    private byte[] bytes = EMPTY;
    private int length;
    private boolean started;
    private boolean postponed;
    private boolean complete;
    private boolean broken;

    RequestBody(Exchange exchange, Request request, StallClock stall) {
        this.exchange = exchange;
        this.request = request;
        this.stall = stall;
    }

    public static <T> T parse(byte[] json, Class<T> type) {
        return Json.readRequest(json.length == 0 ? EMPTY_OBJECT : json, type);
    }

    /** Parsed, a long condition or schema is many times its size, so only a few may be at work at once. */
    public static boolean isLong(int bytes) {
        return bytes > LONG_JSON_BYTES;
    }

    /** The time since the request began to arrive. */
    public Duration age() {
        return Duration.ofNanos(System.nanoTime() - request.getBeginNanoTime());
    }

    /** The Content-Length, or -1. */
    public long announcedBytes() {
        return request.getLength();
    }

    /** The buffer, of which {@link #length} bytes are filled. */
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    /** Whether the body's last byte has arrived. */
    public boolean isComplete() {
        return complete;
    }

    /** Whether the connection may still hold some of it. */
    boolean isOutstanding() {
        return !complete && (announcedBytes() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING));
    }

    /** Empties the buffer for the next {@link #fill}. */
    public void clear() {
        length = 0;
    }

    /** Reads the whole body, then runs a step that must not block. Only that step keeps the bytes from the collector. */
    public void readAll(int limitBytes, Consumer<byte[]> then) {
        refuseIfLarger(announcedBytes(), limitBytes);
        fill(limitBytes + 1, () -> {
            refuseIfLarger(length, limitBytes);
            byte[] whole = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
            bytes = EMPTY;
            then.accept(whole);
        });
    }

    /**
     * Reads until the buffer holds at least {@code wantedBytes} or the body ends, then runs a step that must not block.
     */
    public void fill(int wantedBytes, Runnable then) {
        take(wantedBytes, then, () -> fill(wantedBytes, then));
    }

    /**
     * Reads what has arrived. If that completes a {@link #fill}, it runs {@code enough} on this thread. Otherwise it
     * runs {@code more}, which must not block, when there is more to read.
     */
    public void take(int wantedBytes, Runnable enough, Runnable more) {
        if (!started) {
            refuseIfCompressed();
            started = true;
        }
        stall.resume();
        readAvailable(wantedBytes, enough, more);
    }

    /**
     * Whether the rest of the body takes less memory if it waits in its socket. If so, the client is no longer waited
     * for, and what TLS has read ahead is charged.
     */
    public boolean tryPostpone() {
        boolean secure = request.getConnectionMetaData().isSecure();
        if (announcedBytes() - length <= (secure ? TLS_BUFFER_BYTES : MeteredConnection.INPUT_BYTES)) {
            return false;
        }
        if (secure && !postponed) {
            charge(TLS_BUFFER_BYTES);
        }
        postponed = true;
        stall.pause();
        return true;
    }

    /** Makes room for {@code fill(wantedBytes)} without a charge: the caller holds a place, and those are few. */
    public void widen(int wantedBytes) {
        bytes = Arrays.copyOf(bytes, Math.max(length, wantedBytes + MeteredConnection.WIDE_INPUT_BYTES));
        MeteredConnection.of(request).widen();
        if (account != null) {
            account.close();
        }
    }

    private void readAvailable(int wantedBytes, Runnable then, Runnable more) {
        while (!complete && length < wantedBytes) {
            Content.Chunk chunk = request.read();
            if (chunk == null) {
                exchange.trace().idleIn(Phase.RECEIVE);
                request.demand(() -> exchange.attempt(more));
                return;
            }
            if (Content.Chunk.isFailure(chunk)
                    || (chunk.isLast()
                            && !chunk.hasRemaining()
                            && !MeteredConnection.of(request).bodyIsWhole())) {
                Throwable cause = chunk.getFailure();
                chunk.release();
                broken = true;
                // Cleaning up after a large upload touches the disk, which a network thread must not.
                exchange.resume(() -> exchange.refuse(cutShort(cause)));
                return;
            }
            try {
                append(chunk, wantedBytes);
            } finally {
                chunk.release();
            }
        }
        stall.stop();
        then.run();
    }

    private void append(Content.Chunk chunk, int wantedBytes) {
        int count = chunk.remaining();
        complete = chunk.isLast();
        if (length + count > bytes.length) {
            long useful = announcedBytes() < 0 ? wantedBytes : Math.min(wantedBytes, announcedBytes());
            grow(Math.max(length + count, (int) Math.min(useful, Math.max(FIRST_CAPACITY, 2 * (length + count)))));
        }
        chunk.getByteBuffer().get(bytes, length, count);
        length += count;
        stall.moved(count);
    }

    private void grow(int capacity) {
        charge(capacity - bytes.length);
        bytes = Arrays.copyOf(bytes, capacity);
    }

    private void charge(int more) {
        if (account == null) {
            account = exchange.own(exchange.admission().bodies().open(exchange));
        }
        if (!account.tryCharge(more)) {
            throw LedgerlineException.busy("The coordinator is overloaded: its memory for request bodies is full. "
                    + "Nothing was written. Try again, or use another coordinator.");
        }
    }

    /**
     * Reads past what is left of the body. Many clients look at the reply only after they have sent everything, and
     * would see a broken connection in place of the reason for a refusal.
     */
    void discardRest(Runnable then) {
        bytes = EMPTY;
        boolean neverSent = !started && request.getHeaders().contains(HttpHeader.EXPECT);
        if (complete || broken || neverSent) {
            then.run();
        } else {
            stall.start();
            discardUntil(System.nanoTime() + MAX_DISCARD_TIME.toNanos(), then);
        }
    }

    private void discardUntil(long deadlineNanos, Runnable then) {
        Content.Chunk chunk;
        for (int i = 0; i < CHUNKS_DISCARDED_AT_ONCE && (chunk = request.read()) != null; i++) {
            boolean over = chunk.isLast() || Content.Chunk.isFailure(chunk) || System.nanoTime() - deadlineNanos > 0;
            chunk.release();
            if (over) {
                then.run();
                return;
            }
        }
        request.demand(() -> discardUntil(deadlineNanos, then));
    }

    private void refuseIfCompressed() {
        String encoding = request.getHeaders().get(HttpHeader.CONTENT_ENCODING);
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw LedgerlineException.badRequest(
                    "Content-Encoding '" + encoding + "' is not supported. Send the body uncompressed.");
        }
    }

    private static void refuseIfLarger(long size, int limitBytes) {
        if (size > limitBytes) {
            throw LedgerlineException.tooLarge(
                    "The body is larger than this route's limit of " + limitBytes + " bytes.");
        }
    }

    private LedgerlineException cutShort(@Nullable Throwable cause) {
        if (ProtocolErrors.isStopping(request)) {
            return Dispatcher.stopping();
        }
        return LedgerlineException.badRequest((cause instanceof TimeoutException
                        ? "The rest of the body did not arrive in time"
                        : "The body is cut off")
                + ". Nothing was written. Send it again.");
    }
}
