package dev.ledgerline.s3;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreContract;

class UncachedS3StoreTest extends StoreContract {
    @Override
    protected Store newStore(Resources resources) {
        return Stores.open(S3Server.shared().newLocation());
    }
}
