package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.replay.VacuumWitnesses;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Keeps a table from being loaded whose bucket was set back so far that vacuum may have taken files of its newest version. */
public record SetBackCheck(Storage storage, Store dataFiles, VacuumWitnesses witnesses) {
    /** A request waits for this check. {@code recover} looks for any number of files. */
    private static final int MOST_FILES = 10_000;

    /** For the state that has just been loaded, beside {@link VacuumWitnesses#read}. */
    public void require(TableState loaded) {
        witnesses.noteLoaded(loaded);
        if (!loaded.exists() || loaded.successor() != null || !witnesses.areAllGone()) {
            return;
        }
        if (loaded.files().liveFiles() > MOST_FILES) {
            throw new CorruptException(
                    VacuumWitnesses.FOLDER, "the bucket was set back, and vacuum may have deleted the table's files");
        }
        List<String> paths = ownPaths(loaded);
        storage.resources().cores().forEachBlocking(paths.size(), i -> {
            if (dataFiles.size(paths.get(i)) < 0) {
                throw new CorruptException(paths.get(i), "vacuum deleted it before the bucket was set back");
            }
        });
    }

    private List<String> ownPaths(TableState state) {
        List<String> paths = new ArrayList<>();
        state.files().runs().forEach(run -> {
            for (KeyMerge live = new KeyMerge(List.of(storage.open(run)), 1 << 16); live.advance(); ) {
                EntryCursor entry = live.cursor();
                if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                    paths.add(entry.path());
                }
            }
        });
        return paths;
    }
}
