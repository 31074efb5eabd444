package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.Origin;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.write.commit.KeySearch;
import org.jspecify.annotations.Nullable;

/** Looks for the merge that any attempt with one key has opened. Not thread-safe. */
public final class OpeningSearch {
    private final RunId attempt;
    private final KeySearch key;

    private final @Nullable KeySearch anyRequest;

    /** @param keyAlone as in {@link Entry.MergeOpened#key} */
    public OpeningSearch(Storage storage, RunId attempt, @Nullable String keyAlone) {
        this.anyRequest = keyAlone == null ? null : new KeySearch(storage, keyAlone);
        this.attempt = attempt;
        this.key = new KeySearch(storage, Entry.MergeOpened.keyOf(attempt));
    }

    void prepare(TableState state) {
        if (findIn(state) == null && anyRequest != null) {
            anyRequest.findIn(state.layout());
        }
    }

    /** For a state in which this request has opened no merge. */
    void requireUnusedIn(TableState state) {
        Receipt used = anyRequest == null ? null : anyRequest.findIn(state.layout());
        Origin origin = state.origin();
        if (used != null && origin != null && used.version() < origin.firstVersion()) {
            throw LedgerlineException.notFound(
                    "This Idempotency-Key opened a merge before the table was recovered, and that merge may have been committed."
                            + " Look at the table before you run it again under a new key.");
        } else if (used != null) {
            throw LedgerlineException.badRequest("This Idempotency-Key has opened a merge with another request."
                    + " Nothing was written. Give each merge a key of its own.");
        }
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
        return receipt == null ? null : receipt.mergeOf(attempt);
    }
}
