package dev.ledgerline.client.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.MessageSupport;

/** One blocking HTTP/1.1 connection. One thread uses it at a time, and any thread may close it to unblock that one. */
final class Connection {
    /** Long enough for one lost SYN to be sent again. */
    private static final int CONNECT_MILLIS = 1500;

    private static final int HANDSHAKE_MILLIS = 10_000;

    /** Coordinators close connections that are idle for longer. */
    private static final long LONGEST_IDLE_NANOS = TimeUnit.SECONDS.toNanos(25);

    /** A probe or a burst leaves spare ones behind, and thousands of clients would hold them all at a coordinator. */
    private static final long LONGEST_SPARE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Socket socket = new Socket();
    private final DefaultBHttpClientConnection http = new WholeHeadConnection();
    private long idleSinceNanos;

    boolean isConnected() {
        return socket.isConnected();
    }

    void connect(URI address, Supplier<SSLSocketFactory> tls) throws IOException {
        boolean secure = address.getScheme().equals("https");
        int port = address.getPort() >= 0 ? address.getPort() : secure ? 443 : 80;
        socket.setTcpNoDelay(true);
        detectSilentLoss();
        socket.connect(new InetSocketAddress(address.getHost(), port), CONNECT_MILLIS);
        http.bind(secure ? handshake(tls.get(), address.getHost(), port) : socket);
    }

    /** A machine that was replaced answers probes on new connections, but says nothing on old ones until asked. */
    private void detectSilentLoss() throws IOException {
        socket.setKeepAlive(true);
        if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 5);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 2);
        }
    }

    private SSLSocket handshake(SSLSocketFactory factory, String host, int port) throws IOException {
        SSLSocket secured = (SSLSocket) factory.createSocket(socket, host, port, true);
        SSLParameters parameters = secured.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secured.setSSLParameters(parameters);
        secured.setSoTimeout(HANDSHAKE_MILLIS);
        secured.startHandshake();
        secured.setSoTimeout(0);
        return secured;
    }

    ClassicHttpResponse exchange(ClassicHttpRequest request) throws IOException {
        try {
            http.sendRequestHeader(request);
            try {
                http.sendRequestEntity(request);
                http.flush();
            } catch (IOException cutOff) {
                // A coordinator that refuses a long upload says why, and hangs up without reading the rest.
                ClassicHttpResponse refusal = receive(request);
                if (refusal.getCode() < 400) {
                    throw cutOff;
                }
                refusal.setHeader("Connection", "close");
                return refusal;
            }
            return receive(request);
        } catch (HttpException e) {
            throw new IOException("The reply is not HTTP: " + e.getMessage(), e);
        }
    }

    private ClassicHttpResponse receive(ClassicHttpRequest request) throws IOException, HttpException {
        ClassicHttpResponse response = http.receiveResponseHeader();
        if (MessageSupport.canResponseHaveBody(request.getMethod(), response)) {
            http.receiveResponseEntity(response);
        }
        return response;
    }

    void becomeIdle(long nowNanos) {
        idleSinceNanos = nowNanos;
    }

    boolean isTooOld(boolean isSpare, long nowNanos) {
        return nowNanos - idleSinceNanos > (isSpare ? LONGEST_SPARE_NANOS : LONGEST_IDLE_NANOS);
    }

    /** Closes the socket itself, since closing the layers above it would first flush them. */
    void close() {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // Nothing more will be sent or read either way.
        }
    }
}
