package dev.ledgerline.core.commit;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Looks for the files that a restore would bring back. Elsewhere the log tells what vacuum has taken, but a bucket that
 * keeps versions can be set back, which makes the log forget and leaves the files deleted. Not thread-safe.
 */
final class LostFiles {
    private static final int BATCH_FILES = 1024;

    private final TableLog table;
    private final Set<RunId> whole = new HashSet<>();
    private boolean isMoot;

    LostFiles(TableLog table) {
        this.table = table;
    }

    /** A path that the table's own folder lacks, or null. Vacuum never deletes an imported file. */
    @Nullable
    String anyIn(List<RunRef> adds, Snapshot newest) {
        if (isMoot || !table.dataFiles().keepsVersions()) {
            return null;
        }
        for (RunRef run : adds) {
            String lost = whole.contains(run.id()) ? null : anyIn(run);
            if (lost != null) {
                isMoot = keepsFilesElsewhere(newest);
                return isMoot ? null : lost;
            }
            whole.add(run.id());
        }
        return null;
    }

    /** No vacuum takes a live file. So if a live entry has none, an absent file says nothing about this table. */
    private boolean keepsFilesElsewhere(Snapshot newest) {
        for (LiveRun live : newest.runs()) {
            MaskedRun run = table.storage().open(live);
            RoaringBitmap rows = RoaringBitmap.bitmapOfRange(0, run.run().rows());
            run.dead().removeFrom(rows);
            for (EntryCursor entry = run.run().entries(rows); entry.advance(); ) {
                if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                    return table.dataFiles().size(entry.path()) < 0;
                }
            }
        }
        return false;
    }

    private @Nullable String anyIn(RunRef run) {
        List<String> batch = new ArrayList<>();
        for (EntryCursor entry = table.storage().runs().open(run).entries(); entry.advance(); ) {
            if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                batch.add(entry.path());
            }
            if (batch.size() == BATCH_FILES) {
                String lost = anyOf(batch);
                if (lost != null) {
                    return lost;
                }
                batch.clear();
            }
        }
        return anyOf(batch);
    }

    private @Nullable String anyOf(List<String> paths) {
        AtomicReference<@Nullable String> lost = new AtomicReference<>();
        table.storage().resources().cores().forEachBlocking(paths.size(), i -> {
            if (lost.get() == null && table.dataFiles().size(paths.get(i)) < 0) {
                lost.set(paths.get(i));
            }
        });
        return lost.get();
    }
}
