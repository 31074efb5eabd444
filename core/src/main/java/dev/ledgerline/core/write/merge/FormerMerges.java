package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotSearch;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds by its key a merge that was opened in format 1, and has been committed. That format kept no receipt of an
 * opening, but the name of the merge's plan ends in the digest of its key and request.
 */
public final class FormerMerges {
    private static final int NAMES_AT_ONCE = 1000;
    private static final int BYTES_PER_ID = 48;

    private record CacheKey(Store store, String tableId) {}

    private FormerMerges() {}

    /** The merge with the key and request from which the id {@code attempt} was made, or null. */
    public static @Nullable RunId findCommitted(TableLog table, TableState state, RunId attempt) {
        if (!Objects.requireNonNull(state.identity()).mayBeOfFormatOne()) {
            return null;
        }
        // Format 1 writes no more, so one search serves for good.
        List<RunId> planned = table.storage()
                .resources()
                .cache()
                .getShared(
                        new CacheKey(table.storage().store(), state.id()),
                        () -> planned(table, state),
                        ids -> (long) BYTES_PER_ID * ids.size());
        return planned.stream()
                .filter(id -> id.low() == attempt.low() && MergeTracker.versionOf(table, state, id) != null)
                .findFirst()
                .orElse(null);
    }

    /** The merges planned within the life of a key. None if format 1 had ended before that. */
    private static List<RunId> planned(TableLog table, TableState state) {
        Store store = table.storage().store();
        long first = table.versions().kept(state).firstSlot();
        long cutoffMillis = table.clock().earliestMillis()
                - state.definition().keyRetention().toMillis();
        long fromSlot = state.createdSlot();
        try {
            long young = SlotSearch.firstReaching(table.log(), first, state.slot(), Slot::timeMillis, cutoffMillis);
            byte[] slot = young > state.slot() ? null : store.read(table.log().nameOf(young));
            if (young > state.slot() || (slot != null && Envelope.formatOf(slot) > 1)) {
                return List.of();
            }
            // A merge is named after the slot before its opening.
            fromSlot = young > first ? young - 1 : fromSlot;
        } catch (CorruptException e) {
            // The search only shortens the listing.
        }
        String from = new RunId(fromSlot, 0, 0).objectName("");
        return Listing.of(store, RunId.FOLDER, from, NAMES_AT_ONCE, NAMES_AT_ONCE)
                .filter(name -> name.endsWith("." + MergeObjects.PLAN))
                .map(RunId::ofObject)
                .filter(Objects::nonNull)
                .toList();
    }
}
