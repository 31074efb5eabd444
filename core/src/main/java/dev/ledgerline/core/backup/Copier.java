package dev.ledgerline.core.backup;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import java.util.function.Function;

/**
 * What the process that copies works with.
 *
 * @param stores opens a folder by its location
 */
public record Copier(Function<String, Store> stores, Resources resources, ContentCheck check, Meter meter) {
    Store open(String location) {
        return stores.apply(location);
    }
}
