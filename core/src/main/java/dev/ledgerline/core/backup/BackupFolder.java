package dev.ledgerline.core.backup;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.erasure.Debris;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups of one name. Those of one generation share their runs and copies, and none of those is ever deleted by
 * itself, so backups and recoveries may overlap in any way. Earlier generations are dropped whole, and their names are never used
 * again, so a late delete does no harm.
 *
 * <pre>
 * manifests/&lt;~n&gt;            the nth whole backup
 * progress/&lt;~n&gt;             the index of copies, as far as some backup had got
 * runs/...                  the table's runs and bitmaps under their own names, and the index's runs
 * mended/&lt;n&gt;/runs/...       the nth replacement of a damaged one
 * data/&lt;n&gt;/&lt;path&gt;           the nth copy of a path
 * generations/&lt;n&gt;/...       the last four, for each generation but the first
 * </pre>
 */
final class BackupFolder {
    private static final Logger LOG = LoggerFactory.getLogger(BackupFolder.class);
    private static final String MANIFESTS = "manifests/";
    private static final String PROGRESS = "progress/";
    private static final Pattern NUMBERED = Pattern.compile("[a-z]+/(\\d{12})");

    private static final String GENERATIONS = "generations/";
    private static final int DELETES_AT_ONCE = 1000;

    /** What the first generation has, beside whatever else lies in the folder. */
    private static final Pattern OF_FIRST =
            Pattern.compile("progress/\\d{12}|(mended/\\d+/)?runs/\\d+/\\d{12}-.+|data/[-0-9a-f]+/.+", Pattern.DOTALL);

    private final Store store;
    private final long generation;
    private final Store contents;
    private final MendedStore mended;
    private final Storage storage;

    private record SavedIndex(@Tag("x") List<RunRef> index) {}

    BackupFolder(Store store, Resources resources) {
        this(store, 0, resources);
    }

    private BackupFolder(Store store, long generation, Resources resources) {
        this.store = store;
        this.generation = generation;
        this.contents = generation == 0 ? store : store.under(GENERATIONS + generation);
        this.mended = new MendedStore(contents);
        this.storage = Storage.in(mended, resources);
    }

    /** The same backups, with the runs and copies of that generation. */
    BackupFolder in(long other) {
        return other == generation ? this : new BackupFolder(store, other, storage.resources());
    }

    long generation() {
        return generation;
    }

    BackupFolder inNewestGeneration() {
        return in(newestGeneration());
    }

    private long newestGeneration() {
        BackupManifest newest = newestSound();
        return newest == null ? 0 : newest.generation();
    }

    /** One that nothing has been written to. What a killed attempt has left may hold rows that were erased since. */
    BackupFolder inFreshGeneration() {
        return in(laterGenerations().reduce(newestGeneration(), Math::max) + 1);
    }

    private LongStream laterGenerations() {
        return store.folders(GENERATIONS).stream()
                .filter(name -> name.matches("[1-9]\\d{0,11}"))
                .mapToLong(Long::parseLong);
    }

    /**
     * Deletes the backups of earlier generations, and then all that they had. Returns how many there were.
     *
     * @param number of a backup of this generation
     */
    long dropEarlier(long number) {
        List<String> manifests = backups()
                .filter(other -> other < number)
                .filter(other -> Optional.ofNullable(manifestIfSound(other))
                        .map(found -> found.generation() < generation)
                        .orElse(true))
                .mapToObj(BackupFolder::manifestName)
                .toList();
        store.delete(manifests);
        for (String folder : List.of("progress", "mended", "runs", "data")) {
            deleteUnder(folder, OF_FIRST.asMatchPredicate());
        }
        laterGenerations()
                .filter(other -> other < generation)
                .forEach(other -> deleteUnder(GENERATIONS + other, name -> true));
        return manifests.size();
    }

    private void deleteUnder(String folder, Predicate<String> isOwn) {
        for (String after = ""; after != null; ) {
            List<String> names = store.list(folder + "/", after, DELETES_AT_ONCE);
            store.delete(names.stream().filter(isOwn).toList());
            after = names.size() < DELETES_AT_ONCE ? null : names.get(names.size() - 1);
        }
        Debris.in(Stream.of(store.under(folder))).remove(store);
    }

    /** Where this generation's runs and copies lie. */
    Store contents() {
        return contents;
    }

    Store store() {
        return store;
    }

    Storage storage() {
        return storage;
    }

    MendedStore mended() {
        return mended;
    }

    DataCopies copies() {
        return new DataCopies(contents);
    }

    static String manifestName(long number) {
        return MANIFESTS + Ordinals.descending(number);
    }

    /** Of the backups whose manifests are sound, newest first. */
    List<BackupSummary> summaries() {
        return backups()
                .boxed()
                .flatMap(number ->
                        Stream.ofNullable(manifestIfSound(number)).map(found -> BackupSummary.of(number, found)))
                .toList();
    }

    /** The numbers of the whole backups, newest first. */
    LongStream backups() {
        return numbers(store, MANIFESTS);
    }

    BackupManifest manifest(long number) {
        String name = manifestName(number);
        BackupManifest manifest = read(store, Envelope.BACKUP, Envelope.FORMAT_3_BACKUP, name, BackupManifest.class);
        if (manifest == null) {
            throw CorruptException.missing(name);
        }
        return manifest;
    }

    @Nullable
    BackupManifest manifestIfSound(long number) {
        try {
            return manifest(number);
        } catch (CorruptException e) {
            LOG.warn("Passing over the damaged {} in {}.", e.objectName(), store.location());
            return null;
        }
    }

    @Nullable
    BackupManifest newestSound() {
        for (var numbers = backups().iterator(); numbers.hasNext(); ) {
            BackupManifest manifest = manifestIfSound(numbers.nextLong());
            if (manifest != null && !manifest.overtaken()) {
                return manifest;
            }
        }
        return null;
    }

    /** Returns false if another backup has taken the number. */
    boolean publish(long number, BackupManifest manifest) {
        return Envelope.BACKUP.create(store, manifestName(number), manifest);
    }

    /** The index that was saved last. Any saved index is true, so which one this is only decides how much is copied. */
    List<RunRef> savedIndex() {
        for (var numbers = numbers(contents, PROGRESS).iterator(); numbers.hasNext(); ) {
            String name = PROGRESS + Ordinals.descending(numbers.nextLong());
            try {
                SavedIndex progress =
                        read(contents, Envelope.COPY_INDEX, Envelope.FORMAT_3_COPY_INDEX, name, SavedIndex.class);
                if (progress != null) {
                    return progress.index();
                }
            } catch (CorruptException e) {
                LOG.warn("Passing over the damaged {} in {}.", name, store.location());
            }
        }
        return List.of();
    }

    void saveIndex(List<RunRef> index) {
        long number = numbers(contents, PROGRESS).findFirst().orElse(0) + 1;
        while (!Envelope.COPY_INDEX.create(contents, PROGRESS + Ordinals.descending(number), new SavedIndex(index))) {
            number++;
        }
    }

    private static <T> @Nullable T read(Store store, Envelope kind, Envelope formerKind, String name, Class<T> type) {
        byte[] bytes = store.read(name);
        return bytes == null
                ? null
                : (Envelope.kindOf(bytes) == formerKind ? formerKind : kind).open(name, bytes, type);
    }

    private static LongStream numbers(Store store, String series) {
        return Listing.of(store, series, "", 4, 1000)
                .map(NUMBERED::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Ordinals.parseDescending(name.group(1)));
    }
}
