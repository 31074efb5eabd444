package dev.ledgerline.core.store;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.IoScheduler.Kind;
import dev.ledgerline.core.io.NoAnswerException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.Store.Dated;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a store's calls through an {@link IoScheduler}. Reads, small uploads and the log's creates may be sent more than once. */
public final class ScheduledStore extends ForwardingStore {
    private static final int LISTED_NAME_BYTES = 400;

    private final IoScheduler scheduler;

    public ScheduledStore(Store inner, IoScheduler scheduler) {
        super(inner);
        this.scheduler = scheduler;
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        long length = Stream.of(content).mapToLong(ByteBuffer::remaining).sum();
        IoClass ioClass = IoClass.current();
        if ((ioClass != IoClass.LOG && ioClass != IoClass.BULK) || length > IoScheduler.LARGEST_HEDGED_BYTES) {
            return once(name, length, () -> inner.create(name, content));
        }
        // A copy that is left behind may still be sending when the caller reuses its buffers.
        ByteBuffer bytes = ByteBuffer.allocate((int) length);
        Stream.of(content).forEach(piece -> bytes.put(piece.duplicate()));
        AtomicInteger sent = new AtomicInteger();
        return hedged(name, length > ONE_WRITE_BYTES ? Kind.LONG_WRITE : Kind.WRITE, length, () -> {
            sent.incrementAndGet();
            return inner.create(name, ByteBuffer.wrap(bytes.array())) || (sent.get() > 1 && holds(name, bytes.array()));
        });
    }

    @Override
    public void put(String name, ByteBuffer content) {
        hedged(name, Kind.SLOT, content.remaining(), () -> {
            inner.put(name, content.duplicate());
            return true;
        });
    }

    /** A refused copy may have met its twin. */
    private boolean holds(String name, byte[] bytes) {
        byte[] stored = inner.read(name);
        if (stored == null) {
            throw StoreException.vanished(location() + "/" + name);
        }
        boolean same = Arrays.equals(stored, bytes);
        if (same) {
            inner.makeDurable(name);
        }
        return same;
    }

    @Override
    public byte @Nullable [] read(String name) {
        Optional<byte[]> content = hedged(name, Kind.READ, 0, () -> Optional.ofNullable(inner.read(name)));
        content.ifPresent(bytes -> scheduler.charge(bytes.length));
        return content.orElse(null);
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        readUncached(name, offset, into, at, length);
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        Gate gate = new Gate(sink);
        try {
            return hedged(name, Kind.READ, range.length(), () -> inner.stream(name, range, gate));
        } finally {
            gate.close();
        }
    }

    @Override
    public long size(String name) {
        return hedged(name, Kind.READ, 0, () -> inner.size(name));
    }

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return hedged(prefix, Kind.LIST, (long) limit * LISTED_NAME_BYTES, () -> inner.list(prefix, startAfter, limit));
    }

    @Override
    public @Nullable List<Dated> listDated(String prefix, String startAfter, int limit) {
        Supplier<Optional<List<Dated>>> list = () -> Optional.ofNullable(inner.listDated(prefix, startAfter, limit));
        return once(prefix, (long) limit * LISTED_NAME_BYTES, list).orElse(null);
    }

    @Override
    public List<String> folders(String prefix) {
        return FolderPages.all(this, prefix);
    }

    /** Only a folder's first page is hedged. Full ones are slower than the listings that set the time for that, so all would be. */
    @Override
    public List<String> foldersAfter(String prefix, String startAfter, int limit) {
        Supplier<List<String>> page = () -> inner.foldersAfter(prefix, startAfter, limit);
        return startAfter.isEmpty() ? hedged(prefix, Kind.LIST, 0, page) : once(prefix, 0, page);
    }

    @Override
    public List<String> listHidden(String start) {
        return keepsVersions() ? once(start, 0, () -> inner.listHidden(start)) : List.of();
    }

    @Override
    public List<String> hiddenAmong(List<String> absent) {
        return absent.isEmpty() ? absent : once(absent.get(0), 0, () -> inner.hiddenAmong(absent));
    }

    @Override
    public boolean delete(List<String> names) {
        return once(names.isEmpty() ? "" : names.get(0), 0, () -> inner.delete(names));
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        String first = objects.isEmpty() ? "" : objects.get(0).name();
        Deletion prepared = once(first, 0, () -> inner.prepareDelete(objects));
        return new Deletion(() -> once(first, 0, () -> prepared.run()), prepared::close);
    }

    @Override
    public @Nullable Dated find(String name) {
        return hedged(name, Kind.READ, 0, () -> Optional.ofNullable(inner.find(name)))
                .orElse(null);
    }

    @Override
    public OptionalLong clockMillis(String prefix) {
        return hedged(prefix, Kind.LIST, 0, () -> inner.clockMillis(prefix));
    }

    @Override
    public OptionalLong storedMillis(String name) {
        return hedged(name, Kind.READ, 0, () -> inner.storedMillis(name));
    }

    @Override
    public void putFile(String name, Path source) {
        // Commits wait for the runs of a checkpoint. The scheduler sends only small foreground files twice.
        AtomicInteger sent = new AtomicInteger();
        hedged(name, Kind.WRITE, source.toFile().length(), () -> {
            if (sent.incrementAndGet() == 1) {
                inner.putFile(name, source);
            } else {
                putAgain(name, source);
            }
            return true;
        });
    }

    private void putAgain(String name, Path source) {
        try {
            inner.put(name, ByteBuffer.wrap(Files.readAllBytes(source)));
        } catch (IOException failure) {
            throw StoreException.failed("upload", source.toString(), failure);
        }
    }

    @Override
    public void getFile(String name, long likelyBytes, Path target) {
        once(name, likelyBytes, () -> inner.getFile(name, likelyBytes, target));
    }

    private void once(String name, long bytes, Runnable call) {
        once(name, bytes, () -> {
            call.run();
            return true;
        });
    }

    private <T> T once(String name, long bytes, Supplier<T> call) {
        return answered(name, () -> scheduler.once(tableOf(name), bytes, call));
    }

    private <T> T hedged(String name, Kind kind, long bytes, Supplier<T> call) {
        return answered(name, () -> scheduler.hedged(tableOf(name), kind, bytes, call));
    }

    /** Each table has a folder at the top of the store, and one in the catalog, whose name begins with an underscore. */
    private static String tableOf(String name) {
        int top = name.indexOf('/');
        int second = name.startsWith("_") ? name.indexOf('/', top + 1) : -1;
        return name.substring(0, Math.max(0, Math.max(top, second)));
    }

    private <T> T answered(String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (NoAnswerException none) {
            throw StoreException.failed("reach", location() + "/" + name, none);
        }
    }

    /** Lets the copies of a read share its sink, and shuts out one that is left behind. */
    private static final class Gate implements Sink {
        private @Nullable Sink sink;

        Gate(Sink sink) {
            this.sink = sink;
        }

        @Override
        public synchronized void accept(long offset, byte[] bytes, int length, long objectBytes) {
            if (sink != null) {
                sink.accept(offset, bytes, length, objectBytes);
            }
        }

        synchronized void close() {
            sink = null;
        }
    }
}
