package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the files that a restore would bring back. Elsewhere the log tells what vacuum has taken, but a bucket that
 * keeps versions can be set back, which makes the log forget and leaves the files deleted. Not thread-safe.
 */
final class LostFiles {
    private static final int BATCH_FILES = 1024;
    private static final int SAMPLED_FILES = 128;

    private final TableLog table;
    private final long restored;
    private final Set<RunId> whole = new HashSet<>();
    private boolean isMoot;

    LostFiles(TableLog table, long restored) {
        this.restored = restored;
        this.table = table;
    }

    /** A path that the table's own folder lacks, or null. Vacuum never deletes an imported file. */
    @Nullable
    String anyIn(List<RunRef> adds, TableState head) {
        if (isMoot || !table.dataFiles().keepsVersions()) {
            return null;
        }
        for (RunRef run : adds) {
            String lost = whole.contains(run.id()) ? null : anyIn(run);
            if (lost != null) {
                isMoot = keepsFilesElsewhere(head);
                return isMoot ? null : lost;
            }
            whole.add(run.id());
        }
        return null;
    }

    /**
     * If none of a sample of live entries has a file, an absent one says nothing about this table. One entry is too few,
     * since a set-back also makes vacuumed files live. With no live entry there is only the log to go by.
     */
    private boolean keepsFilesElsewhere(TableState head) {
        List<String> sample = new ArrayList<>();
        List<LiveRun> runs = head.files().runs();
        for (LiveRun run : runs) {
            LiveSample.of(table.storage().open(run), Math.max(2, SAMPLED_FILES / runs.size())).stream()
                    .filter(file -> !file.isImported())
                    .forEach(file -> sample.add(file.path()));
        }
        return sample.isEmpty() ? !mayHaveBeenSetBack(head) : anyOf(sample, true) == null;
    }

    /** Coordinators are stopped for a set-back, so none has come within the term that replaced the version. */
    private boolean mayHaveBeenSetBack(TableState head) {
        return head.sequencer() == null
                || table.versions().slotOf(head, restored + 1).term()
                        != head.sequencer().term();
    }

    private @Nullable String anyIn(RunRef run) {
        List<String> batch = new ArrayList<>();
        for (EntryCursor entry = table.storage().runs().open(run).entries(); entry.advance(); ) {
            if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                batch.add(entry.path());
            }
            if (batch.size() == BATCH_FILES) {
                String lost = anyOf(batch, false);
                if (lost != null) {
                    return lost;
                }
                batch.clear();
            }
        }
        return anyOf(batch, false);
    }

    private @Nullable String anyOf(List<String> paths, boolean isStored) {
        AtomicReference<@Nullable String> found = new AtomicReference<>();
        table.storage().resources().cores().forEachBlocking(paths.size(), i -> {
            if (found.get() == null && (table.dataFiles().size(paths.get(i)) >= 0) == isStored) {
                found.set(paths.get(i));
            }
        });
        return found.get();
    }
}
