package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.parquet.StoreInput;
import java.io.InputStream;
import java.nio.file.Path;

/**
 * Iceberg names every file by its whole location, which is never URL-decoded.
 *
 * @param stated the table's folder, as its metadata has it
 * @param actual where that folder is now
 */
record Locations(String stated, String actual) {
    /** An absolute path or {@code s3://bucket/key}, without a closing slash. */
    static String plain(String location) {
        String plain = location.replaceFirst("^file:/+", "/").replaceFirst("^s3[an]://", "s3://");
        return Stores.isRemote(plain)
                ? plain.replaceFirst("/+$", "")
                : Path.of(plain).toAbsolutePath().normalize().toString();
    }

    static String folderOf(String location) {
        return location.substring(0, Math.max(1, location.lastIndexOf('/')));
    }

    static Store storeOf(String location) {
        return Stores.open(folderOf(location));
    }

    static String nameOf(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }

    static boolean exists(String location) {
        return storeOf(location).size(nameOf(location)) >= 0;
    }

    static InputStream open(String location) {
        Store folder = storeOf(location);
        long size = folder.size(nameOf(location));
        if (size < 0) {
            throw LedgerlineException.badRequest(location + " is missing, or is no file. Nothing was imported. Give the"
                    + " Iceberg table's current metadata file, whose name ends in .metadata.json.");
        }
        return StoreInput.of(folder, nameOf(location), 0, size);
    }

    /** Where a file that the metadata names is now. */
    String of(Object named) {
        String location = plain(named.toString());
        return location.startsWith(stated + "/") ? actual + location.substring(stated.length()) : location;
    }
}
