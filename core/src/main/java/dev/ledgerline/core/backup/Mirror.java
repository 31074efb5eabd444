package dev.ledgerline.core.backup;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Gives files of one folder the same names in another, by copying them. Thread-safe. */
public record Mirror(Store from, Store to, Resources resources) {
    /** How far the two stores' clocks may differ. */
    private static final long SKEW_MILLIS = 15 * 60_000;

    /** Durably. Passes over a file that is absent, and one that has its copy. */
    public void copy(List<String> names) {
        StoredFile[] files = new StoredFile[names.size()];
        resources.cores().forEachBlocking(files.length, i -> files[i] = find(names.get(i)));
        Copier.forEach(List.of(files), StoredFile::size, resources, i -> copy(files[i], names.get(i)));
    }

    private void copy(StoredFile file, String name) {
        long copiedBytes = to.size(name);
        if (file.size() >= 0 && (file.size() != copiedBytes || isStale(new StoredFile(to, name, copiedBytes), file))) {
            if (copiedBytes >= 0) {
                to.delete(List.of(name));
            }
            file.copyTo(to, name, ContentCheck.NONE, null);
        } else if (copiedBytes >= 0) {
            to.makeDurable(name);
        }
    }

    /** Whether it is the copy of an earlier file of that name and size. */
    private static boolean isStale(StoredFile copy, StoredFile file) {
        long copiedMillis = copy.store().storedMillis(copy.name()).orElse(0);
        return file.store().storedMillis(file.name()).orElse(Long.MAX_VALUE) > copiedMillis - SKEW_MILLIS
                && !copy.has(file.checksum(ContentCheck.NONE));
    }

    private StoredFile find(String name) {
        if (from.isRemote()) {
            return new StoredFile(from, name, from.size(name));
        }
        try {
            // Readers follow symbolic links, which a store does not.
            Path file = Path.of(from.location(), name).toRealPath();
            return new StoredFile(
                    Stores.open(String.valueOf(file.getParent())),
                    String.valueOf(file.getFileName()),
                    Files.size(file));
        } catch (IOException e) {
            throw StoreException.failed("read", from.location() + "/" + name, e);
        }
    }
}
