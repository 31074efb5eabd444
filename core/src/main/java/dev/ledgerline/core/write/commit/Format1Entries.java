package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the adds whose files a vacuum of format 1, which left no tombstones, may have deleted. Such an entry is dated after
 * its log began, and over a retention ago. Not thread-safe.
 */
final class Format1Entries {
    /** A table's first files can be older than its log. */
    private static final long HEAD_START_MILLIS = 3_600_000;

    private final TableLog table;
    private final long untilMillis;
    private @Nullable Long fromMillis;

    Format1Entries(TableLog table, TableState state) {
        this.table = table;
        this.untilMillis = table.storage().platform().nowMillis()
                - state.definition().retention().toMillis();
    }

    RoaringBitmap rowsIn(RunRef run) {
        RoaringBitmap rows = new RoaringBitmap();
        for (EntryCursor entry = table.storage().runs().open(run).entries(); entry.advance(); ) {
            long millis = entry.modificationTime();
            if (millis > 0 && millis < untilMillis && millis >= fromMillis()) {
                rows.add(entry.row());
            }
        }
        return rows;
    }

    private long fromMillis() {
        if (fromMillis == null) {
            String name = SlotName.ofFence(0).objectName();
            byte[] first = table.storage().store().read(name);
            fromMillis = first != null && Envelope.formatOf(first) == 1
                    ? table.storage().store().storedMillis(name).orElse(0) - HEAD_START_MILLIS
                    : Long.MAX_VALUE;
        }
        return fromMillis;
    }
}
