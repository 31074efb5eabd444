package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.NoteNames;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The notes that the processes of one merge leave for each other, under {@code _staging/<merge>/} in the table's
 * folder.
 */
final class MergeNotes {
    static final String FOLDER = NoteNames.FOLDER;

    /** Earlier releases know only {@link #EARLIER_LISTING}, and so cannot misjudge what these list. */
    private static final String LISTING = "stored-";

    private static final String EARLIER_LISTING = "files-";
    private static final String FAILURE = "failure";
    private static final String STUCK = "stuck";
    private static final int SETBACKS_FORGIVEN = 2;

    private final Store store;
    private final String prefix;

    /**
     * Objects that are garbage unless the merge's commit, which comes after {@code readVersion}, adds them.
     *
     * @param writeNotes those that list them for vacuum; null in an earlier release's listing
     */
    record Listing(
            String tableId,
            long readVersion,
            Instant time,
            List<String> paths,
            @Nullable List<String> writeNotes) {}

    MergeNotes(Store store, String merge) {
        this.store = store;
        prefix = FOLDER + merge + "/";
    }

    static String newSourceName() {
        return NoteNames.SOURCE + UUID.randomUUID() + ".parquet";
    }

    /** Any writer can name a source, and a worker reads it with its own rights. */
    static String requireSourceName(String path) {
        if (!NoteNames.isSource(path)) {
            throw LedgerlineException.badRequest(
                    "A merge's source must be a file that the command has staged in the table's folder.");
        }
        return path;
    }

    /** Lists objects for {@link MergeLeftovers}, and for vacuum in case no command sweeps again. A task does so before it stores them. */
    void announce(String tableId, long readVersion, List<String> paths) {
        if (!paths.isEmpty()) {
            List<String> writeNotes = new WriteNotes(store, Platform.system()).write(tableId, paths);
            put(
                    LISTING + UUID.randomUUID(),
                    Json.toBytes(new Listing(tableId, readVersion, Instant.now(), paths, writeNotes)));
        }
    }

    /** Keeps a note unless it exists. Every attempt at a task would write the same one. */
    void put(String note, byte[] content) {
        store.create(prefix + note, ByteBuffer.wrap(content));
    }

    byte @Nullable [] get(String note) {
        return store.read(prefix + note);
    }

    void reportFailure(String detail) {
        put(FAILURE, detail.getBytes(StandardCharsets.UTF_8));
    }

    @Nullable
    String failure() {
        return text(FAILURE);
    }

    /** Counts an attempt that failed for a reason that may pass, or may be this worker's alone. */
    void reportSetback(int task, String detail) {
        for (int earlier = 0; earlier < SETBACKS_FORGIVEN; earlier++) {
            if (store.create(prefix + "setback-" + task + "-" + earlier, ByteBuffer.allocate(0))) {
                return;
            }
        }
        put(STUCK, detail.getBytes(StandardCharsets.UTF_8));
    }

    /** Why some task keeps failing, if one does. */
    @Nullable
    String stuck() {
        return text(STUCK);
    }

    private @Nullable String text(String note) {
        byte[] detail = get(note);
        return detail == null ? null : new String(detail, StandardCharsets.UTF_8);
    }

    /** The full names of all notes. Users may keep files in such a folder too, even committed ones. */
    List<String> notes() {
        return store.list(prefix, "", Integer.MAX_VALUE).stream()
                .filter(NoteNames::isNote)
                .toList();
    }

    /** By the name of their note. */
    Map<String, Listing> listingsAmong(List<String> notes) {
        Map<String, Listing> listings = new HashMap<>();
        for (String note : notes) {
            boolean isListing = note.startsWith(prefix + LISTING) || note.startsWith(prefix + EARLIER_LISTING);
            byte[] json = isListing ? store.read(note) : null;
            if (json != null) {
                listings.put(note, Json.readRequest(json, Listing.class));
            }
        }
        return listings;
    }
}
