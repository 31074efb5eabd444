package dev.ledgerline.core.proof;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.FilesFound;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a log's last slots back from their copies. Any process may do so at any time, since that is no more than a second
 * landing of the sequencer's own write. Thread-safe.
 */
record SlotRepair(Storage storage, Log log) {
    private static final Logger LOG = LoggerFactory.getLogger(SlotRepair.class);

    /** A folder that was set back lacks all of a commit's new files and runs, so a few tell. */
    private static final int SAMPLED = 16;

    /** Returns false if the log lacks the slot, and the copy cannot make up for it. */
    boolean mend(SlotCopy copy) {
        if (!isLacking(copy)) {
            return true;
        } else if (!log.holdsOrHasPassed(copy.confirmed().slotId())) {
            return false;
        }
        try {
            byte[] bytes = log.milestones().read(copy);
            if (bytes == null) {
                // It was pruned, so its slot is confirmed. Or it had never been durable.
                boolean isConfirmed = log.milestones()
                        .newest()
                        .filter(reached -> reached.slot() >= copy.slot())
                        .isPresent();
                return !isConfirmed || !isLacking(copy);
            }
            Envelope.SLOT.open(copy.objectName(), bytes, Slot.class).commits().forEach(this::requireObjectsOf);
            log.putBack(copy, bytes);
            LOG.info(
                    "Slot {} of {} comes from its copy.",
                    copy.slot(),
                    storage.store().location());
            return true;
        } catch (CorruptException obstacle) {
            // A writer may delete its files once a fence has left its slot out.
            boolean matters = isLacking(copy);
            if (matters) {
                LOG.warn("Slot {} cannot be put back: {}", copy.slot(), obstacle.detail());
            }
            return !matters;
        }
    }

    private boolean isLacking(SlotCopy copy) {
        return !log.isStored(copy.slot()) && log.listing().isInLog(copy.slotName()) && log.floor() <= copy.slot();
    }

    private void requireObjectsOf(Entry.Commit commit) {
        commit.change().runs().filter(run -> !run.isInline()).limit(SAMPLED).forEach(run -> storage.runs()
                .reopen(run)
                .entries()
                .advance());
        // In a bucket a mere crash leaves a copy alone, so this must ask for no file that the commit was taken without.
        FilesFound found = commit.found();
        if (found == null) {
            return;
        }
        for (LiveSample.File file : someAddsOf(commit)) {
            if (found.includes(file.size()) && lacks(log.binding().tableFolder(), file.path())) {
                throw CorruptException.missing(file.path());
            }
        }
    }

    private List<LiveSample.File> someAddsOf(Entry.Commit commit) {
        List<LiveSample.File> added = new ArrayList<>();
        for (RunRef run : commit.change().adds()) {
            if (added.size() < SAMPLED) {
                EntryCursor entry = storage.runs().open(run).entries();
                for (int i = 0; i < SAMPLED && entry.advance(); i++) {
                    if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                        added.add(new LiveSample.File(entry.path(), entry.size(), false));
                    }
                }
            }
        }
        return added;
    }

    /** False if the store takes no such name, or does not let this process see data files. */
    private static boolean lacks(Store folder, String path) {
        try {
            return folder.size(path) < 0;
        } catch (LedgerlineException e) {
            if (e.code().status() < 500 || (e instanceof StoreException failure && failure.isDenied())) {
                return false;
            }
            throw e;
        }
    }
}
