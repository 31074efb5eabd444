package dev.ledgerline.delta.importer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.parquet.FileBytes;
import java.nio.file.Path;
import java.util.function.Function;

/** Reads a source's files, and refuses those that are no longer as it listed them. */
record SourceFiles(FileSource source) {
    <T> T reading(File file, Function<FileBytes, T> reader) {
        if (source.root().isRemote()) {
            try {
                return reader.apply(FileBytes.of(source.root(), file.path(), file.size()));
            } catch (CorruptException absentOrShorter) {
                throw changed(locationOf(file));
            }
        }
        requireUnchanged(file);
        // Readers follow symbolic links, which a store does not.
        return FileBytes.reading(Path.of(locationOf(file)), locationOf(file), reader);
    }

    void requireUnchanged(File file) {
        if (!(source.root().isRemote() ? hasItsTag(file) : hasItsSizeAndTime(file))) {
            throw changed(locationOf(file));
        }
    }

    private boolean hasItsTag(File file) {
        if (file.tag() == null) {
            return true;
        }
        Store.Dated found = source.root().find(file.path());
        return found != null && file.tag().equals(found.tag());
    }

    private boolean hasItsSizeAndTime(File file) {
        var local = Path.of(locationOf(file)).toFile();
        return local.canRead()
                && local.length() == file.size()
                && (file.modificationTime() == 0 || local.lastModified() == file.modificationTime());
    }

    LedgerlineException changed(String location) {
        return LedgerlineException.badRequest(location + " is missing, cannot be read, or is not as the "
                + source.title() + " listed it. Nothing was imported. If it changed meanwhile, run the import again.");
    }

    String locationOf(File file) {
        return source.root().location() + "/" + file.path();
    }
}
