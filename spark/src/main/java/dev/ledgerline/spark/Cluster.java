package dev.ledgerline.spark;

import dev.ledgerline.client.ClientBuilder;
import dev.ledgerline.client.LedgerlineClient;
import java.io.Serializable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How the driver and executors reach the coordinators. Each JVM keeps one client for each cluster. */
public record Cluster(String urls, @Nullable String token) implements Serializable {
    private static final Map<Cluster, LedgerlineClient> CLIENTS = new ConcurrentHashMap<>();

    public LedgerlineClient client() {
        return CLIENTS.computeIfAbsent(this, unused -> {
            ClientBuilder builder = LedgerlineClient.builder(urls);
            return (token == null ? builder : builder.token(token)).connect();
        });
    }

    /** Leaves the token out, since Spark prints plans. */
    @Override
    public String toString() {
        return urls;
    }
}
