package dev.ledgerline.core.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the refusal of a keyed request last. Its reason may pass, as when a restore brings a removed path back, and a
 * copy that was held up would then land after its sender had deleted the files. Not thread-safe.
 *
 * <p>The receipt is under a hash of the key, the conditions and the numbers of actions, so the key is still free for a
 * request with other conditions.
 */
final class LastingRefusal {
    /** Those that rest on the table's state. */
    private static final Set<ErrorCode> MAY_PASS =
            Set.of(ErrorCode.CONFLICT, ErrorCode.VERSION_EXPIRED, ErrorCode.TOO_LARGE);

    private final String key;
    /** Null without a client's key, since nobody can then repeat the request. */
    private final @Nullable KeySearch search;

    private volatile @Nullable LedgerlineException decided;

    private volatile String reason = "Nothing was written.";

    LastingRefusal(Storage storage, CommitRequest request) {
        boolean keyed = request.options().idempotencyKey() != null;
        this.key = keyed ? keyOf(request) : "";
        this.search = keyed ? new KeySearch(storage, key) : null;
    }

    private static String keyOf(CommitRequest request) {
        CommitOptions options = request.options();
        byte[] meaning = Json.toBytes(Arrays.asList(
                request.key(),
                // Not the digest of actions, which changes if the table gains a column that their statistics name.
                request.change().addCount(),
                request.change().removeCount(),
                request.restoredVersion(),
                request.alteration(),
                options.version(),
                options.readVersion(),
                options.where(),
                options.serializable(),
                options.app(),
                options.epoch(),
                options.refuseRemoved()));
        return KeySearch.hash("refused:" + new String(meaning, StandardCharsets.UTF_8));
    }

    /** Null unless the request has been refused by {@code state}. */
    @Nullable
    Receipt findIn(TableState state) {
        return search == null ? null : search.findIn(state.layout());
    }

    boolean isExpiryIn(TableState state) {
        Receipt earlier = findIn(state);
        return earlier != null && earlier.digest() == ErrorCode.VERSION_EXPIRED.status();
    }

    /** The receipt keeps only the code, so a repeat is told why the request would be refused now. */
    void explainBy(LedgerlineException present) {
        reason = present.detail();
    }

    /** The entries of {@code decision}, or the one that records its refusal. */
    List<Entry> decide(TableState draft, long timeMillis, Supplier<List<Entry>> decision) {
        Receipt earlier = findIn(draft);
        if (earlier != null) {
            throw repeated(earlier, draft);
        }
        try {
            return decision.get();
        } catch (LedgerlineException e) {
            if (search == null || !MAY_PASS.contains(e.code())) {
                throw e;
            }
            decided = e;
            return List.of(new Entry.EpochSkipped(new Receipt(key, e.code().status(), draft.version(), timeMillis)));
        }
    }

    /** For a new draft, which may decide otherwise. */
    void forget() {
        decided = null;
    }

    boolean isDecided() {
        return decided != null;
    }

    /** Call it once the decision is durable. */
    void passOn() {
        if (decided != null) {
            throw decided;
        }
    }

    private LedgerlineException repeated(Receipt earlier, TableState draft) {
        ErrorCode code = MAY_PASS.stream()
                .filter(known -> known.status() == earlier.digest())
                .findFirst()
                .orElseThrow();
        return new LedgerlineException(
                code,
                "A request like this one was refused at version " + earlier.version()
                        + ", and their Idempotency-Key keeps that"
                        + " outcome. " + reason + " To try it anew, give it another key.",
                null,
                code == ErrorCode.CONFLICT ? draft.version() : null);
    }
}
