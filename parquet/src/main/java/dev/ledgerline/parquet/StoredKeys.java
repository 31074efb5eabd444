package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.KeyReader;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the keys of a table's files where they are stored. */
public final class StoredKeys implements KeyReader {
    private final TableDefinition table;
    private final String location;
    private final Resources resources;
    private final Map<String, Store> folders = new ConcurrentHashMap<>();

    /** @param location the table's folder */
    public StoredKeys(TableDefinition table, String location, Resources resources) {
        this.table = table;
        this.location = location;
        this.resources = resources;
    }

    /** Uses no cache, since a data file's name may be used again. */
    @Override
    public OpenFile open(FileRef file) {
        Store folder = storeAt(SpareFolder.toRead(
                file.isExternal() ? table.root() : null, location, file.path(), file.size(), this::storeAt));
        String name = folder.location() + "/" + file.path();
        FileBytes.Ranges ranges = (position, into, at, length) -> {
            try {
                folder.read(file.path(), position, into, at, length);
            } catch (CorruptException e) {
                throw LedgerlineException.notFound(
                        name + " is missing, or shorter than it was committed. " + CheckedFile.REMEDY);
            } finally {
                folder.distrust(file.path());
            }
        };
        return new FileKeys(new FileBytes(name, file.size(), ranges), table);
    }

    private Store storeAt(String folder) {
        return folders.computeIfAbsent(folder, place -> Stores.scheduled(Stores.open(place), resources));
    }
}
