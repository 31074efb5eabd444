package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.snapshot.AbsentKeys;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a write that makes a version is told, whichever route it came by. In this order: the answer that its key
 * has; nothing, if the key may have been forgotten; the refusal that its key has; and only then the table's present
 * state. Not thread-safe.
 */
public final class WriteOutcome {
    /** Ends the refusal of a merge that lacks a result. */
    public static final String UNFINISHED_MERGE = "Nothing was written. Send the next try with a new Idempotency-Key.";

    private static final String OTHER_COLUMNS =
            "The table's columns have changed since the actions were read. Nothing was written.";

    private static final String KEY_USED = "This Idempotency-Key was used for version ";

    private final TableLog table;
    private final CommitRequest request;
    private final KeySearch key;
    private final KeyAbsence absence;
    private final LastingRefusal refusal;

    private long preparedMillis;
    private CommitResult result = CommitResult.at(0);

    WriteOutcome(TableLog table, CommitRequest request) {
        this.table = table;
        this.request = request;
        Sent sent = request.sent();
        this.key = new KeySearch(
                table.storage(),
                request.key(),
                sent != null && sent.isUndated() && sent.text() != null
                        ? LastingKeys.keyOf(request.key(), sent.text())
                        : null,
                0);
        this.absence = new KeyAbsence(table, request);
        this.refusal = new LastingRefusal(table.storage(), request);
    }

    /** The answer of a copy that has landed by {@code state}. That alone can be told without a sequencer. */
    public static Optional<CommitResult> ofLandedCopy(TableLog table, CommitRequest request, TableState state) {
        table.requireSame(state, request.tableId());
        WriteOutcome outcome = new WriteOutcome(table, request);
        Optional<CommitResult> answer =
                Optional.ofNullable(outcome.earlierIn(state)).map(outcome::answerFrom);
        answer.ifPresent(landed -> table.head().requireMilestoneOf(landed.version(), state));
        return answer;
    }

    /** Whether a refusal may only mean that the sender knows an older table, or older columns, than the sequencer. */
    public static boolean mayStemFromOldDefinition(LedgerlineException refusal) {
        return refusal.code() == ErrorCode.NOT_FOUND || refusal.detail().equals(OTHER_COLUMNS);
    }

    /** Whether a refusal says that the key's commit had other actions, which may only have been read by other columns. */
    public static boolean isKeyUsed(LedgerlineException refusal) {
        return refusal.detail().startsWith(KEY_USED);
    }

    /** Searches {@code runs} for every receipt that could decide the request, for another process. */
    public static List<AbsentKeys> keysAbsentFrom(KeyRuns runs, TableLog table, CommitRequest request) {
        return KeySearch.absentFrom(
                runs, new WriteOutcome(table, request).searches().toList(), table.storage());
    }

    void assume(@Nullable List<AbsentKeys> absent) {
        if (absent != null) {
            searches().forEach(search -> search.assume(absent));
        }
    }

    private Stream<KeySearch> searches() {
        return Stream.concat(Stream.of(key), refusal.searches());
    }

    /** Whether the answer needs no look at the actions. */
    boolean isDecidedIn(TableState state) {
        return !request.isFor(state) || earlierIn(state) != null || refusal.findIn(state) != null;
    }

    /** Another write may have taken the key after this one's had become a lasting key. */
    private @Nullable Receipt earlierIn(TableState state) {
        Receipt newest = key.findIn(state.layout());
        Sent sent = request.sent();
        return newest == null || sent == null || sent.hasTextOf(newest.outcome().sent())
                ? newest
                : Objects.requireNonNullElse(key.findLastingIn(state.layout()), newest);
    }

    /** For a state in which it is not decided. */
    void noteNewIn(TableState recent) {
        absence.noteIn(recent);
    }

    void notePrepared() {
        preparedMillis = table.clock().commitMillis();
    }

    /** @param anew given the time, returns entries that end with a commit or a skipped epoch, or throws a refusal */
    List<Entry> decide(TableState draft, LongFunction<List<Entry>> anew) {
        refusal.forget();
        table.requireSame(draft, request.tableId());
        Receipt earlier = earlierIn(draft);
        if (earlier != null) {
            result = answerFrom(earlier);
            return List.of();
        }
        absence.requireCertain();
        if (key.mayBeLost()) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The store has lost old keys of this table, so an earlier copy of this write may have landed unrecognised."
                            + " This one wrote nothing. If it is new, send it with the " + Position.HEADER
                            + " of any reply.");
        }
        if (request.write().schemaId() != null
                && request.write().schemaId() != draft.definition().schemaId()) {
            // No outcome yet: the sender reads the actions again.
            throw LedgerlineException.conflict(OTHER_COLUMNS, draft.version());
        }
        long timeMillis = Math.max(Math.max(table.nowMillis(), preparedMillis), draft.timeMillis());
        return refusal.decide(draft, timeMillis, () -> {
            List<Entry> entries = anew.apply(timeMillis);
            result = entries.get(entries.size() - 1) instanceof Entry.Commit commit
                    ? CommitResult.at(commit.version())
                    : new CommitResult(draft.version(), true);
            return entries;
        });
    }

    boolean isRefusal() {
        return refusal.isDecided();
    }

    /** Call it once the decision is durable. */
    CommitResult answer() {
        refusal.passOn();
        return result;
    }

    private CommitResult answerFrom(Receipt earlier) {
        if (request.write() instanceof Write.Stock || request.write().merge() != null) {
            // Its manifests or results may be gone by now, so a repeat is known by its key alone.
            return earlier.answer();
        }
        Sent sent = request.sent();
        CommitResult answer = earlier.answerTo(sent, request.change().digest());
        if (answer != null) {
            return answer;
        }
        String used = KEY_USED + earlier.version();
        // With a schemaId, the sender first reads the actions again, by the columns of that version.
        if (sent == null
                || request.write().schemaId() != null
                || sent.surelyDiffersFrom(earlier.outcome().sent())) {
            throw LedgerlineException.badRequest(
                    used + ", with other actions. Nothing was written. Give each commit a key of its own.");
        }
        throw new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                used + ", and the table cannot tell whether with these actions. This copy wrote nothing."
                        + " Look at that version before you delete any file.");
    }
}
