package dev.ledgerline.client.transport;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.jspecify.annotations.Nullable;

/** One sending of a request to one coordinator. One thread runs it; any thread may abort it. */
final class Attempt {
    private final Endpoint endpoint;
    private final Request request;
    private final @Nullable Race race;
    private final Connection connection;
    private final boolean reused;
    private final long startedNanos;

    private final AtomicBoolean finished = new AtomicBoolean();
    private volatile @Nullable String abortReason;
    private volatile boolean mayHaveArrived;
    private volatile boolean waiting = true;

    /** A probe has no {@code race}. */
    Attempt(Endpoint endpoint, Request request, @Nullable Race race) {
        this.endpoint = endpoint;
        this.request = request;
        this.race = race;
        this.startedNanos = endpoint.nowNanos();
        // An idle connection may have been closed from the other end, which looks just like a lost reply.
        this.connection = endpoint.connection();
        this.reused = connection.isConnected();
    }

    Response run() throws IOException {
        endpoint.inFlight().add(this);
        try {
            if (!reused) {
                endpoint.connect(connection);
            }
            Response reply = new Response(this, connection.exchange(message()));
            endpoint.heard(reply);
            waiting = false;
            return reply;
        } catch (IOException e) {
            String reason = abortReason;
            finish(false);
            throw reason == null ? e : new IOException(reason, e);
        } catch (Throwable e) {
            finish(false);
            throw e;
        }
    }

    private ClassicHttpRequest message() {
        ClassicHttpRequest message = endpoint.head(request);
        Request.Body body = request.body();
        if (body == null) {
            mayHaveArrived = true;
        } else {
            message.setEntity(new EntityTemplate(request.bodyBytes(), null, null, out -> write(body, out)));
        }
        return message;
    }

    private void write(Request.Body body, OutputStream out) throws IOException {
        mayHaveArrived = request.bodyBytes() >= 0;
        try {
            BodyOutput.write(body, out);
        } catch (IOException broken) {
            // The connection stays open for the refusal that may have come with the break.
            throw broken;
        } catch (Throwable e) {
            // The library would end the body properly on the way out, and half a commit would look whole.
            connection.close();
            throw e;
        }
        mayHaveArrived = true;
    }

    /** Notes whether a thread is reading the reply's body. */
    void setWaiting(boolean waiting) {
        this.waiting = waiting;
    }

    /** False while the caller has the reply and is not reading it. */
    boolean isWaiting() {
        return waiting;
    }

    void abort(String reason) {
        abortReason = reason;
        finish(false);
    }

    /** Gives up the connection, once. */
    void finish(boolean reusable) {
        if (finished.compareAndSet(false, true)) {
            if (reusable) {
                endpoint.keep(connection);
            } else {
                connection.close();
            }
        }
        endpoint.inFlight().remove(this);
    }

    Endpoint endpoint() {
        return endpoint;
    }

    boolean isFor(Request other) {
        return request.equals(other);
    }

    @Nullable
    Race race() {
        return race;
    }

    long startedNanos() {
        return startedNanos;
    }

    /** Whether a failure may only mean that the coordinator had closed an idle connection. */
    boolean mayHaveMetAnOldConnection() {
        return reused && abortReason == null;
    }

    /** False only if the coordinator cannot have received the whole request. */
    boolean mayHaveArrived() {
        return mayHaveArrived;
    }
}
