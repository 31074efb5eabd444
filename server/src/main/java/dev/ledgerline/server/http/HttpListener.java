package dev.ledgerline.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.admission.Admission;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/**
 * The listening socket and its threads. Only a step that holds a place in a lane may wait, and there are more threads
 * than places, so some are always left to parse, copy and answer probes.
 */
public final class HttpListener implements AutoCloseable {
    public static final int MAX_HEADER_BYTES = 32 << 10;

    private static final int NETWORK_THREADS = 16;
    private static final int SELECTORS = 2;
    private static final int FEWEST_THREADS = 8;

    /** One of these takes a selector over, so that the thread that found a request can answer it. */
    private static final int RESERVED_THREADS = 4;

    private static final int ACCEPT_BACKLOG = 4096;
    private static final long POOLED_BUFFER_BYTES = 2 << 20;
    private static final int CACHED_TLS_SESSIONS = 1024;

    /** At the limit on connections, the idle ones make room for newcomers. */
    private static final Duration CROWDED_IDLE_TIMEOUT = Duration.ofSeconds(1);

    /** Jetty searches a bucket from its start, so a long one costs more than it saves. */
    private static final int POOLED_BUFFERS_PER_SIZE = 256;

    private final InetSocketAddress address;
    private final Socket reservation = new Socket();
    private final Server server;
    private final ServerConnector connector;
    private final NetworkConnectionLimit connections;
    private final Traffic traffic;
    private @Nullable Dispatcher dispatcher;

    /** Takes the port. Connections are refused until {@link #serve}, so that their clients go elsewhere at once. */
    public HttpListener(InetSocketAddress address, @Nullable SSLContext tls, Admission admission, Observer observer) {
        this.address = address;
        QueuedThreadPool threads = pool(admission.threads() + NETWORK_THREADS);
        traffic = new Traffic(admission, threads, observer);
        ArrayByteBufferPool buffers =
                new ArrayByteBufferPool(0, -1, -1, POOLED_BUFFERS_PER_SIZE, POOLED_BUFFER_BYTES, POOLED_BUFFER_BYTES);
        server = new Server(threads, null, buffers);
        server.setErrorHandler(new ProtocolErrors(observer));
        connector = connector(address, tls);
        server.addConnector(connector);
        connections = new NetworkConnectionLimit(maxConnections(admission, tls != null), connector);
        connections.setEndPointIdleTimeout(CROWDED_IDLE_TIMEOUT.toMillis());
        server.addBean(connections);
        try {
            if (address.getPort() == 0) {
                // No client knows this port yet.
                connector.open();
            } else {
                reservation.setReuseAddress(true);
                reservation.bind(address);
            }
        } catch (IOException e) {
            IO.close(reservation);
            throw cannotListen(e);
        }
    }

    private LedgerlineException cannotListen(IOException e) {
        return LedgerlineException.badRequest("Cannot listen on " + address.getHostString() + ":" + address.getPort()
                + ": " + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                + ". Choose another with --listen.");
    }

    public int port() {
        return address.getPort() == 0 ? connector.getLocalPort() : address.getPort();
    }

    public int connections() {
        return connections.getNetworkConnectionCount();
    }

    public void serve(Site site) {
        dispatcher = new Dispatcher(traffic, site);
        server.setHandler(dispatcher);
        try {
            reservation.close();
            connector.open();
        } catch (IOException e) {
            throw cannotListen(e);
        }
        LifeCycle.start(server);
    }

    /** To be called a few times a second. */
    public void enforceDeadlines() {
        traffic.enforceDeadlines();
    }

    /** From now on, only other coordinators are served. */
    public void refuseNewRequests() {
        Objects.requireNonNull(dispatcher).refuseNewRequests();
    }

    /** Waits for the requests that are in flight now, and returns how many of them outlasted {@code patience}. */
    public long awaitRequests(Duration patience) {
        Set<Exchange> awaited = traffic.snapshot();
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (awaited.stream().anyMatch(traffic::isInFlight) && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
        return awaited.stream().filter(traffic::isInFlight).count();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        connector.close();
        IO.close(reservation);
    }

    private ServerConnector connector(InetSocketAddress address, @Nullable SSLContext tls) {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // Iceberg's clients part a namespace's levels by a control character. The router refuses the others.
        http.setUriCompliance(UriCompliance.DEFAULT.with("levels", UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
        http.setRequestHeaderSize(MAX_HEADER_BYTES);
        // With its default header cache, an idle connection holds about 100 KiB.
        http.setHeaderCacheSize(0);
        // Every request that waits with a body holds one of these, and direct memory is the scarcer kind.
        http.setUseInputDirectByteBuffers(false);
        SslContextFactory.Server encryption = null;
        if (tls != null) {
            encryption = new SslContextFactory.Server();
            encryption.setSslContext(tls);
            encryption.setSslSessionCacheSize(CACHED_TLS_SESSIONS);
            http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        }
        ServerConnector socket = new ServerConnector(
                server,
                1,
                SELECTORS,
                AbstractConnectionFactory.getFactories(encryption, MeteredConnection.factory(http, traffic)));
        socket.setHost(address.getAddress().getHostAddress());
        socket.setPort(address.getPort());
        socket.setAcceptQueueSize(ACCEPT_BACKLOG);
        socket.setIdleTimeout(Traffic.MAX_STALL.toMillis());
        return socket;
    }

    /** Bounded by the heap, and by file descriptors: the store needs its share of those. */
    private static int maxConnections(Admission admission, boolean encrypted) {
        long byMemory = admission.maxConnections() / (encrypted ? 2 : 1);
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? (int) Math.min(byMemory, system.getMaxFileDescriptorCount() / 2)
                : (int) byMemory;
    }

    private static QueuedThreadPool pool(int maxThreads) {
        QueuedThreadPool pool = new QueuedThreadPool(maxThreads, FEWEST_THREADS);
        pool.setName("request");
        pool.setReservedThreads(RESERVED_THREADS);
        pool.setStopTimeout(Duration.ofSeconds(2).toMillis());
        return pool;
    }
}
