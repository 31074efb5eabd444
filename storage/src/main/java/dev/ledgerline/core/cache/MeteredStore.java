package dev.ledgerline.core.cache;

import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes of ranged reads. */
final class MeteredStore extends ForwardingStore {
    private final LongAdder readBytes;

    MeteredStore(Store inner, LongAdder readBytes) {
        super(inner);
        this.readBytes = readBytes;
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        inner.read(name, offset, into, at, length);
        readBytes.add(length);
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        long objectBytes = inner.stream(name, range, sink);
        readBytes.add(Math.min(range.end(), objectBytes) - range.offset());
        return objectBytes;
    }

    @Override
    public Store under(String folder) {
        return new MeteredStore(inner.under(folder), readBytes);
    }
}
