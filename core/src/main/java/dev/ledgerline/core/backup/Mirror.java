package dev.ledgerline.core.backup;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Copy;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives files of one folder the same names in another, by copying them. Thread-safe. */
public final class Mirror {
    /** Most of the connections to S3. */
    public static final int REQUESTS_AT_ONCE = 160;

    /** Writers upload a larger file in parts, and its tag is then worth a request. */
    private static final long ONE_PART_BYTES = 5 << 20;

    private final Store from;
    private final Store to;
    private final Resources resources;
    private final WaitingThreads threads;

    public Mirror(Store from, Store to, Resources resources) {
        this.from = from;
        this.to = to;
        this.resources = resources;
        threads = new WaitingThreads(resources.platform(), REQUESTS_AT_ONCE);
    }

    /**
     * Durably. A copy that is there already stays only if it has the file's bytes or tag: no size or date shows that it is
     * not that of an earlier file of its name.
     *
     * @param mayExist false if looking for such copies would be a waste
     * @return the names that {@code from} lacks, has lost meanwhile, or has given to another file than that of the tag
     */
    public List<String> copy(List<Dated> files, boolean mayExist) {
        Copy[] outcomes = new Copy[files.size()];
        Arrays.fill(outcomes, Copy.UNABLE);
        if (from.isRemote() && to.isRemote()) {
            copyOnServer(files, mayExist, outcomes);
        }
        Function<Copy, List<String>> namesOf = outcome -> IntStream.range(0, outcomes.length)
                .filter(i -> outcomes[i] == outcome)
                .mapToObj(i -> files.get(i).name())
                .toList();
        return Stream.concat(namesOf.apply(Copy.GONE).stream(), copyHere(namesOf.apply(Copy.UNABLE)).stream())
                .toList();
    }

    private void copyOnServer(List<Dated> files, boolean mayExist, Copy[] outcomes) {
        Map<String, Dated> copies = findAll(mayExist ? files.stream() : Stream.empty(), to);
        Map<String, Dated> tagged = findAll(
                files.stream()
                        .filter(file -> file.tag() == null
                                && (copies.containsKey(file.name()) || file.size() > ONE_PART_BYTES)),
                from);
        threads.forEach(outcomes.length, i -> {
            Dated listed = files.get(i);
            Dated found = tagged.getOrDefault(listed.name(), listed);
            Dated copy = copies.get(listed.name());
            outcomes[i] = copy != null && copy.tag() != null && copy.tag().equals(found.tag())
                    ? Copy.MADE
                    : to.copyFrom(
                            from.location(),
                            new Dated(listed.name(), found.storedMillis(), found.tag(), listed.size()),
                            listed.name(),
                            copy != null);
        });
    }

    private Map<String, Dated> findAll(Stream<Dated> files, Store folder) {
        return ListedDates.findAll(files.map(Dated::name).toList(), folder, resources.cores()).stream()
                .collect(Collectors.toMap(Dated::name, file -> file));
    }

    private List<String> copyHere(List<String> names) {
        StoredFile[] files = new StoredFile[names.size()];
        resources.cores().forEachBlocking(files.length, i -> files[i] = find(names.get(i)));
        boolean[] isCopied = new boolean[files.length];
        Copier.forEach(List.of(files), StoredFile::size, resources, i -> isCopied[i] = copy(files[i], names.get(i)));
        return IntStream.range(0, files.length)
                .filter(i -> !isCopied[i])
                .mapToObj(names::get)
                .toList();
    }

    private boolean copy(StoredFile file, String name) {
        long copiedBytes = to.size(name);
        try {
            if (file.size() >= 0
                    && (file.size() != copiedBytes
                            || !new StoredFile(to, name, copiedBytes).has(file.checksum(ContentCheck.NONE)))) {
                if (copiedBytes >= 0) {
                    to.delete(List.of(name));
                }
                file.copyTo(to, name, ContentCheck.NONE, null);
            } else if (copiedBytes >= 0) {
                to.makeDurable(name);
            }
        } catch (StoredFile.Unsound problem) {
            if (find(name).size() >= 0) {
                throw problem;
            }
            return false;
        }
        return file.size() >= 0;
    }

    private StoredFile find(String name) {
        if (from.isRemote()) {
            return new StoredFile(from, name, from.size(name));
        }
        try {
            // Readers follow symbolic links, which a store does not.
            Path file = Path.of(from.location(), name).toRealPath();
            return new StoredFile(
                    Stores.open(String.valueOf(file.getParent())),
                    String.valueOf(file.getFileName()),
                    Files.size(file));
        } catch (NoSuchFileException absent) {
            return new StoredFile(from, name, -1);
        } catch (IOException e) {
            throw StoreException.failed("read", from.location() + "/" + name, e);
        }
    }
}
