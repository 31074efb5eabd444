package dev.ledgerline.rows.data;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.vacuum.WriteNotes;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Data files between being stored and being committed. Until their fate is known, a note lets vacuum find them. */
public final class NewFiles {
    private static final Logger LOG = LoggerFactory.getLogger(NewFiles.class);

    private final TableFolder folder;
    private final List<DataFile> entries;
    private final List<String> notes;

    /** Notes the files, and stores them. */
    public NewFiles(TableFolder folder, String tableId, List<LocalFile> written) {
        this.folder = folder;
        entries = LocalFile.entries(written);
        notes = new WriteNotes(folder.store(), Platform.system())
                .write(tableId, entries.stream().map(DataFile::path).toList());
        folder.publish(written);
    }

    public List<DataFile> entries() {
        return entries;
    }

    /** To be called once the files are committed. */
    public void keep() {
        try {
            folder.store().delete(notes);
        } catch (LedgerlineException e) {
            LOG.warn("A note is left for vacuum to delete: {}", e.detail());
        }
    }

    /** Deletes the files, which no version lists. */
    public void discard() {
        folder.discard(entries);
        folder.store().delete(notes);
    }

    /** Deletes the files of a commit that failed, unless the failure leaves open whether it happened. */
    public void discardIfRefused(LedgerlineException failure) {
        try {
            if (failure.code().status() < 500) {
                discard();
            }
        } catch (LedgerlineException e) {
            failure.addSuppressed(e);
        }
    }
}
