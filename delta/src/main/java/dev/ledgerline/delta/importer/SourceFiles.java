package dev.ledgerline.delta.importer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.parquet.FileBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a source's files, and refuses those that are no longer as it listed them. */
public record SourceFiles(FileSource source) {
    /** Gives each file the time and the tag that tell it from another of its name and size. */
    List<File> identify(List<File> listed, Cores cores) {
        if (!source.root().isRemote()) {
            return listed.stream().map(this::asFoundHere).toList();
        }
        List<String> untagged = listed.stream()
                .filter(file -> file.tag() == null)
                .map(File::path)
                .distinct()
                .toList();
        Map<String, Store.Dated> found = ListedDates.findAll(untagged, source.root(), cores).stream()
                .collect(Collectors.toMap(Store.Dated::name, file -> file));
        return listed.stream()
                .map(file -> file.tag() != null ? file : asFound(file, found))
                .toList();
    }

    private File asFound(File file, Map<String, Store.Dated> found) {
        Store.Dated stored = found.get(file.path());
        if (stored == null || (stored.size() >= 0 && stored.size() != file.size())) {
            throw changed(file);
        }
        // A listing may tell milliseconds, and a request for one object does not.
        return file.foundWith(stored.storedMillis().orElse(0) / 1000 * 1000, stored.tag());
    }

    /** A writer can set a file's time of modification, but not that of its last change. */
    private File asFoundHere(File file) {
        try {
            Path local = Path.of(locationOf(file));
            Map<String, Object> found = Files.readAttributes(local, "unix:size,lastModifiedTime,ctime");
            if (!Objects.equals(found.get("size"), file.size()) || !Files.isReadable(local)) {
                throw changed(file);
            }
            return file.foundWith(
                    ((FileTime) Objects.requireNonNull(found.get("lastModifiedTime"))).toMillis(),
                    source.mayWriteAgain(file.path()) ? String.valueOf(found.get("ctime")) : null);
        } catch (IOException absent) {
            throw changed(file);
        }
    }

    public <T> T reading(File file, Function<FileBytes, T> reader) {
        return reading(file, false, reader);
    }

    /** @param mayBeLinked whether a link will do for it, which an overlapping import may have just made */
    <T> T reading(File file, boolean mayBeLinked, Function<FileBytes, T> reader) {
        if (source.root().isRemote()) {
            try {
                return reader.apply(FileBytes.of(source.root(), file.path(), file.size()));
            } catch (CorruptException absentOrShorter) {
                throw changed(file);
            }
        }
        if (mayBeLinked) {
            requireUnmodified(file);
        } else {
            requireUnchanged(file);
        }
        // Readers follow symbolic links, which a store does not.
        return FileBytes.reading(Path.of(locationOf(file)), locationOf(file), reader);
    }

    void requireUnchanged(File file) {
        if (!(source.root().isRemote() ? hasItsTag(file) : asFoundHere(file).equals(file))) {
            throw changed(file);
        }
    }

    /** For a file that has just been linked, which counts as a change. */
    void requireUnmodified(File file) {
        if (asFoundHere(file).modificationTime() != file.modificationTime()) {
            throw changed(file);
        }
    }

    private boolean hasItsTag(File file) {
        Store.Dated found = source.root().find(file.path());
        return found != null && Objects.equals(file.tag(), found.tag());
    }

    LedgerlineException changed(File file) {
        return LedgerlineException.badRequest(locationOf(file) + " is missing, cannot be read, or is not as the "
                + source.title() + " listed it. Nothing was imported. If it changed meanwhile, run the import again.");
    }

    LedgerlineException listedTwice(String file) {
        return LedgerlineException.badRequest(
                "The %s lists %s twice. Nothing was imported. Rewrite that file there first."
                        .formatted(source.title(), file));
    }

    String locationOf(File file) {
        return source.root().location() + "/" + file.path();
    }
}
