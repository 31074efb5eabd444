package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;

/** A process whose local disk spoils each block between its arrival and its first read. */
public final class FailingDisk implements AutoCloseable {
    private final TestResources owner = TestResources.create(110 << 20, 1 << 30, new ManualClock(1), Cores.inline());

    public Resources resources() {
        return owner.resources();
    }

    public BlockCache inFrontOf(Store store) {
        return new BlockCache(
                new ForwardingStore(store) {
                    @Override
                    public long stream(String name, Span range, Sink sink) {
                        long cachedBytes = resources().disk().cacheBytes();
                        long size = inner.stream(name, range, sink);
                        if (resources().disk().cacheBytes() > cachedBytes) {
                            owner.overwriteScratchFiles();
                        }
                        return size;
                    }
                },
                resources());
    }

    @Override
    public void close() {
        owner.close();
    }
}
