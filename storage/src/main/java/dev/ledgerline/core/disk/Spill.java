package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A private, unsynced store on the local disk, for one piece of work. Closing it deletes all that it holds. A write
 * that would cross the spill cap, or finds the disk full, fails with {@code spill_cap_exceeded}, or with {@code busy} if
 * other requests or upkeep hold the room. Thread-safe.
 */
public final class Spill implements Store, AutoCloseable {
    private final LocalDisk disk;
    private final @Nullable Object owner;
    private final NavigableMap<String, SpillFile> finished = new ConcurrentSkipListMap<>(Names.ORDER);
    private final Set<SpillFile> owned = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    /** @param owner stands for this spill's work in the disk's accounts, if that is known */
    Spill(LocalDisk disk, @Nullable Object owner) {
        this.owner = owner;
        this.disk = disk;
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        try (SpillFile file = begin(name)) {
            for (ByteBuffer piece : content) {
                file.write(piece.duplicate());
            }
            return file.publish();
        }
    }

    @Override
    public Upload upload(String name) {
        return begin(name);
    }

    @Override
    public byte @Nullable [] read(String name) {
        long size = size(name);
        if (size < 0) {
            return null;
        }
        byte[] content = new byte[Math.toIntExact(size)];
        read(name, 0, content, 0, content.length);
        return content;
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        SpillFile found = finished.get(name);
        if (found == null) {
            throw CorruptException.missing(Names.checked(name));
        }
        try {
            if (length > 0 && !found.file.read(offset, into, at, length)) {
                requireIntact(offset < 0 || offset > found.file.size() - length);
                throw CorruptException.shorterThan(name, offset + length);
            }
        } catch (IOException failure) {
            throw new StoreException(
                    "A spill file could not be read (" + failure + "). Check --local-dir and try again.", failure);
        }
    }

    @Override
    public long size(String name) {
        SpillFile found = finished.get(Names.checked(name));
        return found == null ? -1 : found.file.size();
    }

    @Override
    public void makeDurable(String name) {}

    @Override
    public void distrust(String name) {}

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return SortedNames.list(finished.navigableKeySet(), prefix, startAfter, limit);
    }

    @Override
    public List<String> folders(String prefix) {
        return SortedNames.folders(finished.navigableKeySet(), prefix);
    }

    @Override
    public boolean delete(List<String> names) {
        for (String name : names) {
            SpillFile removed = finished.remove(Names.checked(name));
            if (removed != null) {
                removed.discard();
            }
        }
        return true;
    }

    @Override
    public String location() {
        return "spill";
    }

    @Override
    public void close() {
        closed = true;
        finished.clear();
        owned.forEach(SpillFile::discard);
    }

    /** For a reader that has compared what it got with a checksum of what it wrote. */
    public void requireIntact(boolean isIntact) {
        if (!isIntact) {
            throw StoreException.failed("read", location(), new IOException("it is not as it was written"));
        }
    }

    /**
     * Returns {@code damage} to an object of {@code store}, for the caller to throw.
     *
     * @throws StoreException instead if that is a spill: nothing stored is damaged, and the work can be repeated
     */
    public static CorruptException unlessSpilled(@Nullable Store store, CorruptException damage) {
        if (store instanceof Spill) {
            throw new StoreException("A spill file is not as it was written. Check --local-dir and try again.", damage);
        }
        return damage;
    }

    /** Takes an object out of this spill and makes it an evictable cache file, without copying. Null if absent. */
    @Nullable
    CacheFile moveToCache(String name) {
        SpillFile removed = finished.remove(name);
        return removed == null ? null : removed.toCacheFile();
    }

    /** The file of a finished object that is not empty. */
    Path pathOf(String name) {
        return Objects.requireNonNull(finished.get(name)).file.path();
    }

    private SpillFile begin(String name) {
        SpillFile file = new SpillFile(Names.checked(name));
        owned.add(file);
        if (closed) {
            file.discard();
        }
        return file;
    }

    private final class SpillFile implements Upload {
        private final String name;
        private final LocalFile file = disk.newFile(LocalFolder.SCRATCH);
        private boolean published;

        SpillFile(String name) {
            this.name = name;
        }

        @Override
        public synchronized void write(ByteBuffer bytes) {
            requireOwned();
            if (bytes.hasRemaining()) {
                disk.space().growSpill(owner, file.size(), file.size() + bytes.remaining());
                fill(file.extend(bytes.remaining()), bytes);
                bytes.position(bytes.limit());
            }
        }

        @Override
        public void finish() {
            if (!publish()) {
                throw StoreException.taken(name);
            }
        }

        @Override
        public synchronized void close() {
            if (!published) {
                discard();
            }
        }

        synchronized boolean publish() {
            requireOwned();
            published = finished.putIfAbsent(name, this) == null;
            return published;
        }

        synchronized void discard() {
            if (owned.remove(this)) {
                file.delete();
                disk.space().releaseSpill(owner, file.size());
            }
        }

        synchronized @Nullable CacheFile toCacheFile() {
            return owned.remove(this) ? disk.space().moveToCache(owner, file) : null;
        }

        private void requireOwned() {
            if (!owned.contains(this)) {
                throw new StoreException("The work that this spill belongs to has ended. Try again.");
            }
        }

        /** Caches give way to spills also when the disk fills up before the cap does. */
        private void fill(long offset, ByteBuffer bytes) {
            while (true) {
                try {
                    file.write(offset, bytes);
                    return;
                } catch (IOException failure) {
                    if (!disk.space().evictHalf()) {
                        discard();
                        throw disk.space().writeFailed(failure);
                    }
                }
            }
        }
    }
}
