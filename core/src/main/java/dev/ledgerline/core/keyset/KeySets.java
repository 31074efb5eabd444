package dev.ledgerline.core.keyset;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A table's key sets. The log does not name them: like a job's runs, they last until cleanup's horizon passes the slot
 * at which they were made. Thread-safe.
 */
public record KeySets(Storage storage, Planner planner) {
    private record CacheKey(Store store, RunId set) {}

    public KeySetBuilder newSet(String column, TableDefinition table, long slot) {
        return new KeySetBuilder(storage, SetColumn.named(column, table), slot);
    }

    /** The slot that the horizon must not pass for as long as {@code condition} is in use, if below {@code slot}. */
    public static long oldestSlot(Condition condition, long slot) {
        return condition.keySets().stream()
                .mapToLong(term -> idOf(term).bornSlot())
                .reduce(slot, Math::min);
    }

    /** Runs work for an open merge. Cleanup spares its sets, so one that is missing has been lost. */
    public static <T> T forOpenMerge(Supplier<T> work) {
        try {
            return work.get();
        } catch (NoSuchKeySetException e) {
            throw e.asLoss();
        }
    }

    /** Reads the sets of {@code condition} past the cache, and returns the runs of their values. */
    public static List<RunRef> runsOf(Storage storage, Condition condition) {
        return condition.keySets().stream()
                .flatMap(term -> Stream.ofNullable(read(storage, idOf(term)).values()))
                .toList();
    }

    /** Hides the files that the key sets of {@code condition} rule out, and leaves its rule to the planner. */
    public NarrowedFiles narrow(List<MaskedRun> files, Condition condition) {
        return narrow(files, condition, KeyRange.ALL);
    }

    /** The same for a plan of {@code range}, beyond which it holds no rows. */
    public NarrowedFiles narrow(List<MaskedRun> files, Condition condition, KeyRange range) {
        return narrow(files, condition, range, true);
    }

    /** The same for a commit's new files. The sequencer may be the caller, so this never waits for another's join. */
    public NarrowedFiles narrowAlone(List<MaskedRun> files, Condition condition) {
        return narrow(files, condition, KeyRange.ALL, false);
    }

    private NarrowedFiles narrow(List<MaskedRun> files, Condition condition, KeyRange range, boolean isShared) {
        NarrowedFiles kept = new NarrowedFiles(storage.resources(), planner, files);
        try {
            for (Condition.InKeySet term : condition.keySets()) {
                OpenKeySet set = open(term);
                try {
                    kept.narrow(set, term.column(), range, isShared);
                } catch (CorruptException damage) {
                    // The cache can keep a set open after cleanup has taken its values.
                    throw set.hasValuesIn(damage.objectName()) ? new NoSuchKeySetException(idOf(term), damage) : damage;
                }
            }
            return kept;
        } catch (RuntimeException e) {
            kept.close();
            throw e;
        }
    }

    private OpenKeySet open(Condition.InKeySet term) {
        RunId id = idOf(term);
        OpenKeySet set = storage.resources()
                .cache()
                .getShared(
                        new CacheKey(storage.store(), id),
                        () -> new OpenKeySet(storage, planner, id, read(storage, id)),
                        OpenKeySet::retainedBytes);
        if (set.column() != term.column().ordinal()) {
            throw LedgerlineException.badRequest("The key set " + id + " was made for another column than '"
                    + term.column().name() + "'. Make one for each column.");
        }
        if (set.isAmbiguousFor(term.column())) {
            throw LedgerlineException.badRequest(
                    "The key set " + id
                            + " is from an earlier release, and does not say whether it holds floats or doubles. Send its keys again.");
        }
        return set;
    }

    private static KeySet read(Storage storage, RunId id) {
        KeySet set = Envelope.KEY_SET.read(storage.store(), KeySet.objectName(id), KeySet.class);
        if (set == null) {
            throw new NoSuchKeySetException(id, CorruptException.missing(KeySet.objectName(id)));
        }
        return set;
    }

    private static RunId idOf(Condition.InKeySet term) {
        RunId id = RunId.parse(term.id());
        if (id == null) {
            throw LedgerlineException.badRequest("KEY_SET takes the id that was returned when the keys were sent.");
        }
        return id;
    }
}
