package dev.ledgerline.server.http;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON reply that may take any time to be known. Line breaks go ahead of it, by which the client tells a wait from a
 * frozen coordinator, and the coordinator notices a client that has gone. Thread-safe, and never blocks.
 */
public final class PatientReply {
    private final Exchange exchange;

    // Guarded by this.
    private boolean hasBegun;
    private boolean isWriting;
    private @Nullable Runnable ending;

    public PatientReply(Exchange exchange) {
        this.exchange = exchange;
        exchange.forgetLaterHeaders();
    }

    public void keepAlive() {
        boolean isFirst;
        synchronized (this) {
            if (isWriting || ending != null) {
                return;
            }
            isWriting = true;
            isFirst = !hasBegun;
            hasBegun = true;
        }
        exchange.attempt(() -> {
            if (isFirst) {
                // Or nginx would hold the line breaks back.
                exchange.setHeader("X-Accel-Buffering", "no");
                exchange.begin(200, MediaTypes.JSON, -1);
            }
            exchange.write(List.of(ByteBuffer.wrap(new byte[] {'\n'})), false, this::afterWrite);
        });
    }

    public void send(byte[] json) {
        end(() -> {
            if (hasBegun()) {
                exchange.write(List.of(ByteBuffer.wrap(json)), true, exchange::end);
            } else {
                exchange.send(200, MediaTypes.JSON, json);
            }
        });
    }

    /** A reply that has begun is cut off instead. */
    public void refuse(RuntimeException reason) {
        end(() -> {
            throw reason;
        });
    }

    private synchronized boolean hasBegun() {
        return hasBegun;
    }

    private void end(Runnable last) {
        synchronized (this) {
            ending = last;
            if (isWriting) {
                return;
            }
        }
        exchange.attempt(last);
    }

    private void afterWrite() {
        Runnable last;
        synchronized (this) {
            isWriting = false;
            last = ending;
        }
        if (last != null) {
            last.run();
        }
    }
}
