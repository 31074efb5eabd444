package dev.ledgerline.core.backup;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The data files of a folder of backups. A copy goes into the first numbered folder that has nothing at its path, unless
 * an earlier one has the same bytes. So no attempt stores again what another left, and a damaged copy is replaced
 * without a delete. Thread-safe.
 */
record DataCopies(Store backups) {
    private static final String DATA = "data/";

    StoredFile fileOf(Copy copy, FileWalk.File file) {
        return fileIn(copy.folder(), file);
    }

    /** Where a replacement of {@code copy} may lie. Only its checksum tells. */
    List<StoredFile> sparesOf(Copy copy, FileWalk.File file) {
        return backups.folders(DATA).stream()
                .filter(folder -> !folder.equals(copy.folder()))
                .map(folder -> fileIn(folder, file))
                .filter(StoredFile::isThere)
                .toList();
    }

    /** Returns a durable copy of {@code source}, and tells {@code onCopied} its size if it is a new one. */
    Copy store(StoredFile source, FileWalk.File file, ContentCheck check, LongConsumer onCopied) {
        Integer checksum = null;
        for (int number = 0; ; number++) {
            String folder = Integer.toString(number);
            StoredFile place = fileIn(folder, file);
            try {
                // A path that no object can have is reported by its source.
                Integer created = !Names.isValid(source.name()) || backups.size(place.name()) < 0
                        ? source.copyTo(backups, place.name(), check, null)
                        : null;
                if (created != null) {
                    onCopied.accept(file.size());
                    return new Copy(folder, created, file.run());
                }
            } catch (StoreException e) {
                if (!liesUnderAFile(place.name())) {
                    throw e;
                }
            }
            if (place.isThere()) {
                checksum = checksum == null ? source.checksum(check) : checksum;
                if (place.has(checksum)) {
                    backups.makeDurable(place.name());
                    return new Copy(folder, checksum, file.run());
                }
            }
        }
    }

    /** One version's file may have the name of another's folder, and a directory cannot hold both. */
    private boolean liesUnderAFile(String name) {
        return IntStream.range(0, name.length())
                .anyMatch(end -> name.charAt(end) == '/' && backups.size(name.substring(0, end)) >= 0);
    }

    private StoredFile fileIn(String folder, FileWalk.File file) {
        return new StoredFile(backups, DATA + folder + "/" + file.path(), file.size());
    }
}
