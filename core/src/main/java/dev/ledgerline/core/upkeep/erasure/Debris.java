package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The half-written files and empty folders that killed processes leave in a directory. No listing of a store shows them. */
public record Debris(List<Path> files, List<Path> folders) {

    /** Those that are there now, some of which may be a living writer's. A bucket has none. */
    public static Debris in(Stream<Store> stores) {
        Debris found = new Debris(new ArrayList<>(), new ArrayList<>());
        stores.filter(store -> !store.isRemote()).forEach(store -> found.addFrom(Path.of(store.location())));
        return found;
    }

    private void addFrom(Path folder) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            boolean isEmpty = true;
            for (Path entry : entries) {
                String name = String.valueOf(entry.getFileName());
                if (name.startsWith(Names.TEMPORARY)) {
                    files.add(entry);
                    continue;
                } else if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
                    addFrom(entry);
                }
                isEmpty = false;
            }
            if (isEmpty) {
                folders.add(folder);
            }
        } catch (NoSuchFileException | NotDirectoryException | AccessDeniedException goneOrAStrangers) {
            // It holds nothing of a writer's.
        } catch (IOException failure) {
            throw StoreException.failed("list", folder.toString(), failure);
        }
    }

    boolean hasFiles() {
        return files.stream().anyMatch(Files::exists);
    }

    /** A writer that loses its file here fails to store it, and commits nothing. A folder goes only if it is empty, and below {@code store}. */
    public void remove(Store store) {
        for (Path file : files) {
            try {
                Files.deleteIfExists(file);
            } catch (IOException failure) {
                throw StoreException.failed("delete", file.toString(), failure);
            }
        }
        for (Path folder : folders) {
            Path top = Path.of(store.location());
            Path empty = folder;
            while (empty != null && empty.startsWith(top) && !empty.equals(top) && isRemoved(empty)) {
                empty = empty.getParent();
            }
        }
    }

    private static boolean isRemoved(Path folder) {
        return Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)
                ? folder.toFile().delete()
                : Files.notExists(folder);
    }
}
