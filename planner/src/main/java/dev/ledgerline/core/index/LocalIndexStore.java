package dev.ledgerline.core.index;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects of indexes that only this process uses, as cache files of their runs. Any may vanish. Thread-safe. */
final class LocalIndexStore implements Store {
    private final LocalDisk disk;

    LocalIndexStore(LocalDisk disk) {
        this.disk = disk;
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        if (fileOf(name) != null) {
            return false;
        }
        try (Upload upload = upload(name)) {
            Stream.of(content).forEach(bytes -> upload.write(bytes.duplicate()));
            upload.finish();
        }
        return true;
    }

    @Override
    public Upload upload(String name) {
        CacheFile file = disk.newCacheFile(LocalFolder.INDEXES, String.valueOf(RunId.ofObject(name)));
        return new Upload() {
            private boolean kept;

            @Override
            public void write(ByteBuffer bytes) {
                requireRoom(file.append(bytes) >= 0);
            }

            @Override
            public void finish() {

                kept = file.keepAs(keyOf(name));
                requireRoom(kept);
            }

            @Override
            public void close() {
                if (!kept) {
                    file.delete();
                }
            }
        };
    }

    private static void requireRoom(boolean hadRoom) {
        if (!hadRoom) {
            throw new LedgerlineException(
                    ErrorCode.SPILL_CAP_EXCEEDED, "The local disk has no room for an index. Raise --spill-cap.");
        }
    }

    @Override
    public byte @Nullable [] read(String name) {
        CacheFile file = fileOf(name);
        byte[] content = new byte[file == null ? 0 : (int) Math.min(file.size(), LARGEST_WHOLE_READ_BYTES)];
        if (file != null && file.read(0, content, 0, content.length)) {
            return content;
        }
        // One that was cut short must not keep its name taken.
        delete(List.of(name));
        return null;
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        CacheFile file = fileOf(name);
        if (file == null || !file.read(offset, into, at, length)) {
            throw CorruptException.missing(name);
        }
    }

    @Override
    public long size(String name) {
        CacheFile file = fileOf(name);
        return file == null ? -1 : file.size();
    }

    @Override
    public boolean delete(List<String> names) {
        names.stream().map(this::fileOf).filter(Objects::nonNull).forEach(CacheFile::delete);
        return true;
    }

    @Override
    public void makeDurable(String name) {}

    @Override
    public void distrust(String name) {}

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        throw new UnsupportedOperationException("Cache files are found by name");
    }

    @Override
    public List<String> folders(String prefix) {
        throw new UnsupportedOperationException("Cache files are found by name");
    }

    @Override
    public String location() {
        return "local indexes";
    }

    private @Nullable CacheFile fileOf(String name) {
        return disk.findCacheFile(keyOf(name));
    }

    private static String keyOf(String name) {
        return name.substring(name.lastIndexOf('/') + 1).replace('.', '-');
    }
}
