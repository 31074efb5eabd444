package dev.ledgerline.server.http;

import dev.ledgerline.server.admission.BufferBudget;
import dev.ledgerline.server.admission.Evictable;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;

/**
 * Charges for headers that have arrived only in part, and gives them a deadline. Jetty limits the headers of one
 * request, but thousands of connections that each stop just short of that limit would fill the heap before any handler
 * saw them. Its public API has no hook for that, so this extends its connection.
 */
final class MeteredConnection extends HttpConnection implements Evictable {
    /** Each field is three objects, however short it is. */
    static final int MAX_FIELDS = 100;

    /** Jetty keeps the input buffer of a request with a body until it is answered, however long that waits. */
    static final int INPUT_BYTES = 4 << 10;

    static final int WIDE_INPUT_BYTES = 16 << 10;

    private static final int FIELD_BYTES = 128;

    /** In the parser's growing buffer, and as text. */
    private static final int HEAP_BYTES_PER_BYTE = 3;

    private final BufferBudget.Account account;
    private final Observer observer;
    private final StallClock stall = new StallClock();
    private volatile long chargedBytes;
    private volatile boolean wide;
    private volatile boolean bodyIsWhole;
    private int fields;

    private MeteredConnection(HttpConfiguration http, Connector connector, EndPoint endPoint, Traffic traffic) {
        super(http, connector, endPoint);
        this.account = traffic.admission().headers().open(this);
        this.observer = traffic.observer();
    }

    static HttpConnectionFactory factory(HttpConfiguration http, Traffic traffic) {
        return new HttpConnectionFactory(http) {
            @Override
            public Connection newConnection(Connector connector, EndPoint endPoint) {
                return configure(new MeteredConnection(http, connector, endPoint, traffic), connector, endPoint);
            }
        };
    }

    @Override
    protected RequestHandler newRequestHandler() {
        return new RequestHandler() {
            @Override
            public void startRequest(String method, String uri, HttpVersion version) {
                bodyIsWhole = false;
                super.startRequest(method, uri, version);
            }

            @Override
            public boolean contentComplete() {
                bodyIsWhole = true;
                return super.contentComplete();
            }

            @Override
            public void parsedHeader(HttpField field) {
                countField();
                super.parsedHeader(field);
            }

            @Override
            public void parsedTrailer(HttpField field) {
                countField();
                super.parsedTrailer(field);
            }
        };
    }

    private void countField() {
        if (++fields > MAX_FIELDS) {
            throw new HttpException.RuntimeException(HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
        }
    }

    /** The parser has used all that has arrived, and the connection is about to wait. */
    @Override
    public void fillInterested(Callback callback) {
        int length = getParser().inHeaderState() ? getParser().getHeaderLength() : 0;
        long bytes = (long) length * HEAP_BYTES_PER_BYTE + (long) fields * FIELD_BYTES;
        if (length > 0 && bytes > chargedBytes) {
            if (chargedBytes == 0) {
                stall.start();
            }
            if (stall.nanos() > Traffic.MAX_STALL.toNanos() || !account.tryCharge(bytes - chargedBytes)) {
                cutOff();
                return;
            }
            chargedBytes = bytes;
        }
        super.fillInterested(callback);
    }

    @Override
    public int getInputBufferSize() {
        return wide && getParser().inContentState() ? WIDE_INPUT_BYTES : INPUT_BYTES;
    }

    /** Reads the rest of this request's body in larger pieces. */
    void widen() {
        wide = true;
    }

    /**
     * Whether the parser has met the end that this request's framing announces. Jetty also reports a clean end if the
     * connection closes inside the line break after a chunk.
     */
    boolean bodyIsWhole() {
        return bodyIsWhole;
    }

    static MeteredConnection of(Request request) {
        return (MeteredConnection) request.getConnectionMetaData().getConnection();
    }

    void headersEnded() {
        fields = 0;
        wide = false;
        if (chargedBytes > 0) {
            chargedBytes = 0;
            stall.stop();
            account.close();
        }
    }

    @Override
    public void onClose(Throwable cause) {
        headersEnded();
        super.onClose(cause);
    }

    @Override
    public long stalledNanos() {
        return stall.nanos();
    }

    @Override
    public void cutOff() {
        observer.cutOff();
        getEndPoint().close();
    }
}
