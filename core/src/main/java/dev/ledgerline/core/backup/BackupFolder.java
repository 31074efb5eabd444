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
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups of one name. No object in it is ever deleted, so backups and recoveries may overlap in any way.
 *
 * <pre>
 * manifests/&lt;~n&gt;            the nth whole backup
 * progress/&lt;~n&gt;             the index of copies, as far as some backup had got
 * runs/...                  the table's runs and bitmaps under their own names, and the index's runs
 * mended/&lt;n&gt;/runs/...       the nth replacement of a damaged one
 * data/&lt;n&gt;/&lt;path&gt;           the nth copy of a path
 * </pre>
 */
final class BackupFolder {
    private static final Logger LOG = LoggerFactory.getLogger(BackupFolder.class);
    private static final String MANIFESTS = "manifests/";
    private static final String PROGRESS = "progress/";
    private static final Pattern NUMBERED = Pattern.compile("[a-z]+/(\\d{12})");

    private final Store store;
    private final MendedStore mended;
    private final Storage storage;

    private record SavedIndex(@Tag("x") List<RunRef> index) {}

    BackupFolder(Store store, Resources resources) {
        this.store = store;
        this.mended = new MendedStore(store);
        this.storage = Storage.in(mended, resources);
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
        return new DataCopies(store);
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
        return numbers(MANIFESTS);
    }

    Manifest manifest(long number) {
        String name = manifestName(number);
        Manifest manifest = read(Envelope.BACKUP, Envelope.FORMAT_3_BACKUP, name, Manifest.class);
        if (manifest == null) {
            throw CorruptException.missing(name);
        }
        return manifest;
    }

    @Nullable
    Manifest manifestIfSound(long number) {
        try {
            return manifest(number);
        } catch (CorruptException e) {
            LOG.warn("Passing over the damaged {} in {}.", e.objectName(), store.location());
            return null;
        }
    }

    @Nullable
    Manifest newestSound() {
        for (var numbers = backups().iterator(); numbers.hasNext(); ) {
            Manifest manifest = manifestIfSound(numbers.nextLong());
            if (manifest != null && !manifest.overtaken()) {
                return manifest;
            }
        }
        return null;
    }

    /** Returns false if another backup has taken the number. */
    boolean publish(long number, Manifest manifest) {
        return Envelope.BACKUP.create(store, manifestName(number), manifest);
    }

    /** The index that was saved last. Any saved index is true, so which one this is only decides how much is copied. */
    List<RunRef> savedIndex() {
        for (var numbers = numbers(PROGRESS).iterator(); numbers.hasNext(); ) {
            String name = PROGRESS + Ordinals.descending(numbers.nextLong());
            try {
                SavedIndex progress = read(Envelope.COPY_INDEX, Envelope.FORMAT_3_COPY_INDEX, name, SavedIndex.class);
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
        long number = numbers(PROGRESS).findFirst().orElse(0) + 1;
        while (!Envelope.COPY_INDEX.create(store, PROGRESS + Ordinals.descending(number), new SavedIndex(index))) {
            number++;
        }
    }

    private <T> @Nullable T read(Envelope kind, Envelope formerKind, String name, Class<T> type) {
        byte[] bytes = store.read(name);
        return bytes == null
                ? null
                : (Envelope.kindOf(bytes) == formerKind ? formerKind : kind).open(name, bytes, type);
    }

    private LongStream numbers(String series) {
        return Listing.of(store, series, "", 4, 1000)
                .map(NUMBERED::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Ordinals.parseDescending(name.group(1)));
    }
}
