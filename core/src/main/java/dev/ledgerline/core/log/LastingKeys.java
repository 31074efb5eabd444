package dev.ledgerline.core.log;

import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.runtime.Cores;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The runs of keys that never expire. Nothing tells a late copy of an {@linkplain Sent#isUndated undated} write from a
 * new one, so its receipt moves here when its time is up. A commit's goes under its key and its text together, which
 * leaves the key free for other writes.
 */
public final class LastingKeys {
    /** The key of a row which says that some of them have been lost. It sorts after all others. */
    public static final String LOST = "lost";

    private static final long NEVER = Long.MAX_VALUE;
    private static final int BATCH_ROWS = 2048;

    private LastingKeys() {}

    public static boolean include(DatedRun keys) {
        return keys.newestMillis() == NEVER;
    }

    public static String keyOf(String key, long text) {
        return key + HexFormat.of().toHexDigits(text);
    }

    /** A new run with the receipts of {@code expired} that last, or null if none does. */
    public static @Nullable DatedRun among(Storage storage, DatedRun expired, long bornSlot) {
        Run run = storage.runs().open(expired.ref());
        if (!run.streams().contains(StreamId.UNDATED)) {
            return null;
        }
        try (RunWriter writer = storage.runs().writer(bornSlot, 0, MemoryBudget.Use.MAINTENANCE)) {
            RowBatch kept = new RowBatch();
            for (int part = 0; part < run.partCount(); part++) {
                RowSteps.forEach(MaskedRun.whole(run), part, rows -> {
                    copyUndated(rows, kept);
                    if (kept.rows() >= BATCH_ROWS) {
                        writer.append(kept);
                        kept.clear();
                    }
                });
            }
            writer.append(kept);
            RunRef ref = storage.readBack(writer.finish(), Cores.Priority.BULK);
            return ref == null
                    ? null
                    : new DatedRun(ref, ref.rows(), NEVER, expired.newestVersion(), expired.newestSlot());
        }
    }

    public static DatedRun inPlaceOfLost(Storage storage, DatedRun lost, long bornSlot) {
        try (RunWriter writer = storage.runs().writer(bornSlot, 0, MemoryBudget.Use.MAINTENANCE)) {
            RowBatch row = new RowBatch();
            row.addEntry(LOST, lost.newestVersion(), 0);
            writer.append(row);
            return new DatedRun(
                    Objects.requireNonNull(writer.finish()), 1, NEVER, lost.newestVersion(), lost.newestSlot());
        }
    }

    /** Whether the run stands for keys that were lost. */
    public static boolean tellsOfLoss(Storage storage, DatedRun keys) {
        if (!include(keys)) {
            return false;
        }
        EntryCursor last = storage.runs().open(keys.ref()).entries();
        last.seek(keys.ref().rows() - 1);
        return last.path().equals(LOST);
    }

    private static void copyUndated(RowBatch rows, RowBatch into) {
        LongVector texts = rows.longs(StreamId.SENT_TEXTS);
        for (int row = 0; row < rows.rows(); row++) {
            if (rows.longs(StreamId.UNDATED).isPresent(row)) {
                String key = rows.paths().text(row);
                int copy = into.addEntry(
                        texts.isPresent(row) ? keyOf(key, texts.get(row)) : key,
                        rows.sizes().get(row),
                        rows.modificationTimes().get(row));
                for (StreamId stream : List.of(StreamId.OUTCOMES, StreamId.SENT_TEXTS, StreamId.SENT_SCHEMAS)) {
                    into.vector(stream).copy(copy, rows.vector(stream), row);
                }
            }
        }
    }
}
