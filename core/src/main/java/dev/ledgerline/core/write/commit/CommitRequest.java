package dev.ledgerline.core.write.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeKey;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sort.Change;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A change on its way to the sequencer.
 *
 * @param key the hash of the idempotency key, which every commit has by now
 * @param sent null without a client's key
 * @param checkedSlot as of which it was too young for its key to have been forgotten
 */
public record CommitRequest(
        String tableId,
        Change change,
        CommitOptions options,
        String key,
        Write write,
        @Nullable Sent sent,
        @Nullable Long checkedSlot) {
    private static final int MAX_TEXT_LENGTH = 256;
    private static final Pattern FINGERPRINT = Pattern.compile("\\p{Graph}{1,64}");

    public static CommitRequest of(String tableId, Change change, CommitOptions options, Platform platform) {
        if (options.sender().onlyAppends() && !change.removes().isEmpty()) {
            throw new LedgerlineException(
                    ErrorCode.FORBIDDEN,
                    "A commit that removes files needs a token with the role 'write', and this one has 'append'.");
        }
        requireShort("operation", options.operation());
        requireShort("author", options.author());
        MergeKey.requireValid(options.mergeKey());
        requireShort("app", options.app());
        if ((options.app() == null) != (options.epoch() == null)) {
            throw LedgerlineException.badRequest("Give both app and epoch, or neither.");
        }
        if (options.fingerprint() != null
                && (options.epoch() == null
                        || !FINGERPRINT.matcher(options.fingerprint()).matches())) {
            throw LedgerlineException.badRequest(
                    "A fingerprint goes with an epoch, and is 1 to 64 visible ASCII characters.");
        }
        if (options.readVersion() == null && (options.where() != null || options.serializable())) {
            throw LedgerlineException.badRequest(
                    "A commit's where and isolation describe a read, so give its readVersion too.");
        }
        return new CommitRequest(
                tableId, change, options, keyOf(options, platform), new Write.Handle(null), null, null);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static CommitRequest from(CommitMessage message) {
        return message.toRequest();
    }

    @JsonValue
    CommitMessage toMessage() {
        return CommitMessage.of(this);
    }

    public static String keyOf(CommitOptions options, Platform platform) {
        return KeySearch.hashOrMint("client", options.idempotencyKey(), platform);
    }

    public static CommitRequest ofMerge(String tableId, Change change, CommitOptions options, RunId merge) {
        return new CommitRequest(tableId, change, options, keyOfMerge(merge), new Write.Merge(merge), null, null);
    }

    public static String keyOfMerge(RunId merge) {
        return KeySearch.hash("merge:" + merge);
    }

    /** Also refuses text that has no UTF-8, as when it was cut in the middle of an emoji. */
    public static void requireShort(String what, @Nullable String text) {
        if (text != null && text.length() > MAX_TEXT_LENGTH) {
            throw LedgerlineException.tooLarge("The " + what + " has more than " + MAX_TEXT_LENGTH + " characters.");
        }
        if (text != null && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw LedgerlineException.badRequest("The " + what + " holds half a character (an unpaired surrogate).");
        }
    }

    public CommitRequest checkedAt(long slot) {
        return new CommitRequest(tableId, change, options, key, write, sent, slot);
    }

    /** The same without what only a sequencer can check, and without a look for its files. */
    CommitRequest forRehearsal() {
        return new CommitRequest(tableId, change, options, key, write, sent, null).withFilesSeen();
    }

    public CommitRequest sentAs(Sent how) {
        return options.idempotencyKey() == null
                ? this
                : new CommitRequest(tableId, change, options, key, write, how, checkedSlot);
    }

    CommitRequest withFilesSeen() {
        CommitOptions seen = options.withSender(options.sender().havingSeenFiles(true));
        return new CommitRequest(tableId, change, seen, key, write, sent, checkedSlot);
    }

    private CommitRequest as(Write kind, Change actions) {
        return new CommitRequest(tableId, actions, options, key, kind, sent, null);
    }

    /** For a change that {@link Handles#accept} has made of {@code handle}. */
    public CommitRequest fromHandle(Change handle) {
        List<RunId> inline = handle.inlineIds();
        return as(new Write.Handle(inline.isEmpty() ? null : inline), change);
    }

    /** The same without its actions. It gets {@code refusal}, unless it is a repeat. */
    public CommitRequest objecting(LedgerlineException refusal) {
        return objecting(refusal, false);
    }

    /** The same for a restore whose number, time or tag stands for no version. */
    public CommitRequest objectingToRestore(LedgerlineException refusal) {
        return objecting(refusal, true);
    }

    boolean isRestore() {
        return write instanceof Write.Restore
                || (write instanceof Write.Objected objected
                        && objected.objection().isToRestore());
    }

    private CommitRequest objecting(LedgerlineException refusal, boolean isToRestore) {
        Objection reason = new Objection(refusal.code(), refusal.detail(), isToRestore);
        return as(
                new Write.Objected(reason, write.merge(), write.schemaId()),
                new Change(List.of(), List.of(), false, change.digest()));
    }

    public CommitRequest fromStockWriter(StockAppend append) {
        requireShort(
                "name of the stream",
                append.progress() == null ? null : append.progress().app());
        return as(new Write.Stock(append), change);
    }

    public CommitRequest importing() {
        return as(new Write.Import(write.alteration()), change);
    }

    public CommitRequest readBySchema(int id) {
        return as(new Write.Lines(id), change);
    }

    public CommitRequest altering(TableChange how) {
        long digest = digestOf(new String(Json.toBytes(how), StandardCharsets.UTF_8));
        return as(new Write.Alter(how), new Change(List.of(), List.of(), false, digest));
    }

    /** The sequencer works the actions out, and a repeat would have others, so the digest is of the version. */
    public CommitRequest restoring(long version) {
        return as(new Write.Restore(version), new Change(List.of(), List.of(), true, digestOf("restore " + version)));
    }

    boolean isFor(TableState state) {
        return state.exists() && state.id().equals(tableId);
    }

    /** Refuses the request if it asks for another version than the one after {@code draft}. */
    void requireNext(TableState draft) {
        Long wanted = options.version();
        if (wanted != null && wanted != draft.version() + 1) {
            throw LedgerlineException.conflict(
                    "The next version is " + (draft.version() + 1) + ", not " + wanted + ". Nothing was written.",
                    draft.version());
        }
    }

    /** Refuses a packer's request if a writer that it does not know of may be using its files. */
    void requireUndisturbing(TableState draft) {
        List<String> known = options.besideMerges();
        if (known == null) {
            return;
        }
        boolean isHeld = !draft.upkeep().holds().isEmpty();
        if (isHeld
                || !draft.merges().stream()
                        .allMatch(merge -> known.contains(merge.id().toString()))) {
            throw LedgerlineException.conflict(
                    (isHeld
                                    ? "A writer holds the table's files."
                                    : "Another merge has opened, which may have planned these files.")
                            + " Nothing was written.",
                    draft.version());
        }
    }

    /** What the history calls it. */
    String operation(boolean hasVectors) {
        if (options.operation() != null) {
            return options.operation();
        } else if (write.kind() != CommitKind.COMMIT) {
            return write.kind().toString();
        }
        return change.removes().isEmpty() && !hasVectors ? "append" : "commit";
    }

    public static long digestOf(String meaning) {
        return HexFormat.fromHexDigitsToLong(KeySearch.hash(meaning), 0, 16);
    }
}
