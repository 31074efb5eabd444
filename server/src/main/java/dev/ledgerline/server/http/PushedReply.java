package dev.ledgerline.server.http;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A reply of JSON Lines from work that cannot be paused and resumed. Unlike every other reply it blocks its thread
 * while the client is slow, so it belongs in the upkeep lane, where a stalled client soon loses its place to the next.
 */
public final class PushedReply {
    private final Exchange exchange;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private boolean begun;

    public PushedReply(Exchange exchange) {
        this.exchange = exchange;
    }

    public void line(byte[] json) {
        unsent.writeBytes(json);
        unsent.write('\n');
        if (unsent.size() >= StallClock.STRIDE_BYTES) {
            exchange.writeAndWait(take());
        }
    }

    public void finish() {
        exchange.write(List.of(take()), true, exchange::end);
    }

    private ByteBuffer take() {
        if (!begun) {
            exchange.begin(200, MediaTypes.JSON_LINES, -1);
            begun = true;
        }
        ByteBuffer content = ByteBuffer.wrap(unsent.toByteArray());
        unsent.reset();
        return content;
    }
}
