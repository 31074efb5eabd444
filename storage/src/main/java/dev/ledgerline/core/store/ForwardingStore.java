package dev.ledgerline.core.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Passes every call on, for a decorator to change some. */
public abstract class ForwardingStore implements Store {
    protected final Store inner;

    protected ForwardingStore(Store inner) {
        this.inner = inner;
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        return inner.create(name, content);
    }

    @Override
    public void put(String name, ByteBuffer content) {
        inner.put(name, content);
    }

    @Override
    public Upload upload(String name) {
        return inner.upload(name);
    }

    @Override
    public byte @Nullable [] read(String name) {
        return inner.read(name);
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        inner.read(name, offset, into, at, length);
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        return inner.stream(name, range, sink);
    }

    @Override
    public boolean isRemote() {
        return inner.isRemote();
    }

    @Override
    public boolean isThrottled() {
        return inner.isThrottled();
    }

    @Override
    public long size(String name) {
        return inner.size(name);
    }

    @Override
    public void makeDurable(String name) {
        inner.makeDurable(name);
    }

    @Override
    public void distrust(String name) {
        inner.distrust(name);
    }

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return inner.list(prefix, startAfter, limit);
    }

    @Override
    public List<String> folders(String prefix) {
        return inner.folders(prefix);
    }

    @Override
    public List<String> foldersAfter(String prefix, String startAfter, int limit) {
        return inner.foldersAfter(prefix, startAfter, limit);
    }

    @Override
    public boolean delete(List<String> names) {
        return inner.delete(names);
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        return inner.prepareDelete(objects);
    }

    @Override
    public @Nullable Dated find(String name) {
        return inner.find(name);
    }

    @Override
    public OptionalLong storedMillis(String name) {
        return inner.storedMillis(name);
    }

    @Override
    public @Nullable List<Dated> listDated(String prefix, String startAfter, int limit) {
        return inner.listDated(prefix, startAfter, limit);
    }

    @Override
    public List<String> listHidden(String start) {
        return inner.listHidden(start);
    }

    @Override
    public List<String> hiddenAmong(List<String> absent) {
        return inner.hiddenAmong(absent);
    }

    @Override
    public String location() {
        return inner.location();
    }

    @Override
    public Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
        return inner.copyFrom(source, original, name, mayExist);
    }

    @Override
    public void putFile(String name, Path source) {
        inner.putFile(name, source);
    }

    @Override
    public void getFile(String name, long likelyBytes, Path target) {
        inner.getFile(name, likelyBytes, target);
    }

    @Override
    public OptionalLong clockMillis(String prefix) {
        return inner.clockMillis(prefix);
    }

    @Override
    public Duration deletesExpireAfter() {
        return inner.deletesExpireAfter();
    }

    @Override
    public Duration deletesRepeatWithin() {
        return inner.deletesRepeatWithin();
    }

    @Override
    public @Nullable String fileIdentity(String name) {
        return inner.fileIdentity(name);
    }

    @Override
    public boolean canFill() {
        return inner.canFill();
    }

    @Override
    public boolean keepsVersions() {
        return inner.keepsVersions();
    }
}
