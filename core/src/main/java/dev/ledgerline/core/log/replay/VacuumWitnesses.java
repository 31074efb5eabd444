package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Tells what vacuum has taken from a versioned bucket that has been set back since. That takes the claim out of the log and
 * brings no deleted object back, so the only evidence that vacuum can leave is the absence of something older.
 *
 * <p>A witness is named by a version, and says that vacuum has deleted no file of that version or a later one. The oldest
 * is never ahead of what the log says, unless the bucket has been set back. Thread-safe.
 */
public final class VacuumWitnesses {
    public static final String FOLDER = "unvacuumed/";

    /** Shows that the table has had a witness. It is listed first, and never deleted. */
    private static final String BEGUN = FOLDER + "-begun";

    private static final Pattern NAME = Pattern.compile(FOLDER + "\\d{12}");
    private static final int LISTED = 8;

    private final Store store;
    private volatile List<String> firstNames = List.of();
    private volatile long oldestVersion;

    public VacuumWitnesses(Store logFolder) {
        this.store = logFolder;
    }

    /** For loading the table. The log tells of every later vacuum. */
    public void read() {
        firstNames = store.keepsVersions() ? store.list(FOLDER, "", LISTED) : List.of();
    }

    /** Follows {@link #read}, with the state that was loaded meanwhile. */
    public void noteLoaded(TableState loaded) {
        if (areAllGone() || oldestListed(loaded) > loaded.upkeep().vacuumedVersion()) {
            // A listing beside a vacuum may lack both the witness that came and those that went.
            read();
        }
        oldestVersion = oldestListed(loaded);
    }

    private long oldestListed(TableState loaded) {
        return firstNames.contains(BEGUN) ? firstOf(firstNames).orElse(loaded.version()) : 0;
    }

    /** Whether vacuum may even have passed the newest version. */
    public boolean areAllGone() {
        return firstNames.contains(BEGUN) && firstOf(firstNames).isEmpty();
    }

    /** Vacuum may have taken files of earlier versions. */
    long oldestVersion() {
        return oldestVersion;
    }

    /** For a takeover, so that there is a witness before the term's first commit. */
    public void ensureOne(TableState head) {
        if (!store.keepsVersions()) {
            return;
        }
        List<String> names = store.list(FOLDER, "", LISTED);
        if (!names.contains(BEGUN)) {
            create(head.upkeep().vacuumedVersion());
            Envelope.WITNESS.create(store, BEGUN, "");
        } else if (firstOf(names).isEmpty()) {
            create(head.version());
        }
    }

    /** To be called every few minutes. A set-back costs at most the versions between two calls. */
    public void add(TableState head) {
        if (store.keepsVersions()) {
            ensureOne(head);
            create(head.version());
        }
    }

    /** Must return before vacuum deletes a file that {@code head} has claimed. */
    public void giveUpClaimed(TableState head) {
        if (!store.isRemote()) {
            return;
        }
        long kept = head.upkeep().vacuumedVersion();
        List<String> earlier = Listing.of(store, FOLDER)
                .filter(NAME.asMatchPredicate())
                .takeWhile(name -> name.compareTo(nameOf(kept)) < 0)
                .toList();
        if (!earlier.isEmpty()) {
            create(kept);
            store.delete(earlier);
        }
    }

    private void create(long version) {
        Envelope.WITNESS.create(store, nameOf(version), "");
    }

    private static OptionalLong firstOf(List<String> names) {
        return names.stream()
                .filter(NAME.asMatchPredicate())
                .mapToLong(name -> Long.parseLong(name.substring(FOLDER.length())))
                .findFirst();
    }

    private static String nameOf(long version) {
        return FOLDER + Ordinals.ascending(version);
    }
}
