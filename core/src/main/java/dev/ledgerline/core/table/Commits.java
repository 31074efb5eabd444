package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.commit.CommitRequest;
import dev.ledgerline.core.commit.Handles;
import dev.ledgerline.core.commit.StockAppend;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.prefetch.IndexAhead;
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
    private final Repeats repeats;
    private final MisplacedFiles misplaced;

    Commits(
            TableLog table,
            Planner planner,
            EarlyLookup earlyLookup,
            Router router,
            Recovery recovery,
            MisplacedFiles misplaced) {
        this.misplaced = misplaced;
        this.table = table;
        this.pin = Objects.requireNonNull(table.pin());
        this.storage = table.storage();
        this.planner = planner;
        this.router = router;
        this.earlyLookup = earlyLookup;
        this.repeats = new Repeats(table, recovery);
    }

    ChangeBuilder newChange(TableState head, CommitOptions options) {
        return newChange(head, repeats.schemaFor(head, options));
    }

    private ChangeBuilder newChange(TableState state, ActionSchema schema) {
        return new ChangeBuilder(schema, storage.runs(), state.slot(), storage.resources());
    }

    /** A repeat needs only the digest in the handle, and cleanup may have deleted its runs. */
    CommitResult commitHandle(byte[] handle, CommitOptions options) {
        Change change;
        long checkedVersion;
        try {
            TableState checked = table.current();
            checkedVersion = checked.version();
            change = Handles.accept(storage, checked, handle);
        } catch (LedgerlineException e) {
            TableState head = table.current();
            Receipt earlier = repeats.find(head, options);
            if (earlier == null) {
                throw e;
            }
            return CommitRequest.of(head.id(), Change.fromBytes(handle), options, storage.platform())
                    .resultFrom(earlier);
        }
        // Runs know columns by their keys, which mean the same in every schema.
        return commit(change, options.schemaVersion() == null ? options.withSchemaVersion(checkedVersion) : options);
    }

    CommitResult commit(Change change, CommitOptions options) {
        TableState state = pinnedState();
        return send(state, CommitRequest.of(state.id(), change, options, storage.platform()))
                .finish();
    }

    /**
     * Any refusal, even by {@code files}, goes through the log. So it ends in {@link StockAppend#FINAL} only if no copy has
     * landed or ever will, and a repeat of one that landed succeeds whatever has become of its files.
     */
    CommitResult appendStock(Supplier<Change> files, CommitOptions options, StockAppend append) {
        try {
            return sendStock(files.get(), options, append);
        } catch (LedgerlineException refusal) {
            if (refusal.code().status() >= 500) {
                throw refusal;
            }
            try {
                return sendStock(Change.EMPTY, options, append.objecting(refusal.detail()));
            } catch (LedgerlineException decided) {
                throw Outcome.Cause.withStatus(decided.code().status()) == null ? decided : asFinal(refusal, append);
            }
        }
    }

    private CommitResult sendStock(Change change, CommitOptions options, StockAppend append) {
        TableState state = pinnedState();
        CommitRequest request =
                CommitRequest.of(state.id(), change, options.withRefuseRemoved(true), storage.platform());
        return send(state, request.fromStockWriter(append)).finish();
    }

    private LedgerlineException asFinal(LedgerlineException refusal, StockAppend append) {
        long base = append.baseVersion();
        return repeats.keepsKeysSince(base)
                ? new LedgerlineException(refusal.code(), refusal.detail() + " " + StockAppend.FINAL, refusal)
                : new LedgerlineException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        refusal.detail() + " The table has forgotten keys since version " + base
                                + ", which the writer read, so an earlier copy may have landed. Keep the files.",
                        refusal);
    }

    private TableState pinnedState() {
        TableState known = table.head().peek();
        return known.exists() && known.id().equals(pin.id()) ? known : table.current();
    }

    /** The lines are read by the columns that this process knows of, and again if the sequencer knows better. */
    Pending<CommitResult> commitLines(byte[] lines, int length, CommitOptions options) {
        TableState known = table.head().peek();
        if (!known.exists() || !pin.allows(known.id()) || Repeats.statesOtherColumns(known, options)) {
            return Pending.done(commitAt(table.current(), lines, length, options));
        }
        return Pending.begin(() -> {
                    CommitRequest request = CommitRequest.of(
                            known.id(),
                            read(
                                    known,
                                    Repeats.asStated(ActionSchema.of(known.definition()), options.schemaVersion()),
                                    lines,
                                    length),
                            options,
                            storage.platform());
                    return send(known, request.readBySchema(known.definition().schemaId()));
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
                    if (Objects.equals(newest.identity(), known.identity()) && repeats.find(newest, options) == null) {
                        throw e;
                    }
                    return commitAt(newest, lines, length, options);
                });
    }

    private CommitResult commitAt(TableState head, byte[] lines, int length, CommitOptions options) {
        return commit(read(head, repeats.schemaFor(head, options), lines, length), options);
    }

    private Change read(TableState state, ActionSchema schema, byte[] lines, int length) {
        Supplier<Change> parse = () -> {
            try (ChangeBuilder builder = newChange(state, schema)) {
                builder.feed(lines, 0, length);
                return builder.finish();
            }
        };
        return length <= SHORT_BODY_BYTES ? storage.resources().cores().inTurn(parse) : parse.get();
    }

    private Pending<CommitResult> send(TableState state, CommitRequest commit) {
        Change change = commit.change();
        requirePlaced(commit);
        IndexAhead.ahead(storage, planner, state, change.adds());
        return router.begin(new Request.Commit(commit, earlyLookup.ofCommit(change)), ageCheck(commit), pin)
                .map(answer -> new CommitResult(answer.number(), answer.skipped()))
                .recovering(LedgerlineException.class, e -> unlessRepeated(commit, e));
    }

    /** A repeat gets its first answer, wherever its files lie by now. A recovered table has the keys of its backup. */
    private void requirePlaced(CommitRequest commit) {
        try {
            misplaced.requireNone(commit.change(), pin.isGiven());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.BAD_REQUEST || !isRepeat(commit.options(), table.current())) {
                throw e;
            }
        }
    }

    /** By its key, or by its epoch. */
    private boolean isRepeat(CommitOptions options, TableState head) {
        Long last = options.app() == null ? null : head.epochNumbers().get(options.app());
        Long epoch = options.epoch();
        return (last != null && epoch != null && epoch <= last) || repeats.find(head, options) != null;
    }

    /** The sequencer takes a repeat for other actions if it was read by more columns than the first copy. */
    private CommitResult unlessRepeated(CommitRequest commit, LedgerlineException refusal) {
        if (refusal.code() == ErrorCode.BAD_REQUEST && commit.options().idempotencyKey() != null) {
            TableState head = table.current();
            Receipt earlier = repeats.find(head, commit.options());
            CommitResult result = earlier == null ? null : repeats.answerByFewerColumns(head, commit.change(), earlier);
            if (result != null) {
                return result;
            }
        }
        throw refusal;
    }

    long adopt(Change change, CommitOptions options) {
        CommitRequest request = CommitRequest.of(table.current().id(), change, options, storage.platform());
        return versionOf(request.importing());
    }

    long adopt(TableChange change, CommitOptions options) {
        return versionOf(alteration(change, options).importing());
    }

    long alter(TableChange change, CommitOptions options) {
        return versionOf(alteration(change, options));
    }

    private CommitRequest alteration(TableChange change, CommitOptions options) {
        if (change.changesNothing()) {
            throw LedgerlineException.badRequest(
                    "Give columns to add or change, a retention, properties, tags, indexColumns or keyColumns.");
        }
        CommitRequest request = CommitRequest.of(table.current().id(), Change.EMPTY, options, storage.platform());
        return request.altering(change);
    }

    long restore(TableState head, long version, CommitOptions options) {
        CommitRequest request = CommitRequest.of(head.id(), Change.EMPTY, options, storage.platform())
                .restoring(version);
        // A repeat gets its answer even if the version has expired since.
        Receipt earlier = repeats.find(head, options);
        if (earlier != null) {
            return request.resultFrom(earlier).version();
        }
        // Only the sequencer may refuse it, since a first copy can be in a slot that is not yet confirmed.
        return versionOf(request);
    }

    private long versionOf(CommitRequest request) {
        return router.begin(new Request.Commit(request), ageCheck(request), pin)
                .finish()
                .number();
    }

    private AgeCheck ageCheck(CommitRequest request) {
        return RequestAge.checkFor(table, request.options().idempotencyKey());
    }
}
