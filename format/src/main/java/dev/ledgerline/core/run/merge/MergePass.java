package dev.ledgerline.core.run.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.EntryWriter;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.PartWriter;
import dev.ledgerline.core.run.RemovalDate;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunOutput;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.runtime.Turns;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a merge. Any number of threads call {@link #work}: they take turns at merging the keys of a part, which
 * is the cheap step, and then merge that part's statistics side by side.
 */
final class MergePass {
    private final List<MaskedRun> newestFirst;
    private final RunOutput output;
    private final Duplicates policy;
    private final IntUnaryOperator flags;
    private final Map<RunId, RemovalDate> removalDates;
    private final int partRows;
    private final Runnable pause;

    /** Guards the fields below, and is held across reads of the store. */
    private final Lock turn;

    private final KeyMerge keys;
    private boolean hasMore;
    private volatile boolean hasFailed;

    /**
     * @param removalDates as for {@link RunMerger#mergeRemovals}, and empty for other rows
     * @param pause runs between slices of work, each a few milliseconds long
     */
    MergePass(
            List<MaskedRun> newestFirst,
            RunOutput output,
            Duplicates policy,
            IntUnaryOperator flags,
            Map<RunId, RemovalDate> removalDates,
            MergeSizing sizing,
            Lock turn,
            Runnable pause) {
        this.newestFirst = newestFirst;
        this.output = output;
        this.policy = policy;
        this.flags = flags;
        this.removalDates = removalDates;
        this.partRows = sizing.partRows();
        this.turn = turn;
        this.pause = pause;
        this.keys = new KeyMerge(newestFirst, sizing.inputBytes());
        this.hasMore = keys.advance();
    }

    private record Claim(PartWriter part, boolean isLast) {}

    /** Writes parts until none is left. */
    void work() {
        PartPlan plan = new PartPlan(newestFirst, partRows);
        VectorEncoder encoder = new VectorEncoder();
        StreamMerger streams = new StreamMerger(plan, pause);
        for (Claim claim = claim(plan, encoder); claim != null; claim = claim(plan, encoder)) {
            try (PartWriter part = claim.part()) {
                streams.writeStreams(part);
                part.finish(claim.isLast());
            } catch (RuntimeException | Error e) {
                hasFailed = true;
                throw e;
            }
        }
    }

    private @Nullable Claim claim(PartPlan plan, VectorEncoder encoder) {
        Turns.leave();
        turn.lock();
        try {
            if (!hasMore || hasFailed) {
                return null;
            }
            PartWriter part = output.nextPart(encoder);
            try {
                writeEntries(part, plan);
            } catch (RuntimeException | Error e) {
                hasFailed = true;
                part.close();
                throw e;
            }
            return new Claim(part, !hasMore);
        } finally {
            turn.unlock();
        }
    }

    private void writeEntries(PartWriter part, PartPlan plan) {
        EntryWriter entries = part.entries();
        plan.clear();
        while (hasMore && !plan.isFull() && !entries.isFull()) {
            EntryCursor entry = keys.cursor();
            plan.add(keys.source(), entry.row());
            entries.beginRow(entry.pathBytes(), 0, entry.pathLength());
            hasMore = removalDates.isEmpty() ? endEntry(entries, entry) : endRemoval(entries, entry);
            if (entries.rows() % RunFormat.SEGMENT_ROWS == 0) {
                pause.run();
            }
        }
        part.endEntries();
    }

    private boolean endRemoval(EntryWriter entries, EntryCursor entry) {
        int rowFlags = entry.flags();
        BytesVector partitions = entry.partitionDictionary();
        int partition = entry.partitionId();
        RemovalDate latest = removalDate();
        boolean hasNext;
        // Runs are merged by size, so their order does not tell which removal came last.
        while ((hasNext = keys.advance()) && keys.sameAsPrevious()) {
            RemovalDate again = removalDate();
            latest = again.version() > latest.version() ? again : latest;
        }
        entries.endRow(latest.version(), latest.asModificationTime(), rowFlags, partitions, partition);
        return hasNext;
    }

    private RemovalDate removalDate() {
        RemovalDate own = RemovalDate.of(keys.cursor());
        return own != null
                ? own
                : Objects.requireNonNull(removalDates.get(
                        newestFirst.get(keys.source()).run().ref().id()));
    }

    private boolean endEntry(EntryWriter entries, EntryCursor entry) {
        entries.endRow(
                entry.size(),
                entry.modificationTime(),
                flags.applyAsInt(entry.flags()),
                entry.partitionDictionary(),
                entry.partitionId());
        return advanceToNextPath();
    }

    private boolean advanceToNextPath() {
        while (keys.advance()) {
            if (!keys.sameAsPrevious()) {
                return true;
            }
            if (policy == Duplicates.REFUSE) {
                throw LedgerlineException.badRequest(
                        "The path '" + keys.cursor().path()
                                + "' appears twice in one commit. Nothing was written. Send one action for each path.");
            }
        }
        return false;
    }
}
