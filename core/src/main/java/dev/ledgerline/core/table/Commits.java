package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.commit.CommitRequest;
import dev.ledgerline.core.commit.KeySearch;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.prefetch.IndexAhead;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.state.TableState;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Puts together the requests that make a version, and sends them to the sequencer. Thread-safe. */
final class Commits {
    /** Background work pauses for commits up to this size. */
    private static final int URGENT_ACTIONS = 256;
    /** Up to here, parsing takes about a millisecond. */
    private static final int SHORT_BODY_BYTES = 128 << 10;

    /** These mean that nothing was written, and may come from an old definition. */
    private static final Set<ErrorCode> REFUSALS =
            Set.of(ErrorCode.BAD_REQUEST, ErrorCode.NOT_FOUND, ErrorCode.CONFLICT);

    private final TableLog table;
    private final TablePin pin;
    private final Storage storage;
    private final Planner planner;
    private final Router router;
    private final EarlyLookup earlyLookup;

    Commits(TableLog table, Planner planner, EarlyLookup earlyLookup, Router router) {
        this.table = table;
        this.pin = Objects.requireNonNull(table.pin());
        this.storage = table.storage();
        this.planner = planner;
        this.router = router;
        this.earlyLookup = earlyLookup;
    }

    ChangeBuilder newChange(TableState state) {
        return new ChangeBuilder(state.definition(), storage.runs(), state.slot(), storage.resources());
    }

    CommitResult commit(Change change, CommitOptions options) {
        TableState known = table.head().peek();
        TableState state = known.exists() && known.id().equals(pin.id()) ? known : table.current();
        return send(state, CommitRequest.of(state.id(), change, options, storage.platform()))
                .finish();
    }

    /** The lines are read by the columns that this process knows of, and again if the sequencer knows better. */
    Pending<CommitResult> commitLines(byte[] lines, int length, CommitOptions options) {
        TableState known = table.head().peek();
        if (!known.exists() || !pin.allows(known.id())) {
            return Pending.done(commit(read(table.current(), lines, length), options));
        }
        return Pending.begin(() -> {
                    CommitRequest request =
                            CommitRequest.of(known.id(), read(known, lines, length), options, storage.platform());
                    return send(
                            known,
                            request.readByColumns(known.definition().schema().size()));
                })
                .map(result -> {
                    pin.require(known.id());
                    return result;
                })
                .recovering(LedgerlineException.class, e -> {
                    if (!REFUSALS.contains(e.code())) {
                        throw e;
                    }
                    TableState newest = table.current();
                    if (Objects.equals(newest.identity(), known.identity())) {
                        throw e;
                    }
                    return commit(read(newest, lines, length), options);
                });
    }

    private Change read(TableState state, byte[] lines, int length) {
        Supplier<Change> parse = () -> {
            try (ChangeBuilder builder = newChange(state)) {
                builder.feed(lines, 0, length);
                return builder.finish();
            }
        };
        return length <= SHORT_BODY_BYTES ? storage.resources().cores().inTurn(parse) : parse.get();
    }

    private Pending<CommitResult> send(TableState state, CommitRequest commit) {
        Change change = commit.change();
        IndexAhead.ahead(storage, planner, state, change.adds());
        boolean isSmall = change.addCount() + change.removeCount() <= URGENT_ACTIONS;
        try (Cores.Urgent unused = isSmall ? storage.resources().cores().urgent() : null) {
            return router.begin(new Request.Commit(commit, earlyLookup.ofCommit(change)))
                    .map(answer -> new CommitResult(answer.number(), answer.skipped()));
        }
    }

    long adopt(Change change, CommitOptions options) {
        CommitRequest request = CommitRequest.of(table.current().id(), change, options, storage.platform());
        return router.send(new Request.Commit(request.importing()));
    }

    long alter(TableChange change, CommitOptions options) {
        if (change.addColumns().isEmpty() && change.retention() == null) {
            throw LedgerlineException.badRequest("Give columns to add, a retention, or both.");
        }
        CommitRequest request = CommitRequest.of(table.current().id(), Change.EMPTY, options, storage.platform());
        return router.send(new Request.Commit(request.altering(change)));
    }

    long restore(TableState head, long version, CommitOptions options) {
        CommitRequest request = CommitRequest.of(head.id(), Change.EMPTY, options, storage.platform())
                .restoring(version);
        // A repeat gets its answer even if the version has expired since.
        Receipt earlier = new KeySearch(storage, request.key()).findIn(head.layout());
        if (earlier != null) {
            return request.resultFrom(earlier).version();
        }
        // Only the sequencer may refuse it, since a first copy can be in a slot that is not yet confirmed.
        return router.send(new Request.Commit(request));
    }
}
