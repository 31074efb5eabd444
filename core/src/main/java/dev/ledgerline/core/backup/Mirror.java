package dev.ledgerline.core.backup;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Gives files of one folder the same names in another, by copying them. Thread-safe. */
public record Mirror(Store from, Store to, Resources resources) {
    /**
     * Durably. A copy that is there already stays only if it has the file's bytes: no size or date shows that it is not
     * that of an earlier file of its name.
     *
     * @return the names that {@code from} lacks, or has lost meanwhile
     */
    public List<String> copy(List<String> names) {
        StoredFile[] files = new StoredFile[names.size()];
        resources.cores().forEachBlocking(files.length, i -> files[i] = find(names.get(i)));
        boolean[] isCopied = new boolean[files.length];
        Copier.forEach(List.of(files), StoredFile::size, resources, i -> isCopied[i] = copy(files[i], names.get(i)));
        return IntStream.range(0, files.length)
                .filter(i -> !isCopied[i])
                .mapToObj(names::get)
                .toList();
    }

    private boolean copy(StoredFile file, String name) {
        long copiedBytes = to.size(name);
        try {
            if (file.size() >= 0
                    && (file.size() != copiedBytes
                            || !new StoredFile(to, name, copiedBytes).has(file.checksum(ContentCheck.NONE)))) {
                if (copiedBytes >= 0) {
                    to.delete(List.of(name));
                }
                file.copyTo(to, name, ContentCheck.NONE, null);
            } else if (copiedBytes >= 0) {
                to.makeDurable(name);
            }
        } catch (StoredFile.Unsound problem) {
            if (find(name).size() >= 0) {
                throw problem;
            }
            return false;
        }
        return file.size() >= 0;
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
        } catch (NoSuchFileException absent) {
            return new StoredFile(from, name, -1);
        } catch (IOException e) {
            throw StoreException.failed("read", from.location() + "/" + name, e);
        }
    }
}
