package dev.ledgerline.s3;

import dev.ledgerline.core.runtime.Platform;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.HttpRoute;
import org.apache.hc.client5.http.impl.DefaultSchemePortResolver;
import org.apache.hc.core5.http.HttpHost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpFullRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * Sends each request to one of its host's {@link Addresses}, where the SDK would send all to the first. A request that is
 * given up there fails as one on a dead connection does, so {@link Attempts} repeats it at once. Thread-safe.
 */
final class SpreadingHttpClient implements SdkHttpClient {
    interface Resolver {
        InetAddress[] resolve(String host) throws UnknownHostException;
    }

    private interface Wait<T> {
        T get() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(SpreadingHttpClient.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration LOOK_UP_EVERY = Duration.ofSeconds(5);

    /** How a choice reaches the route planner, which runs on the caller's thread. */
    private static final ThreadLocal<InetAddress> CHOSEN = new ThreadLocal<>();

    private record Origin(String protocol, String host, int port) {}

    private final Platform platform = Platform.system();
    private final Map<Origin, Host> hosts = new ConcurrentHashMap<>();
    private final SdkHttpClient http;
    private final Resolver resolver;

    SpreadingHttpClient(Apache5HttpClient.Builder settings, Resolver resolver) {
        this.http =
                settings.httpRoutePlanner((target, context) -> routeTo(target)).build();
        this.resolver = resolver;
    }

    /** The pool keeps connections by route. The host's name stays what TLS verifies. */
    private static HttpRoute routeTo(HttpHost target) {
        String scheme = target.getSchemeName();
        int port = DefaultSchemePortResolver.INSTANCE.resolve(target);
        return new HttpRoute(
                new HttpHost(scheme, CHOSEN.get(), target.getHostName(), port), null, scheme.equals("https"));
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        SdkHttpRequest head = request.httpRequest();
        return new Exchange(
                hosts.computeIfAbsent(new Origin(head.protocol(), head.host(), head.port()), Host::new), request);
    }

    @Override
    public String clientName() {
        return http.clientName();
    }

    @Override
    public void close() {
        http.close();
    }

    private static HttpExecuteResponse callAt(InetAddress ip, ExecutableHttpRequest request) throws IOException {
        CHOSEN.set(ip);
        try {
            return request.call();
        } finally {
            CHOSEN.remove();
        }
    }

    private final class Host {
        private final Origin origin;
        private final Addresses addresses = new Addresses(this::probe);
        private final Map<InetAddress, ExecutableHttpRequest> probes = new ConcurrentHashMap<>();
        private final AtomicBoolean isWatched = new AtomicBoolean();
        private final AtomicBoolean isLookingUp = new AtomicBoolean();
        private volatile @Nullable Long lookedUpNanos;

        Host(Origin origin) {
            this.origin = origin;
        }

        /** Only the first requests wait for a look-up. */
        void lookUpIfDue() {
            Long last = lookedUpNanos;
            if (last == null) {
                lookUp();
            } else if (platform.nanoTime() - last > LOOK_UP_EVERY.toNanos() && isLookingUp.compareAndSet(false, true)) {
                platform.startAtOnce(this::lookUp);
            }
        }

        /** Keeps to the family that the JVM prefers, since the other may have no route. */
        private void lookUp() {
            try {
                List<InetAddress> ips = new ArrayList<>(List.of(resolver.resolve(origin.host)));
                Class<?> family = ips.get(0).getClass();
                ips.removeIf(ip -> ip.getClass() != family);
                Collections.shuffle(ips);
                addresses.named(ips, platform.nanoTime());
            } catch (UnknownHostException unknown) {
                LOG.debug("The known addresses of {} stay in use: {}", origin.host, unknown.toString());
            } finally {
                lookedUpNanos = platform.nanoTime();
                isLookingUp.set(false);
            }
        }

        void watch() {
            if (!isWatched.get() && isWatched.compareAndSet(false, true)) {
                platform.startAtOnce(this::tickUntilIdle);
            }
        }

        private void tickUntilIdle() {
            try {
                do {
                    platform.sleep(TICK);
                    addresses.tick();
                } while (!addresses.isIdle());
            } finally {
                isWatched.set(false);
            }
            if (!addresses.isIdle()) {
                watch();
            }
        }

        /** An OPTIONS without a signature reads nothing, and any status will do. */
        private void probe(InetAddress ip) {
            SdkHttpRequest question = SdkHttpFullRequest.builder()
                    .method(SdkHttpMethod.OPTIONS)
                    .protocol(origin.protocol)
                    .host(origin.host)
                    .port(origin.port)
                    .encodedPath("/")
                    .build();
            ExecutableHttpRequest probe = http.prepareRequest(
                    HttpExecuteRequest.builder().request(question).build());
            ExecutableHttpRequest earlier = probes.put(ip, probe);
            platform.startAtOnce(() -> {
                try {
                    if (earlier != null) {
                        earlier.abort();
                    }
                    HttpExecuteResponse reply = callAt(ip, probe);
                    addresses.heardFrom(ip);
                    reply.responseBody()
                            .orElseGet(AbortableInputStream::createEmpty)
                            .close();
                } catch (IOException | RuntimeException unanswered) {
                    LOG.debug("{} did not answer a probe: {}", ip, unanswered.toString());
                } finally {
                    probes.remove(ip, probe);
                }
            });
        }
    }

    private final class Exchange implements ExecutableHttpRequest {
        private final Host host;
        private final HttpExecuteRequest request;
        private volatile @Nullable ExecutableHttpRequest current;
        private volatile boolean isAborted;

        Exchange(Host host, HttpExecuteRequest request) {
            this.host = host;
            this.request = request;
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            host.lookUpIfDue();
            while (true) {
                ExecutableHttpRequest attempt = http.prepareRequest(request);
                current = attempt;
                if (isAborted) {
                    attempt.abort();
                }
                Addresses.Call call = host.addresses.begin(attempt::abort);
                if (call == null) {
                    if (host.addresses.areAllSilent()) {
                        host.watch();
                    }
                    return attempt.call();
                }
                try {
                    return watched(await(call, () -> callAt(call.ip(), attempt)), call);
                } catch (ConnectException | NoRouteToHostException | ConnectTimeoutException nothingWasSent) {
                    if (isAborted) {
                        throw nothingWasSent;
                    }
                    call.refused();
                }
            }
        }

        @Override
        public void abort() {
            isAborted = true;
            ExecutableHttpRequest attempt = current;
            if (attempt != null) {
                attempt.abort();
            }
        }

        private <T> T await(Addresses.Call call, Wait<T> wait) throws IOException {
            boolean isAnswered = false;
            call.beginWait();
            try {
                host.watch();
                T answer = wait.get();
                isAnswered = true;
                return answer;
            } catch (IOException | RuntimeException failure) {
                if (!call.isGivenUp()) {
                    throw failure;
                }
                SocketException silence = new SocketException(call.ip() + " has stopped answering");
                silence.addSuppressed(failure);
                throw silence;
            } finally {
                call.endWait(isAnswered);
            }
        }

        /** An address can also go silent amid a body. */
        private HttpExecuteResponse watched(HttpExecuteResponse reply, Addresses.Call call) {
            AbortableInputStream body = reply.responseBody().orElse(null);
            if (body == null) {
                return reply;
            }
            FilterInputStream watched = new FilterInputStream(body) {
                @Override
                public int read() throws IOException {
                    return await(call, body::read);
                }

                @Override
                public int read(byte[] into, int at, int length) throws IOException {
                    return await(call, () -> body.read(into, at, length));
                }
            };
            return HttpExecuteResponse.builder()
                    .response(reply.httpResponse())
                    .responseBody(AbortableInputStream.create(watched, body))
                    .build();
        }
    }
}
