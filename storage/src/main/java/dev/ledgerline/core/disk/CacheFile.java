package dev.ledgerline.core.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A local file that can be made again, and so may be evicted at any moment. No method throws for that or
 * for a failing disk: the caller is told, and does without. Thread-safe.
 */
public final class CacheFile {
    private static final Pattern KEPT = Pattern.compile("kept-([A-Za-z0-9-]{1,60})\\+([A-Za-z0-9._=-]{1,150})");

    private final DiskSpace space;
    private final LocalFile file;
    private final LocalFolder folder;
    private final String owner;
    private volatile @Nullable String key;
    private volatile long lastUse;

    /** Changed under the lock of the {@link DiskSpace}. */
    volatile int rank;

    CacheFile(DiskSpace space, LocalFile file, LocalFolder folder, String owner) {
        this.folder = folder;
        this.owner = owner;
        this.space = space;
        this.file = file;
    }

    /** Takes over what an earlier process left at {@code path} if it was kept and fits, and deletes it otherwise. */
    static void recover(DiskSpace space, LocalFolder folder, Path path) throws IOException {
        Matcher name = KEPT.matcher(path.getFileName().toString());
        boolean kept = name.matches();
        long size = Files.size(path);
        CacheFile found = new CacheFile(space, new LocalFile(path, size), folder, kept ? name.group(1) : "");
        if (kept && size > 0 && space.growCache(found, size)) {
            space.keep(found, name.group(2));
        } else {
            Files.delete(path);
        }
    }

    /**
     * Consumes the buffer's remaining bytes.
     *
     * @return the offset at which they begin, or -1 if there was no room or the file is gone
     */
    public long append(ByteBuffer bytes) {
        long offset = extend(bytes.remaining());
        boolean written = offset >= 0 && write(offset, bytes);
        bytes.position(bytes.limit());
        return written ? offset : -1;
    }

    /**
     * Adds room at the end, for {@link #write}.
     *
     * @return the offset at which it begins, or -1 if the disk has none or the file is gone
     */
    public synchronized long extend(long bytes) {
        return space.growCache(this, file.size() + bytes) ? file.extend(bytes) : -1;
    }

    /** Fills room that {@link #extend} added, and leaves {@code bytes} unchanged. Returns false if the file is gone. */
    public boolean write(long offset, ByteBuffer bytes) {
        Objects.checkFromIndexSize(offset, bytes.remaining(), file.size());
        try {
            file.write(offset, bytes);
            return true;
        } catch (IOException failure) {
            delete();
            space.relieveIfFull(folder);
            return false;
        }
    }

    /** Returns false if the file is gone or ends before the range does. */
    public boolean read(long offset, byte[] into, int at, int length) {
        touch();
        try {
            return !isGone() && file.read(offset, into, at, length);
        } catch (IOException failure) {
            delete();
            return false;
        }
    }

    /**
     * Lets {@link LocalDisk#findCacheFile} find this finished file, also after a restart, in place of any other with
     * the key. Call it once, on a file that has an owner.
     *
     * @param key up to 150 letters, digits and {@code . _ = -}
     * @return false if the file is gone
     */
    public boolean keepAs(String key) {
        if (!KEPT.matcher(fileName(key)).matches() || this.key != null) {
            throw new IllegalArgumentException("Cannot keep a cache file as '" + key + "'.");
        }
        try {
            space.keep(this, key);
        } catch (IOException failure) {
            delete();
        }
        return !isGone();
    }

    /**
     * Says how many other disks should hold this content first. Such an extra copy gives way to those of a lower rank, and
     * is spare from {@link LocalDisk#RANKS} on.
     */
    public void setRank(int newRank) {
        if (rank != newRank) {
            space.setRank(this, newRank);
        }
    }

    public long size() {
        return file.size();
    }

    public boolean isGone() {
        return file.isDeleted();
    }

    public void delete() {
        space.evict(this);
    }

    @Nullable
    String key() {
        return key;
    }

    LocalFolder folder() {
        return folder;
    }

    /** Empty if it has none. */
    String owner() {
        return owner;
    }

    void takeKey(String newKey) throws IOException {
        file.rename(fileName(newKey));
        key = newKey;
    }

    private String fileName(String newKey) {
        return "kept-" + owner + "+" + newKey;
    }

    long lastUse() {
        return lastUse;
    }

    /** Writes only when the stamp has moved, so that readers of a busy file do not fight over a cache line. */
    void touch() {
        long now = space.tick();
        if (lastUse != now) {
            lastUse = now;
        }
    }

    void deleteFromDisk() {
        file.delete();
    }

    void closeHandle() {
        OpenFiles.close(file);
    }
}
