package dev.ledgerline.core.backup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.Origin;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.write.commit.KeySearch;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Writes the log of a recovered table, before any catalog record names it. It holds no version but its newest. Each step
 * may be repeated, by any number of processes at once. Not thread-safe.
 */
final class FirstSlots {
    private static final String OPERATION = "recover";
    private static final int TAKEOVERS = 3;

    private final TableLog table;
    private final Catalog catalog;

    FirstSlots(Store root, String name, Placement placement, Resources resources) {
        this.table = TableLog.open(root, Binding.unpublished(name, placement), resources);
        this.catalog = new Catalog(root, resources);
    }

    /** Reads the log, which may be empty. */
    TableState state() {
        return table.head().look();
    }

    long firstVersion() {
        TableState state = state();
        Origin origin = state.origin();
        return origin == null ? state.oldestVersion() : origin.firstVersion();
    }

    /** Whether it is known that nothing has been committed since the recovery. */
    static boolean isUntouched(TableState state) {
        Origin origin = state.origin();
        return state.identity() == null
                || (state.exists() && origin != null && state.version() == origin.firstVersion());
    }

    /**
     * Has the log stand at {@code least} or later, and returns its first version. Another process may publish it meanwhile.
     *
     * @param wanted the version to go to, if it stands before {@code least}
     */
    long reach(long least, long wanted, String tableId, TableImage image) {
        catalog.settleFormat();
        if (state().slot() < 0) {
            // A first term's names have no id, and after a store is set back, a recovery goes on in the same folder.
            table.takeover().beginVacant();
        }
        for (int takeovers = 1; ; takeovers++) {
            TableState seen = state();
            if (seen.identity() != null
                    && seen.version() >= least
                    && seen.sequencer() == null
                    && !seen.isCheckpointDue()) {
                return seen.oldestVersion();
            }
            try {
                table.takeover().attempt(seen, "");
                submit(draft -> draft.identity() == null
                        ? creation(tableId, image, wanted)
                        : draft.version() < least && isUntouched(draft) ? skip(draft, image, wanted) : List.of());
                TableState root = table.roots().write(table.head().current());
                submit(draft -> List.of(new Entry.Checkpointed(root.version(), root.slot())));
                table.takeover().standDown(Duration.ZERO);
                return root.oldestVersion();
            } catch (NotSequencerException e) {
                if (takeovers == TAKEOVERS) {
                    throw LedgerlineException.busy("Another coordinator is finishing this recovery. Try again.");
                }
            }
        }
    }

    private void submit(Proposal proposal) {
        table.sequencer().submit(proposal);
    }

    private List<Entry> creation(String tableId, TableImage image, long version) {
        long nowMillis = table.clock().latestMillis();
        return List.of(
                new Entry.FeaturesRequired(image.features()),
                new Entry.Created(
                        tableId,
                        image.definition(),
                        nowMillis,
                        KeySearch.mint(table.storage().platform())),
                new Entry.Recovered(version, image.keys(), image.receipts(), image.versionsWithSameColumns()),
                commit(version, nowMillis, new Change(image.files().refs(), List.of(), true, 0), image.epochs()));
    }

    private List<Entry> skip(TableState draft, TableImage image, long version) {
        return List.of(
                new Entry.Recovered(version, List.of(), List.of(), image.versionsWithSameColumns()),
                commit(version, Math.max(draft.timeMillis(), table.nowMillis()), Change.EMPTY, draft.epochs()));
    }

    private Entry commit(long version, long timeMillis, Change change, Map<String, Entry.Epoch> epochs) {
        String key = KeySearch.mint(table.storage().platform());
        return new Entry.Commit(
                version, timeMillis, OPERATION, null, null, change, List.of(), key, true, null, null, null, epochs);
    }
}
