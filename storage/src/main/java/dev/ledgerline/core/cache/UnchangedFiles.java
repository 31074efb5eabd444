package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store.Dated;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Tells whether a folder's file is still the one that an import listed, as far as that takes no request for each. */
interface UnchangedFiles {
    /** False if that is not known. */
    boolean has(String path, long size, long modificationTime);

    /** A directory is asked each time. A bucket is listed now. */
    static UnchangedFiles at(String location) {
        if (!Stores.isRemote(location)) {
            return (path, size, time) -> {
                File file = new File(location, path);
                return file.lastModified() == time && file.length() == size;
            };
        }
        Map<String, Dated> listed = firstPageOf(location).stream().collect(Collectors.toMap(Dated::name, file -> file));
        return (path, size, time) -> {
            Dated file = listed.get(path);
            return file != null && file.size() == size && file.storedMillis().orElse(-1) == time;
        };
    }

    private static List<Dated> firstPageOf(String location) {
        try {
            return Objects.requireNonNullElse(Stores.open(location).listDated("", "", FolderLook.PAGE), List.of());
        } catch (LedgerlineException goneOrForbidden) {
            return List.of();
        }
    }
}
