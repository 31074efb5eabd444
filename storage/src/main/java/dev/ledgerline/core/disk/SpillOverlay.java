package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a store without changing it: what is written goes to a spill, and is not listed. Thread-safe. */
public final class SpillOverlay extends ForwardingStore {
    private final Spill spill;

    public SpillOverlay(Store inner, Spill spill) {
        super(inner);
        this.spill = spill;
    }

    public boolean hasWritten() {
        return !spill.list("", "", 1).isEmpty();
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        return spill.create(name, content);
    }

    @Override
    public void put(String name, ByteBuffer content) {
        spill.put(name, content);
    }

    @Override
    public Upload upload(String name) {
        return spill.upload(name);
    }

    @Override
    public void putFile(String name, Path source) {
        spill.putFile(name, source);
    }

    @Override
    public boolean delete(List<String> names) {
        return spill.delete(names);
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        return spill.prepareDelete(objects);
    }

    @Override
    public byte @Nullable [] read(String name) {
        return holderOf(name).read(name);
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        holderOf(name).read(name, offset, into, at, length);
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        return holderOf(name).stream(name, range, sink);
    }

    @Override
    public long size(String name) {
        return holderOf(name).size(name);
    }

    @Override
    public void makeDurable(String name) {
        holderOf(name).makeDurable(name);
    }

    private Store holderOf(String name) {
        return spill.size(name) < 0 ? inner : spill;
    }
}
