package dev.ledgerline.core.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Writes nothing to a store that has not passed its {@link StoreCheck}. Reads and deletes need none. */
public final class CheckedStore extends ForwardingStore {
    private final StoreCheck check;

    public CheckedStore(Store inner, StoreCheck check) {
        super(inner);
        this.check = check;
    }

    public void checkIfWritable() {
        try {
            check.require();
        } catch (StoreException failure) {
            if (!failure.isFull()) {
                throw failure;
            }
            LoggerFactory.getLogger(CheckedStore.class)
                    .warn("The store is full. Reads are served, and vacuum can make room. {}", failure.detail());
        }
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        check.require();
        return inner.create(name, content);
    }

    @Override
    public void put(String name, ByteBuffer content) {
        check.require();
        inner.put(name, content);
    }

    @Override
    public Upload upload(String name) {
        check.require();
        return inner.upload(name);
    }

    @Override
    public Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
        check.require();
        return inner.copyFrom(source, original, name, mayExist);
    }

    @Override
    public void putFile(String name, Path source) {
        check.require();
        inner.putFile(name, source);
    }

    @Override
    public Store under(String folder) {
        return new CheckedStore(inner.under(folder), check);
    }
}
