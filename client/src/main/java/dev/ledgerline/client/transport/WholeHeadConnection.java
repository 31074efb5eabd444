package dev.ledgerline.client.transport;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.SocketHolder;

/** HttpCore takes the end of the stream for the end of a reply's head. This connection does not. */
final class WholeHeadConnection extends DefaultBHttpClientConnection {
    private boolean ended;

    WholeHeadConnection() {
        super(Http1Config.DEFAULT);
    }

    @Override
    public void bind(Socket socket) throws IOException {
        bind(new SocketHolder(socket) {
            @Override
            protected InputStream getInputStream(Socket bound) throws IOException {
                return notingEnd(bound.getInputStream());
            }
        });
    }

    @Override
    public ClassicHttpResponse receiveResponseHeader() throws HttpException, IOException {
        ClassicHttpResponse head = super.receiveResponseHeader();
        if (head == null || ended) {
            throw new EOFException("The connection was closed without a whole reply");
        }
        return head;
    }

    private InputStream notingEnd(InputStream socket) {
        return new FilterInputStream(socket) {
            @Override
            public int read(byte[] into, int at, int length) throws IOException {
                int count = in.read(into, at, length);
                ended |= count < 0;
                return count;
            }
        };
    }
}
