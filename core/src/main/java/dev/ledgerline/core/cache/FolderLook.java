package dev.ledgerline.core.cache;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.io.File;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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

    private static FolderLook atDirectory(String location) {
        return new File(location).isDirectory()
                ? path -> new File(location, path).isFile() ? Presence.THERE : Presence.ABSENT
                : EMPTY;
    }
}
