package dev.ledgerline.core.backup;

import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The data files of a folder of backups. A copy goes into the first numbered folder that has nothing at its path, unless
 * an earlier one has the same bytes. So no attempt stores again what another left, and a damaged copy is replaced
 * without a delete. Thread-safe.
 */
record DataCopies(Store backups) {
    private static final String DATA = "data/";

    /** The folder of an attempt in format 3. */
    private static final Pattern OF_FORMAT_3 = Pattern.compile("[0-9a-f]{16}");

    /** A path's copies could come to reach a folder with such a number. */
    private static final Pattern LOW_NUMBER = Pattern.compile("0|[1-9]\\d{0,2}");

    /**
     * Those that hold copies. Their numbers have no gap, unlike another program's years or hashes. The last comes first, so
     * that deleting them in turn leaves no gap either.
     */
    List<String> ownFolders() {
        List<String> all = backups.folders(DATA);
        Deque<String> own = new ArrayDeque<>();
        for (int number = 0; all.contains(Integer.toString(number)); number++) {
            own.addFirst(DATA + number);
        }
        all.stream().filter(OF_FORMAT_3.asMatchPredicate()).forEach(folder -> own.addLast(DATA + folder));
        return List.copyOf(own);
    }

    /** Those that are, or could become, {@link #ownFolders}. */
    List<String> foldersToCome() {
        return backups.folders(DATA).stream()
                .filter(LOW_NUMBER.asMatchPredicate().or(OF_FORMAT_3.asMatchPredicate()))
                .map(folder -> DATA + folder)
                .toList();
    }

    StoredFile fileOf(Copy copy, FileWalk.File file) {
        return fileIn(copy.folder(), file);
    }

    /** Leaves out those whose own copies a listing shows with their sizes. In a bucket that spares a request for each. */
    List<FileWalk.File> withoutListed(List<FileWalk.File> files) {
        if (!backups.isRemote()) {
            return files;
        }
        Map<String, FileWalk.File> byCopy = new HashMap<>();
        for (FileWalk.File file : files) {
            Copy own = file.ownCopy();
            if (own != null) {
                byCopy.put(fileOf(own, file).name(), file);
            }
        }
        Map<String, Optional<Store.Dated>> listed = ListedDates.of(List.copyOf(byCopy.keySet()), backups);
        byCopy.entrySet().removeIf(copy -> listed.getOrDefault(copy.getKey(), Optional.empty())
                .filter(found -> found.size() == copy.getValue().size())
                .isEmpty());
        Set<FileWalk.File> seen = Set.copyOf(byCopy.values());
        return files.stream().filter(file -> !seen.contains(file)).toList();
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
