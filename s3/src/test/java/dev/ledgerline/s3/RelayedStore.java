package dev.ledgerline.s3;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import software.amazon.awssdk.services.s3.S3Client;

/** One new bucket, seen through a {@link FaultyRelay} and a local cache, and seen directly by another process. */
final class RelayedStore implements AutoCloseable {
    final FaultyRelay relay;
    final Resources resources;
    final Store store;
    final Store direct;

    private final TestResources owned;
    private final S3Client client;

    RelayedStore(long spillCapBytes) {
        this(spillCapBytes, Platform.system());
    }

    RelayedStore(long spillCapBytes, Platform platform) {
        try {
            relay = new FaultyRelay(S3Server.shared());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        String location = S3Server.shared().newLocation();
        owned = TestResources.create(64 << 20, spillCapBytes, platform, Cores.pool(4));
        resources = owned.resources();
        client = relay.newClient();
        store = new BlockCache(S3StoreProvider.open(location, client), resources);
        direct = Stores.open(location);
    }

    @Override
    public void close() throws IOException {
        client.close();
        relay.close();
        owned.close();
    }
}
