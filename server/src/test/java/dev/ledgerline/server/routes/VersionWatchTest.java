package dev.ledgerline.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Sequencing;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.Served;
import dev.ledgerline.server.Wire;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.HttpListener;
import dev.ledgerline.server.http.Problem;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.monitor.RequestMetrics;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionWatchTest {
    private static final TableDefinition DEFINITION =
            TableDefinition.of(List.of(Field.of("id", DataType.Primitive.LONG)), List.of());

    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final AtomicInteger hungCalls = new AtomicInteger();
    private final AtomicInteger waiters = new AtomicInteger();
    private final Admission admission = Admission.forHeap(32 << 20);
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();

    @Test
    void aFollowerHearsOfACommitWhileAnotherTablesStoreHangs(@TempDir Path folder) {
        Store store = Stores.open(folder.toString());
        try (Resources resources = Resources.temporary(128 << 20, 128 << 20);
                Ledger writer = Ledger.embedded(store, resources);
                Ledger reader = Ledger.embedded(withHungTable(store), resources);
                VersionWatch watch = new VersionWatch(reader, admission.reads());
                HttpListener listener = serve(
                        watch,
                        Map.of(
                                "hung", writer.create("hung", DEFINITION).id(),
                                "healthy", writer.create("healthy", DEFINITION).id()));
                Wire stuck = new Wire("http://127.0.0.1:" + listener.port());
                Wire follower = new Wire("http://127.0.0.1:" + listener.port())) {
            try {
                stuck.begin("GET /hung");
                follower.begin("GET /healthy");
                Served.await("both wait", () -> waiters.get() == 2);
                var unused = ticker.scheduleWithFixedDelay(watch::poll, 0, 10, TimeUnit.MILLISECONDS);
                Served.await("a look hangs", () -> hungCalls.get() > 0);

                writer.table("healthy").commit(Change.EMPTY, CommitOptions.NONE);

                assertThat(follower.reply().status()).isEqualTo(204);
            } finally {
                released.complete(null);
                ticker.shutdown();
            }
        }
    }

    private HttpListener serve(VersionWatch watch, Map<String, String> ids) {
        HttpListener listener = new HttpListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, admission, new RequestMetrics());
        Route follow = Route.of("follow", "GET /{table}", Role.ANYONE, exchange -> {
            watch.await(exchange, ids.get(exchange.table()), 1, Duration.ofHours(1), exchange::sendNoContent);
            waiters.incrementAndGet();
        });
        listener.serve(
                new Site(List.of(follow), (exchange, role) -> {}, path -> Problem.PROBLEM_JSON, () -> Sequencing.NONE));
        return listener;
    }

    private Store withHungTable(Store store) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("under")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (arguments != null && arguments[0] instanceof String name && name.startsWith("hung/")) {
                hungCalls.incrementAndGet();
                released.join();
            }
            return method.invoke(store, arguments);
        };
        return (Store) Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    }
}
