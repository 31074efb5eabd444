package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a version with exactly the files and epochs of an earlier one. Its actions hold only for the version that they
 * were worked out for, so it catches up with the log until nothing has come between, in the end behind the
 * {@link CommitGate}. Not thread-safe.
 */
final class Restore implements Proposal {
    /** Commits are held back once a step takes less than this, or steps have stopped getting shorter. */
    private static final Duration SHORT_STEP = Duration.ofMillis(100);

    private static final int MOST_OPEN_STEPS = 4;
    private static final Duration SHORTEST_HOLD = Duration.ofSeconds(1);
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

    private final TableLog table;
    private final Platform platform;
    private final CommitGate gate;
    private final CommitRequest request;
    private final long restored;
    private final WriteOutcome outcome;
    private final LostFiles lostFiles;
    private final LostImports lostImports;

    private @Nullable Undo undo;
    /** Held back until the key has been looked for in the newest state, since this may be a repeat. */
    private @Nullable LedgerlineException expired;

    private Map<String, Entry.Epoch> epochs = Map.of();
    private @Nullable TableDefinition restoredDefinition;
    private List<Rows> killed = List.of();
    private Snapshot searched = Snapshot.EMPTY;
    private Duration lastStep = Duration.ZERO;
    private int openSteps;

    Restore(TableLog table, CommitGate gate, CommitRequest request, long restored) {
        this.table = table;
        this.platform = table.storage().platform();
        this.gate = gate;
        this.request = request;
        this.restored = restored;
        this.outcome = new WriteOutcome(table, request);
        this.lostFiles = new LostFiles(table, restored);
        this.lostImports = new LostImports(table);
    }

    /** Returns the answer that the request has, now or from before. */
    CommitResult run() {
        try {
            table.sequencer().submit(this);
            return outcome.answer();
        } finally {
            gate.open(this);
            if (undo != null) {
                undo.close();
            }
        }
    }

    @Override
    public void prepare(TableState recent) {
        if (isDecided(recent)) {
            return;
        }
        outcome.noteNewIn(recent);
        if (undo == null) {
            if (hasExpired(recent)) {
                return;
            }
            TableState target = table.at(recent, restored);
            epochs = target.epochs();
            restoredDefinition = target.definition();
            undo = new Undo(table, target);
        } else {
            while (lastStep.compareTo(SHORT_STEP) > 0 && openSteps++ < MOST_OPEN_STEPS) {
                catchUp(undo);
            }
            Duration wanted = SHORTEST_HOLD.plus(lastStep.multipliedBy(2));
            gate.close(this, wanted.compareTo(LONGEST_HOLD) < 0 ? wanted : LONGEST_HOLD);
        }
        catchUp(undo);
        outcome.notePrepared();
    }

    private boolean hasExpired(TableState recent) {
        try {
            table.versions().requireRetained(recent, restored);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            expired = e;
        }
        return expired != null;
    }

    private void catchUp(Undo actions) {
        long startNanos = platform.nanoTime();
        TableState head = table.head().peek();
        if (!isDecided(head)) {
            actions.advance(head);
            searched = head.files();
            killed = actions.killedIn(searched);
            expired = lossAmong(actions, head);
        }
        lastStep = Duration.ofNanos(platform.nanoTime() - startNanos);
    }

    private @Nullable LedgerlineException lossAmong(Undo actions, TableState head) {
        String imported = lostImports.anyIn(actions.adds(), head);
        if (imported != null) {
            return new LedgerlineException(
                    ErrorCode.VERSION_EXPIRED,
                    "Version " + restored + " cannot be restored: its imported file " + imported
                            + " is gone, or lacks the"
                            + " link or copy that this table keeps of each. Nothing was written. Restore another version.");
        }
        String lost = lostFiles.anyIn(actions.adds(), head);
        return lost == null
                ? null
                : new LedgerlineException(
                        ErrorCode.VERSION_EXPIRED,
                        "Version " + restored + " cannot be restored: its file " + lost + " is no longer in the"
                                + " table's folder. Nothing was written. Restore another version, or put the file back.");
    }

    /** Whether the answer needs no actions: it is a repeat, or a refusal. */
    private boolean isDecided(TableState state) {
        return expired != null
                || outcome.isDecidedIn(state)
                || restored < state.oldestVersion()
                || restored > state.version();
    }

    @Override
    public boolean isPreparedFor(TableState draft) {
        return isDecided(draft)
                || (undo != null
                        && undo.version() == draft.version()
                        && knowsKilledIn(draft)
                        && lostImports.hasLookedBy(draft));
    }

    /** A compaction or a fill of keys may have moved the rows since. */
    private boolean knowsKilledIn(TableState draft) {
        return killed.stream().allMatch(rows -> {
            LiveRun now = draft.files().find(rows.run());
            return now != null
                    && now.liveRows()
                            == Objects.requireNonNull(searched.find(rows.run())).liveRows();
        });
    }

    @Override
    public List<Entry> decide(TableState draft) {
        return outcome.decide(draft, timeMillis -> List.of(commitAfter(draft, timeMillis)));
    }

    private Entry.Commit commitAfter(TableState draft, long timeMillis) {
        // This also keeps it from adding a claimed path, since a claim ends every version that lists one.
        Versions.requireReplayable(draft, restored);
        Versions.requireUnerased(draft, restored);
        if (expired != null) {
            throw expired;
        }
        request.requireNext(draft);
        if (undo == null || undo.version() != draft.version() || !lostImports.hasLookedBy(draft)) {
            throw LedgerlineException.conflict(
                    "Other commits kept overtaking the restore. Nothing was written. Try again with a new key, or pause the writers.",
                    draft.version());
        }
        CharPadding.requireRestorable(Objects.requireNonNull(restoredDefinition), draft.definition());
        Change change =
                new Change(undo.adds(), undo.removes(), true, request.change().digest());
        change.runs().forEach(run -> TableLog.requireFresh(draft, run.id().bornSlot()));
        List<Rows> ended = knowsKilledIn(draft) ? killed : undo.killedIn(draft.files());
        long revived = change.addCount() + change.removeCount() - Rows.count(ended);
        return new Entry.Commit(
                draft.version() + 1,
                timeMillis,
                request.operation(false),
                request.options().author(),
                request.options().sender().token(),
                change,
                ended,
                request.key(),
                true,
                null,
                null,
                null,
                epochs.equals(draft.epochs()) ? null : epochs,
                null,
                null,
                request.write().kind(),
                new Entry.Effect(revived, 0, 0, 0),
                request.sent(),
                null,
                null);
    }
}
