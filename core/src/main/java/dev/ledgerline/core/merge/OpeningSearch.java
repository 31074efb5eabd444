package dev.ledgerline.core.merge;

import dev.ledgerline.core.commit.KeySearch;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import org.jspecify.annotations.Nullable;

/** Looks for the merge that any attempt with one key has opened. Not thread-safe. */
public final class OpeningSearch {
    private final RunId attempt;
    private final KeySearch key;

    public OpeningSearch(Storage storage, RunId attempt) {
        this.attempt = attempt;
        this.key = new KeySearch(storage, Entry.MergeOpened.keyOf(attempt));
    }

    /** The merge's id, even if it has ended, or null. */
    public @Nullable RunId findIn(TableState state) {
        // A merge can stay open for longer than its key is kept.
        for (Entry.MergeOpened merge : state.merges()) {
            if (merge.id().low() == attempt.low()) {
                return merge.id();
            }
        }
        Receipt receipt = key.findIn(state.layout());
        return receipt == null ? null : new RunId(receipt.mergeSlot(), attempt.high(), attempt.low());
    }
}
