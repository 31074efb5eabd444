package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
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
        return link(name, true);
    }

    /** The same, but false if another file has that name. */
    public boolean linkIfFree(String name) {
        return link(name, false);
    }

    private boolean link(String name, boolean replaces) {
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
            Path made = replaces ? temporaryIn(folder) : link;
            try {
                Files.createLink(made, original.toRealPath());
            } catch (FileSystemException refused) {
                to.removeIfEmpty(folder);
                return Files.exists(link, NOFOLLOW_LINKS) && isSame(original, link);
            }
            if (replaces) {
                Files.move(made, link, StandardCopyOption.ATOMIC_MOVE);
            }
            note(folder);
            return true;
        } catch (IOException failure) {
            throw StoreException.failed("create", link.toString(), failure);
        }
    }

    /** Puts a copy in the place of a link, so that no write into the original reaches it. */
    public void separate(String name) {
        Path link = to.root().resolve(Names.checked(name));
        Path copy = temporaryIn(Folders.parent(link));
        try {
            if ((Integer) Files.getAttribute(link, "unix:nlink") > 1) {
                Files.copy(link, copy);
                try (FileChannel content = FileChannel.open(copy)) {
                    content.force(true);
                }
                Files.move(copy, link, StandardCopyOption.ATOMIC_MOVE);
                note(Folders.parent(link));
            }
        } catch (NoSuchFileException vacuumed) {
            // No version needs it.
        } catch (IOException failure) {
            throw StoreException.failed("copy", link.toString(), failure);
        }
    }

    private static Path temporaryIn(Path folder) {
        return folder.resolve(
                Names.TEMPORARY + Long.toHexString(Platform.system().randomLong()));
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
