package dev.ledgerline.core.staging;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.NoteNames;
import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SteadyClock;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The notes in which a writer lists its data files before it stores them, so that vacuum can find them if the writer
 * dies. A note is only a hint: whether a listed file may go is decided in the log. Thread-safe.
 */
public final class WriteNotes {
    /** A writer that is slower than this may lose its files, and its commit is then refused. */
    public static final Duration PATIENCE = Duration.ofDays(1);

    public static final int PATHS_PER_NOTE = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(WriteNotes.class);
    private static final String PREFIX = NoteNames.FOLDER + "write-";
    private static final int NAMES_PER_PAGE = 1_000;

    private final Store folder;
    private final Platform platform;
    private final RetentionClock clock;

    /** Those whose paths, unlike a writer's, may be used again. */
    public enum Author {
        IMPORT,
        VACUUM
    }

    private record Note(
            String tableId,
            List<String> paths,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Author by) {}

    /** @param folder the table's, where its data files lie */
    public WriteNotes(Store folder, Platform platform) {
        this.folder = folder;
        this.platform = platform;
        this.clock = new RetentionClock(folder, "", new SteadyClock(platform));
    }

    /** Returns the names of the new notes. */
    public List<String> write(String tableId, List<String> paths) {
        return write(tableId, paths, null);
    }

    public List<String> write(String tableId, List<String> paths, @Nullable Author by) {
        List<String> names = new ArrayList<>();
        for (int from = 0; from < paths.size(); from += PATHS_PER_NOTE) {
            Note note = new Note(tableId, paths.subList(from, Math.min(paths.size(), from + PATHS_PER_NOTE)), by);
            String name = startOfNames(nowMillis()) + new UUID(platform.randomLong(), platform.randomLong());
            folder.create(name, ByteBuffer.wrap(Json.toBytes(note)));
            names.add(name);
        }
        return names;
    }

    /** Also by the store's clock, or the note of a writer whose own is slow would be overdue at once. */
    private long nowMillis() {
        try {
            return clock.latestMillis();
        } catch (StoreException untold) {
            return platform.nowMillis();
        }
    }

    /** For a writer whose files are committed or deleted. Never fails, since vacuum deletes a note that is left. */
    public void withdraw(List<String> names) {
        try {
            folder.delete(names);
        } catch (LedgerlineException e) {
            LOG.warn("A note is left for vacuum to delete: {}", e.detail());
        }
    }

    /** Some of the notes that were withdrawn from a versioned bucket by a plain delete, as pyarrow's is. */
    public List<String> hidden() {
        return folder.listHidden(PREFIX).stream().filter(NoteNames::isNote).toList();
    }

    /** The oldest notes after {@code startAfter} whose writers have had their time. */
    public List<String> overdue(long nowMillis, String startAfter, int limit) {
        String tooYoung = startOfNames(nowMillis - PATIENCE.toMillis());
        return notesAfter(startAfter, limit).stream()
                .filter(name -> name.compareTo(tooYoung) < 0)
                .toList();
    }

    /** Empty only if no more follow, however many files of users lie among them. */
    public List<String> notesAfter(String startAfter, int limit) {
        List<String> names = folder.list(PREFIX, startAfter, limit);
        while (!names.isEmpty() && names.stream().noneMatch(NoteNames::isNote)) {
            names = folder.list(PREFIX, names.get(names.size() - 1), limit);
        }
        return names.stream().filter(NoteNames::isNote).toList();
    }

    /** Whether any note, however young, lists this path. */
    public boolean anyLists(String tableId, String path) {
        List<String> names = notesAfter("", NAMES_PER_PAGE);
        while (!names.isEmpty()) {
            if (names.stream().anyMatch(name -> pathsIn(name, tableId).contains(path))) {
                return true;
            }
            names = notesAfter(names.get(names.size() - 1), NAMES_PER_PAGE);
        }
        return false;
    }

    /** None if the note is gone, or if it is that of a dropped table, whose log no longer tells what was committed. */
    public List<String> pathsIn(String name, String tableId) {
        Note note = read(name);
        return note != null && tableId.equals(note.tableId) && note.paths != null
                ? note.paths.stream().filter(WriteNotes::couldBeCommitted).toList()
                : List.of();
    }

    public @Nullable Author authorOf(String name) {
        Note note = read(name);
        return note == null ? null : note.by;
    }

    private @Nullable Note read(String name) {
        byte[] json = folder.read(name);
        try {
            return json == null ? null : Json.mapper().readValue(json, Note.class);
        } catch (IOException damaged) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The note " + folder.location() + "/" + name + " is damaged. Delete it: no version needs it.",
                    damaged);
        }
    }

    /** The log takes no claim on any other path, so such a one would fail every vacuum. */
    public static boolean couldBeCommitted(String path) {
        byte[] utf8 = path.getBytes(StandardCharsets.UTF_8);
        try {
            PathRules.check(utf8, utf8.length);
            return true;
        } catch (LedgerlineException refused) {
            LOG.warn("Vacuum passes over a noted file: {}", refused.detail());
            return false;
        }
    }

    /** Names sort by time. */
    private static String startOfNames(long millis) {
        return String.format(Locale.ROOT, "%s%015d-", PREFIX, Math.max(0, millis));
    }
}
