package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.Set;

/** Gives files of one directory the same names in another, without copying them. Thread-safe. */
public final class HardLinks {
    private static final int MOST_UNSYNCED_FOLDERS = 4096;

    private final Path from;
    private final Folders to;
    private final Set<Path> unsynced = new HashSet<>();

    public HardLinks(Path from, Path to) {
        this.from = from;
        try {
            this.to = Folders.rootedAt(to);
        } catch (IOException failure) {
            throw StoreException.failed("open", to.toString(), failure);
        }
    }

    /**
     * Replaces another file of that name.
     *
     * @return false if there is no such file, or the file system refuses, as it does across mounts and may for another user's file
     */
    public boolean link(String name) {
        Path original = from.resolve(Names.checked(name));
        Path link = to.root().resolve(name);
        try {
            if (!Files.isRegularFile(original)) {
                return false;
            } else if (Files.exists(link, NOFOLLOW_LINKS) && isSame(original, link)) {
                return true;
            }
            Path folder = Folders.parent(link);
            Folders.make(folder);
            Path temporary = folder.resolve(
                    Names.TEMPORARY + Long.toHexString(Platform.system().randomLong()));
            try {
                Files.createLink(temporary, original.toRealPath());
            } catch (FileSystemException refused) {
                to.removeIfEmpty(folder);
                return false;
            }
            Files.move(temporary, link, StandardCopyOption.ATOMIC_MOVE);
            note(folder);
            return true;
        } catch (IOException failure) {
            throw StoreException.failed("create", link.toString(), failure);
        }
    }

    private static boolean isSame(Path original, Path link) throws IOException {
        try {
            return Files.isSameFile(original, link);
        } catch (NoSuchFileException deletedMeanwhile) {
            return false;
        }
    }

    /** Makes the links so far durable. */
    public synchronized void sync() {
        for (Path folder : unsynced) {
            try {
                to.sync(folder);
            } catch (IOException failure) {
                throw StoreException.failed("sync", folder.toString(), failure);
            }
        }
        unsynced.clear();
    }

    private synchronized void note(Path folder) {
        if (unsynced.add(folder) && unsynced.size() == MOST_UNSYNCED_FOLDERS) {
            sync();
        }
    }
}
