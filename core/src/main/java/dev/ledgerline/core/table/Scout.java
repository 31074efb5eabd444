package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.merge.MergeObjects;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Findings;
import dev.ledgerline.core.snapshot.Resolution;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.state.TableState;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks a commit's paths up on the coordinator that receives it, which leaves the sequencer only the newest runs to ask.
 * So that work scales with the coordinators, and each of them is in practice when its turn to sequence comes.
 *
 * <p>It decides nothing. Where it has no findings, or meets any trouble, the sequencer does it all. Thread-safe.
 */
final class Scout {
    private static final Logger LOG = LoggerFactory.getLogger(Scout.class);

    // What a message between coordinators has room for, beside a commit's actions and on its own.
    private static final long MAX_BYTES_WITH_ACTIONS = 256 << 10;
    private static final long MAX_BYTES_ALONE = 4 << 20;

    private final TableLog table;
    private final Storage storage;
    private final Predicate<RunId> isAtHand;

    Scout(TableLog table, Predicate<RunId> isAtHand) {
        this.table = table;
        this.storage = table.storage();
        this.isAtHand = isAtHand;
    }

    /** Asks only the runs that are at hand, so that a coordinator with a cold disk delays no commit. */
    @Nullable
    Findings ofCommit(Change change) {
        return attempt(MAX_BYTES_WITH_ACTIONS, () -> new Resolution(storage, change).findIn(storedRuns(isAtHand)));
    }

    /** Findings for a merge also vouch that its results share no path. */
    @Nullable
    Findings ofMerge(TableState state, Entry.MergeOpened merge) {
        return attempt(MAX_BYTES_ALONE, () -> {
            MergeObjects objects = new MergeObjects(storage, merge.id());
            Change change = objects.results(merge.tasks(), state.version());
            objects.requireDistinctPaths(change);
            Resolution resolution = new Resolution(storage, change);
            resolution.findIn(storedRuns(id -> true));
            // That took seconds, in which more runs came.
            return resolution.findIn(storedRuns(id -> true));
        });
    }

    private List<RunRef> storedRuns(Predicate<RunId> wanted) {
        return table.head().peek().files().refs().stream()
                .filter(run -> !run.isInline() && wanted.test(run.id()))
                .toList();
    }

    private @Nullable Findings attempt(long maxBytes, Supplier<Findings> search) {
        TableState state = table.head().peek();
        if (state.sequencerAddress().isEmpty() || table.head().leads(state)) {
            return null;
        }
        try {
            Findings findings = search.get();
            return findings.bytes() <= maxBytes ? findings : null;
        } catch (LedgerlineException e) {
            LOG.debug("Leaving the look-ups to the sequencer: {}", e.detail());
            return null;
        }
    }
}
