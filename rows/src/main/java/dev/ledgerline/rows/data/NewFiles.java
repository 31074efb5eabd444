package dev.ledgerline.rows.data;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.staging.WrittenFolder;
import java.util.List;

/** Data files between being stored and being committed. Until their fate is known, a note lets vacuum find them. */
public final class NewFiles {
    private final TableFolder folder;
    private final String tableId;
    private final List<DataFile> entries;
    private final WriteNotes notes;
    private final List<String> noteNames;
    private final WrittenFolder writtenFolder;

    /** Notes the files, and stores them. */
    public NewFiles(TableFolder folder, String tableId, List<LocalFile> written) {
        this.folder = folder;
        this.tableId = tableId;
        entries = LocalFile.entries(written);
        writtenFolder = new WrittenFolder(folder.store());
        notes = new WriteNotes(folder.store(), Platform.system());
        noteNames = note();
        folder.publish(written);
    }

    private List<String> note() {
        return notes.write(tableId, entries.stream().map(DataFile::path).toList());
    }

    public List<DataFile> entries() {
        return entries;
    }

    /** Actions that add these files, and are sent only while the table's folder has them. */
    public Actions guard(Actions actions) {
        WrittenFolder.Guard guard = writtenFolder.guard(paths());
        return actions.checkedBy(guard.beforeAttempt()).withFilesSeen(guard.seesAll());
    }

    /** To be called once the files are committed. */
    public void keep() {
        writtenFolder.requireStillHolds(paths());
        notes.withdraw(noteNames);
    }

    private WrittenFolder.Paths paths() {
        return new WrittenFolder.Paths(action -> entries.forEach(file -> action.accept(file.path())), noteNames);
    }

    /** Deletes the files, which no version lists. */
    public void discard() {
        folder.discard(entries);
        notes.withdraw(noteNames);
    }

    /**
     * Deletes the files of a commit that a coordinator has found to conflict. Any other failure may come from a proxy
     * that passed the commit on, and after a lost reply the commit may conflict with itself, its key being forgotten.
     * Vacuum then decides by the note and the log.
     */
    public void discardIfRefused(LedgerlineException failure) {
        if (!isRefusal(failure)) {
            leaveToVacuum(failure);
            return;
        }
        try {
            discard();
        } catch (LedgerlineException e) {
            failure.addSuppressed(e);
        }
    }

    /** Notes the files again if vacuum has taken their note, since a paused writer may have stored some after that. */
    public void leaveToVacuum(LedgerlineException failure) {
        try {
            if (noteNames.stream().anyMatch(note -> folder.store().size(note) < 0)) {
                note();
            }
        } catch (LedgerlineException e) {
            failure.addSuppressed(e);
        }
    }

    /** Whether a commit that failed so has certainly not landed, and never will. */
    public static boolean isRefusal(LedgerlineException failure) {
        return failure instanceof Refusal refusal
                && refusal.code() == ErrorCode.CONFLICT
                && refusal.currentVersion().isPresent()
                && !refusal.followsLostReply();
    }
}
