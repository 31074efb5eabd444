package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the refusal of a keyed request last. Its reason may pass, as when a restore brings a removed path back, and a
 * copy that was held up would then land after its sender had deleted the files. Not thread-safe.
 *
 * <p>The receipt is under a hash of the key, the conditions and the numbers of actions, so the key is still free for a
 * request with other conditions. That covers a copy in any spelling, and expires. An {@linkplain Sent#isUndated undated}
 * request gets a second receipt, which is kept for good and covers only its own text. Every restore gets that second one,
 * since its time or tag may come to stand for another version.
 *
 * <p>A commit that is unfit, or could not be read, gets a receipt that covers only its own text and options. So its writer
 * may mend it, and send it with the same key.
 */
final class LastingRefusal {
    /** Reasons quote paths, and a stream holds values of 4,096 bytes at most. */
    private static final int MAX_REASON_CHARS = 1300;

    private final String key;
    private final boolean isMerge;
    private final boolean isKeylessMerge;
    private final boolean hasAllResults;
    /** Null for a request that can have no other copy, and for one that could not be read. */
    private final @Nullable KeySearch search;

    private final boolean isUndated;
    /** A late copy of a restore or an alteration would undo what others have done since its refusal. */
    private final boolean keepsEveryCause;

    private final String textKey;
    /** Null unless the request is undated, or a restore. */
    private final @Nullable KeySearch ofText;

    private final String copyKey;
    /** Null unless it is a commit of actions with a client's key, and all its text has been seen. */
    private final @Nullable KeySearch ofCopy;

    /** That format hashed the token's role too, which can change between copies. */
    private final @Nullable KeySearch ofFormatThree;

    private volatile @Nullable LedgerlineException decided;

    LastingRefusal(Storage storage, CommitRequest request) {
        // A merge has a key of its own, and can stay open for longer than keys are kept.
        this.isMerge = request.write().merge() != null;
        this.isKeylessMerge = isMerge && request.options().idempotencyKey() == null;
        this.hasAllResults = request.write() instanceof Write.Merge;
        boolean mayHaveCopies = request.options().idempotencyKey() != null || request.checkedSlot() != null;
        boolean keyed = isMerge || (mayHaveCopies && !(request.write() instanceof Write.Objected));
        Sent sent = request.sent();
        this.isUndated = sent != null && sent.isUndated();
        this.keepsEveryCause = sent != null
                && !(request.write() instanceof Write.Import)
                && (request.isRestore() || request.write().alteration() != null);
        Long text = sent != null && ((keyed && isUndated) || request.isRestore()) ? sent.text() : null;
        Long restored = request.write() instanceof Write.Restore restore ? restore.version() : null;
        this.key = keyed ? keyOf(request, restored, "") : "";
        long firstSlot =
                request.write().merge() == null ? 0 : request.write().merge().bornSlot();
        // Logs of format 4 may also keep an undated request's first receipt for good, and have no second.
        boolean mayLast = isMerge || isUndated;
        this.search = keyed ? new KeySearch(storage, key, mayLast ? key : null, firstSlot) : null;
        this.textKey = text == null ? "" : KeySearch.hash(LastingKeys.keyOf(keyOf(request, null, ""), text));
        this.ofText = text == null ? null : new KeySearch(storage, textKey, isUndated ? textKey : null, 0);
        boolean hasActions =
                sent != null && sent.text() != null && !keepsEveryCause && !(request.write() instanceof Write.Import);
        this.copyKey = hasActions ? keyOfCopy(request, Objects.requireNonNull(sent)) : "";
        this.ofCopy = hasActions ? new KeySearch(storage, copyKey, isUndated ? copyKey : null, 0) : null;
        this.ofFormatThree = keyed && request.options().sender().onlyAppends()
                ? new KeySearch(storage, keyOf(request, restored, " append"))
                : null;
    }

    private static String keyOf(CommitRequest request, @Nullable Long restoredVersion, String role) {
        if (request.write() instanceof Write.Stock stock) {
            // One copy may have found its files and another not.
            return KeySearch.hash(
                    "refused:" + request.key() + " " + stock.append().baseVersion());
        }
        CommitOptions options = request.options();
        if (request.write().merge() != null) {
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
                restoredVersion,
                request.write().alteration(),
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

    private static String keyOfCopy(CommitRequest request, Sent sent) {
        CommitOptions options = request.options();
        byte[] meaning = Json.toBytes(Arrays.asList(
                request.key(),
                sent.text(),
                options.version(),
                options.readVersion(),
                options.where(),
                options.serializable(),
                options.app(),
                options.epoch(),
                options.fingerprint(),
                options.refuseRemoved(),
                options.byRow(),
                options.sender().knowsVectors(),
                // A handle that states none is given the newest, which differs between its copies.
                sent.schemaId() == Sent.ANY_SCHEMA ? null : options.schemaVersion()));
        return KeySearch.hash("unfit:" + new String(meaning, StandardCharsets.UTF_8));
    }

    /** Null unless the request has been refused by {@code state}. */
    @Nullable
    Receipt findIn(TableState state) {
        return searches()
                .map(one -> one.findIn(state.layout()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    Stream<KeySearch> searches() {
        return Stream.of(ofCopy, ofText, search, ofFormatThree).flatMap(Stream::ofNullable);
    }

    /** The entries of {@code decision}, or the one that records its refusal. */
    List<Entry> decide(TableState draft, long timeMillis, Supplier<List<Entry>> decision) {
        Receipt earlier = findIn(draft);
        if (earlier != null) {
            if (ofText == null || earlier.key().equals(textKey) || earlier.key().equals(copyKey)) {
                throw repeated(earlier, draft);
            }
            // Its sender is told the same, so this text too must never land.
            decided = repeated(earlier, draft);
            return List.of(
                    new Entry.Refused(textKey, earlier.refusal().cause(), reasonOf(earlier), timeMillis, isUndated));
        }
        try {
            return decision.get();
        } catch (LedgerlineException e) {
            Outcome.Cause cause = Outcome.Cause.withStatus(e.code().status());
            if (cause == null) {
                throw e;
            }
            String reason = storable(e.detail());
            List<Entry> receipts = new ArrayList<>();
            boolean coversAlike = keepsEveryCause || Outcome.Cause.lastsForCommits(e.code());
            if (coversAlike && search != null) {
                receipts.add(new Entry.Refused(key, cause, reason, timeMillis, isMerge));
            }
            if (coversAlike && ofText != null) {
                receipts.add(new Entry.Refused(textKey, cause, reason, timeMillis, isUndated));
            }
            if (receipts.isEmpty() && ofCopy != null) {
                receipts.add(new Entry.Refused(copyKey, cause, reason, timeMillis, isUndated));
            }
            if (receipts.isEmpty()) {
                throw e;
            }
            decided = e;
            return receipts;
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

    private static String reasonOf(Receipt earlier) {
        return Objects.requireNonNullElse(earlier.refusal().reason(), "Nothing was written.");
    }

    private LedgerlineException repeated(Receipt earlier, TableState draft) {
        if (isKeylessMerge && hasAllResults && reasonOf(earlier).endsWith(WriteOutcome.UNFINISHED_MERGE)) {
            return LedgerlineException.conflict(
                    "The merge now has all its results, but a commit without a key was refused while one was missing,"
                            + " and this may be a late copy of it. Nothing was written. Send it with an Idempotency-Key.",
                    draft.version());
        }
        ErrorCode code = earlier.refusal().cause().code();
        return new LedgerlineException(
                code,
                reasonOf(earlier)
                        + " A request like this one was refused at version " + earlier.version()
                        + (isKeylessMerge
                                ? ", and this may be a late copy of it. To try it anew, give it an Idempotency-Key."
                                : ", and their Idempotency-Key keeps that outcome. To try it anew, give it another key."),
                null,
                code == ErrorCode.CONFLICT ? draft.version() : null);
    }
}
