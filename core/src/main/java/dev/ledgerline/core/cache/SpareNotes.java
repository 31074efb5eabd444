package dev.ledgerline.core.cache;

import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/** What is noted about a table's spares, as empty objects in its folder. Thread-safe. */
public final class SpareNotes {
    private static final String COMPLETE = "_ledgerline/imports-linked";

    /** A name goes on with a Delta version and the size of its commit. */
    private static final String INTACT = "_ledgerline/imports-intact/";

    /** A name goes on with the path of a file that a commit added under the root without a spare. */
    private static final String LACKING = "_ledgerline/imports-lack";

    private static final int MOST_NOTES = 100;

    private final Store folder;

    public SpareNotes(Store folder) {
        this.folder = folder;
    }

    /** Whether every imported file that could be found has a spare. */
    public boolean areSparesComplete() {
        return folder.size(COMPLETE) >= 0;
    }

    public void noteComplete() {
        folder.create(COMPLETE, ByteBuffer.allocate(0));
    }

    public void noteIncomplete() {
        folder.delete(List.of(COMPLETE));
    }

    public void noteLacking(String path) {
        lacking().create(path, ByteBuffer.allocate(0));
    }

    /** The folder of those notes, each under its file's path. */
    public Store lacking() {
        return folder.under(LACKING);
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
