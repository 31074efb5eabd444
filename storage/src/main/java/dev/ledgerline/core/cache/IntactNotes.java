package dev.ledgerline.core.cache;

import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/**
 * Notes, as empty objects in a table's folder, up to which version Delta has removed none of its files. They only choose
 * between an original and its spare in plans. Thread-safe.
 */
public final class IntactNotes {
    /** A name goes on with a Delta version and the size of its commit. */
    private static final String INTACT = "_ledgerline/imports-intact/";

    private static final int MOST_NOTES = 100;

    private final Store folder;

    public IntactNotes(Store folder) {
        this.folder = folder;
    }

    /** Notes that up to this version, Delta has removed no file that the table ever had. */
    public void noteIntact(Store delta, long version) {
        String name = intactName(delta, version);
        folder.create(name, ByteBuffer.allocate(0));
        folder.delete(
                intactNames().stream().filter(other -> !other.equals(name)).toList());
    }

    public boolean wasIntactAt(Store delta, long version) {
        return folder.size(intactName(delta, version)) >= 0;
    }

    /** Whether Delta's log still ends at such a version, so that its vacuum may delete none of those files. */
    boolean isStillIntact(Store delta) {
        return intactNames().stream()
                .filter(name -> name.matches(INTACT + "\\d{1,18}-\\d+"))
                .anyMatch(name -> {
                    long version = Long.parseLong(name.substring(INTACT.length(), name.lastIndexOf('-')));
                    // Delta cleans its log from the oldest commit on.
                    return delta.size(commitName(version + 1)) < 0 && name.equals(intactName(delta, version));
                });
    }

    private List<String> intactNames() {
        return folder.list(INTACT, "", MOST_NOTES);
    }

    private static String intactName(Store delta, long version) {
        return INTACT + version + "-" + delta.size(commitName(version));
    }

    private static String commitName(long version) {
        return String.format(Locale.ROOT, "_delta_log/%020d.json", version);
    }
}
