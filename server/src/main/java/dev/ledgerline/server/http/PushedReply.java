package dev.ledgerline.server.http;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A reply from work that cannot be paused and resumed. Unlike every other reply it blocks its thread while the client is
 * slow, so it belongs in a lane of such work, where a stalled client soon loses its place to the next.
 */
public final class PushedReply extends OutputStream {
    private final Exchange exchange;
    private final String contentType;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private boolean begun;

    public PushedReply(Exchange exchange, String contentType) {
        this.exchange = exchange;
        this.contentType = contentType;
    }

    public void line(byte[] json) {
        unsent.writeBytes(json);
        write('\n');
    }

    @Override
    public void write(int oneByte) {
        unsent.write(oneByte);
        sendIfDue();
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        unsent.write(bytes, from, length);
        sendIfDue();
    }

    public void finish() {
        exchange.write(List.of(take()), true, exchange::end);
    }

    private void sendIfDue() {
        if (unsent.size() >= StallClock.STRIDE_BYTES) {
            exchange.writeAndWait(take());
        }
    }

    private ByteBuffer take() {
        if (!begun) {
            exchange.begin(200, contentType, -1);
            begun = true;
        }
        ByteBuffer content = ByteBuffer.wrap(unsent.toByteArray());
        unsent.reset();
        return content;
    }
}
