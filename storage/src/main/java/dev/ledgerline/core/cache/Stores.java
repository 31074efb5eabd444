package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.DirectoryStore;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Daemons;
import dev.ledgerline.core.store.CheckedStore;
import dev.ledgerline.core.store.ScheduledStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreCheck;
import dev.ledgerline.core.store.StoreProvider;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Opens a store by its location: a directory, or {@code s3://bucket/prefix}. A store needs no closing. */
public final class Stores {
    private Stores() {}

    /** Without a local cache. Writes nothing. */
    public static Store open(String location) {
        return find(location);
    }

    /**
     * For a store of tables. It is checked before the first write, and a remote one is {@link #layered}. Writes
     * nothing.
     */
    public static Store open(String location, Resources resources) {
        return cached(checked(find(location), resources), resources);
    }

    /**
     * Refuses at once a store that does not honour create-if-absent. One that can be read but takes no writes, such as a
     * full one, is checked once it does.
     */
    public static Store openChecked(String location, Resources resources) {
        return openChecked(location, resources, Function.identity());
    }

    /** The same, and hands the store to {@code meanwhile} while it is being checked. Writes wait for the check. */
    public static <T> T openChecked(String location, Resources resources, Function<Store, T> meanwhile) {
        CheckedStore store = checked(find(location), resources);
        Future<Object> check = resources.cores().submitBlocking(Executors.callable(store::checkIfWritable));
        try {
            return meanwhile.apply(cached(store, resources));
        } finally {
            Cores.await(check);
        }
    }

    /**
     * Puts the I/O scheduler and a block cache in front of a remote store. A directory's calls are system calls, which the
     * kernel schedules and caches.
     */
    public static Store layered(Store store, Resources resources) {
        return cached(scheduled(store, resources), resources);
    }

    /** Puts only the I/O scheduler in front of a remote store. */
    public static Store scheduled(Store store, Resources resources) {
        return store.isRemote() ? new ScheduledStore(store, resources.io()) : store;
    }

    private static Store cached(Store store, Resources resources) {
        return store.isRemote() ? new BlockCache(store, resources) : store;
    }

    private static CheckedStore checked(Store store, Resources resources) {
        return new CheckedStore(scheduled(store, resources), new StoreCheck(store, resources.platform()));
    }

    /** Begins to set up a remote store's client, which takes a third of a second. Sends nothing, and reports nothing. */
    public static void prepare(String location) {
        if (isRemote(location)) {
            Daemons.named("store-client", () -> {
                        try {
                            find(location);
                        } catch (LedgerlineException heardOnOpening) {
                            // Whoever opens the store meets the same.
                        }
                    })
                    .start();
        }
    }

    /** Whether the location names an object store, and no directory. */
    public static boolean isRemote(String location) {
        return location.contains("://");
    }

    private static Store find(String location) {
        if (!isRemote(location) && !location.isBlank()) {
            return DirectoryStore.open(Path.of(location));
        }
        for (StoreProvider provider : ServiceLoader.load(StoreProvider.class, Stores.class.getClassLoader())) {
            if (location.startsWith(provider.scheme() + "://")) {
                return provider.open(location);
            }
        }
        throw LedgerlineException.badRequest("'" + location
                + "' is not a store. Give a directory, or s3://bucket/prefix with ledgerline-s3 on the class path.");
    }
}
