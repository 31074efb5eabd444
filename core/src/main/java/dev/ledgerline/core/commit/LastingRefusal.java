package dev.ledgerline.core.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
    /** Reasons quote paths, and a stream holds values of 4,096 bytes at most. */
    private static final int MAX_REASON_CHARS = 1300;

    private final String key;
    private final boolean isUndated;
    /** Null for a request that can have no other copy, and for one that could not be read. */
    private final @Nullable KeySearch search;

    /** That format hashed the token's role too, which can change between copies. */
    private final @Nullable KeySearch ofFormatThree;

    private volatile @Nullable LedgerlineException decided;

    LastingRefusal(Storage storage, CommitRequest request) {
        // A merge has a key of its own, and can stay open for longer than keys are kept.
        boolean isMerge = request.merge() != null;
        boolean mayHaveCopies = request.options().idempotencyKey() != null || request.checkedSlot() != null;
        boolean keyed = isMerge || (mayHaveCopies && request.objection() == null);
        this.isUndated = isMerge || (request.sent() != null && request.sent().isUndated());
        this.key = keyed ? keyOf(request, "") : "";
        long firstSlot = request.merge() == null ? 0 : request.merge().bornSlot();
        this.search = keyed ? new KeySearch(storage, key, isUndated ? key : null, firstSlot) : null;
        this.ofFormatThree = keyed && request.options().sender().onlyAppends()
                ? new KeySearch(storage, keyOf(request, " append"))
                : null;
    }

    private static String keyOf(CommitRequest request, String role) {
        if (request.stock() != null) {
            // One copy may have found its files and another not.
            return KeySearch.hash(
                    "refused:" + request.key() + " " + request.stock().baseVersion());
        }
        CommitOptions options = request.options();
        if (request.merge() != null) {
            return KeySearch.hash("refused:"
                    + Arrays.asList(
                            request.key(),
                            options.byRow(),
                            options.sender().knowsVectors(),
                            options.storedAfter(),
                            options.idempotencyKey()));
        }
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
                options.fingerprint() == null ? options.epoch() : options.epoch() + " " + options.fingerprint(),
                options.refuseRemoved()));
        return KeySearch.hash(
                "refused:" + new String(meaning, StandardCharsets.UTF_8) + Objects.toString(options.besideMerges(), "")
                        + role
                        + (options.schemaVersion() == null ? "" : " stated"));
    }

    /** Null unless the request has been refused by {@code state}. */
    @Nullable
    Receipt findIn(TableState state) {
        Receipt found = search == null ? null : search.findIn(state.layout());
        return found == null && ofFormatThree != null ? ofFormatThree.findIn(state.layout()) : found;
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
            Outcome.Cause cause = Outcome.Cause.withStatus(e.code().status());
            if (search == null || cause == null) {
                throw e;
            }
            decided = e;
            return List.of(new Entry.Refused(key, cause, storable(e.detail()), timeMillis, isUndated));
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

    /** Cut short, and without half characters. */
    private static String storable(String reason) {
        String cut = reason.length() <= MAX_REASON_CHARS ? reason : reason.substring(0, MAX_REASON_CHARS) + "...";
        return new String(cut.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }

    private static LedgerlineException repeated(Receipt earlier, TableState draft) {
        Outcome.Refused refusal = earlier.refusal();
        ErrorCode code = refusal.cause().code();
        return new LedgerlineException(
                code,
                Objects.requireNonNullElse(refusal.reason(), "Nothing was written.")
                        + " A request like this one was refused at version " + earlier.version()
                        + ", and their Idempotency-Key keeps that outcome. To try it anew, give it another key.",
                null,
                code == ErrorCode.CONFLICT ? draft.version() : null);
    }
}
