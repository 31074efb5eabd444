package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.At;
import java.util.concurrent.CompletableFuture;

/** Serves the loads of clients that plan for themselves. */
public interface ManifestWarehouse {
    /** What such clients give as their {@code warehouse}, and then get as the prefix of their paths. */
    String NAME = "manifests";

    /** Does not block. The result is the reply's JSON. */
    CompletableFuture<byte[]> load(String table, At at, Client client);
}
