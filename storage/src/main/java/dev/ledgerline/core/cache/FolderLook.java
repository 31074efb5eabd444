package dev.ledgerline.core.cache;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells which files a folder has, as far as that takes no request for each. Thread-safe. */
public interface FolderLook {
    FolderLook EMPTY = path -> Presence.ABSENT;
    FolderLook BLIND = path -> Presence.UNKNOWN;

    /** How many of a bucket's names are listed. */
    int PAGE = 1000;

    enum Presence {
        THERE,
        ABSENT,
        UNKNOWN
    }

    Presence of(String path);

    /** A directory is asked each time. A bucket is listed now, without a Delta log that it holds. */
    static FolderLook at(Store folder) {
        if (!folder.isRemote()) {
            return atDirectory(folder.location());
        }
        List<String> page = folder.list("", "", PAGE);
        Set<String> listed = new HashSet<>(page);
        if (page.size() == PAGE && page.get(PAGE - 1).startsWith("_delta_log/")) {
            page = folder.list("", "_delta_log/~", PAGE);
            listed.addAll(page);
        }
        String end = page.size() == PAGE ? page.get(PAGE - 1) : null;
        return listed.isEmpty()
                ? EMPTY
                : path -> {
                    if (listed.contains(path)) {
                        return Presence.THERE;
                    }
                    return end == null || Names.ORDER.compare(path, end) < 0 ? Presence.ABSENT : Presence.UNKNOWN;
                };
    }

    static FolderLook at(String location) {
        return Stores.isRemote(location) ? at(Stores.open(location)) : atDirectory(location);
    }

    /** Whether a table's folder, Delta's or Ledgerline's, holds more than its log and hidden files. */
    static boolean holdsData(String location) {
        if (!Stores.isRemote(location)) {
            try (Stream<Path> names = Files.list(Path.of(location))) {
                return names.anyMatch(name -> isData(name.getFileName() + (Files.isDirectory(name) ? "/" : "")));
            } catch (IOException gone) {
                return false;
            }
        }
        Store folder = Stores.open(location);
        for (List<String> next = folder.list("", "", 1); !next.isEmpty(); ) {
            String name = next.get(0);
            if (isData(name)) {
                return true;
            }
            next = folder.list(
                    "",
                    name.contains("/")
                            ? name.substring(0, name.indexOf('/')) + "/"
                                    + Character.toString(Character.MAX_CODE_POINT - 2)
                            : name,
                    1);
        }
        return false;
    }

    private static boolean isData(String name) {
        return !name.startsWith(".") && !name.startsWith("_delta_log/") && !name.startsWith("_ledgerline/");
    }

    private static FolderLook atDirectory(String location) {
        return new File(location).isDirectory()
                ? path -> new File(location, path).isFile() ? Presence.THERE : Presence.ABSENT
                : EMPTY;
    }
}
