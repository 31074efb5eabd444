package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.cluster.AgeCheck;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.upkeep.prefetch.IndexAhead;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.EarlyFileSearch;
import dev.ledgerline.core.write.commit.Handles;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.core.write.commit.Write;
import dev.ledgerline.core.write.commit.WriteOutcome;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts together the requests that make a version, and sends them to the sequencer. Thread-safe. */
final class Commits {
    /** Up to here, parsing takes about a millisecond. */
    private static final int SHORT_BODY_BYTES = 128 << 10;

    private final TableLog table;
    private final TablePin pin;
    private final Storage storage;
    private final Planner planner;
    private final Router router;
    private final EarlyLookup earlyLookup;
    private final EarlyFileSearch earlySearch;
    private final Repeats repeats;
    private final MisplacedFiles misplaced;

    Commits(
            TableLog table,
            Planner planner,
            EarlyLookup earlyLookup,
            EarlyFileSearch earlySearch,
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
        this.earlySearch = earlySearch;
        this.repeats = new Repeats(table, recovery);
    }

    CommitUpload newUpload(TableResolver resolver, CommitOptions options) {
        return new CommitUpload(resolver, this, repeats, table.current(), options);
    }

    ChangeBuilder newChange(TableState head) {
        return newChange(head, ActionSchema.of(head.definition()).forUnstatedVersion());
    }

    ChangeBuilder newChange(TableState state, ActionSchema schema) {
        return new ChangeBuilder(schema, storage.runs(), state.slot(), storage.resources());
    }

    /** A repeat needs only the digest in the handle, and cleanup may have deleted its runs. */
    CommitResult commitHandle(byte[] handle, CommitOptions options) {
        TableState checked = table.current();
        Change change;
        try {
            change = Handles.accept(storage, checked, handle);
        } catch (LedgerlineException e) {
            requireObjection(e, options);
            CommitRequest request =
                    CommitRequest.of(checked.id(), Change.fromBytes(handle), options, storage.platform());
            return resultOf(byDigest(request).objecting(e));
        }
        // Runs know columns by their keys, which mean the same in every schema.
        CommitOptions stated = options.schemaVersion() == null ? options.withSchemaVersion(checked.version()) : options;
        CommitRequest request = CommitRequest.of(checked.id(), change, stated, storage.platform());
        return send(pinnedState(), byDigest(request).fromHandle(Change.fromBytes(handle)))
                .finish();
    }

    CommitResult commit(Change change, CommitOptions options) {
        return commit(change, options, sent(change));
    }

    CommitResult commit(Change change, CommitOptions options, Sent sent) {
        TableState state = pinnedState();
        return send(
                        state,
                        CommitRequest.of(state.id(), change, options, storage.platform())
                                .sentAs(sent))
                .finish();
    }

    /** Throws {@code failure}, unless it refuses a request that may have other copies. Then the sequencer must decide. */
    static LedgerlineException requireObjection(LedgerlineException failure, CommitOptions options) {
        if (failure.code().status() >= 500
                || failure instanceof TableEndedException
                || (options.idempotencyKey() == null && options.epoch() == null)) {
            throw failure;
        }
        return failure;
    }

    /** Throws {@code refusal}, unless the request is a repeat or may be one. */
    CommitResult object(LedgerlineException refusal, CommitOptions options, Sent sent) {
        return resultOf(withoutActions(options).sentAs(sent).objecting(refusal));
    }

    private CommitRequest withoutActions(CommitOptions options) {
        return CommitRequest.of(pinnedState().id(), Change.EMPTY, options, storage.platform());
    }

    Sent sent(@Nullable Long text, @Nullable Long paths, int schemaId) {
        return new Sent(text, paths, schemaId, pin.isUndated());
    }

    /** For a request that brings its digest with it. */
    private Sent sent(Change change) {
        return sent(change.digest(), change.digest(), Sent.ANY_SCHEMA);
    }

    private CommitRequest byDigest(CommitRequest request) {
        return request.sentAs(sent(request.change()));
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
                throw Outcome.Cause.lastsForCommits(decided.code()) ? asFinal(refusal, append) : decided;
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
    Pending<CommitResult> commitLines(TableResolver resolver, byte[] lines, int length, CommitOptions options) {
        Supplier<CommitResult> byNewestColumns = () -> {
            try (CommitUpload upload = newUpload(resolver, options)) {
                return upload.commit(lines, length);
            }
        };
        TableState known = table.head().peek();
        if (!known.exists() || !pin.allows(known.id()) || Repeats.statesOtherColumns(known, options)) {
            return Pending.done(byNewestColumns.get());
        }
        AtomicBoolean isRead = new AtomicBoolean();
        return Pending.begin(() -> {
                    CommitRequest request = read(known, lines, length, options);
                    isRead.set(true);
                    return send(known, request);
                })
                .map(result -> {
                    pin.require(known.id());
                    return result;
                })
                .recovering(LedgerlineException.class, e -> {
                    boolean isLogged = isRead.get() && options.idempotencyKey() != null && !WriteOutcome.isKeyUsed(e);
                    boolean mayReadOtherwise = (e.code() == ErrorCode.BAD_REQUEST && !isLogged)
                            || (WriteOutcome.mayStemFromOldDefinition(e)
                                    && !Objects.equals(table.current().identity(), known.identity()));
                    if (!mayReadOtherwise) {
                        if (e.code() == ErrorCode.CONFLICT || e.code() == ErrorCode.BAD_REQUEST) {
                            pin.require(known.id());
                        }
                        throw e;
                    }
                    return byNewestColumns.get();
                });
    }

    private CommitRequest read(TableState known, byte[] lines, int length, CommitOptions options) {
        ActionSchema schema = Repeats.asStated(ActionSchema.of(known.definition()), options.schemaVersion());
        Supplier<CommitRequest> parse = () -> {
            try (ChangeBuilder builder = newChange(known, schema)) {
                builder.feed(lines, 0, length);
                return CommitRequest.of(known.id(), builder.finish(), options, storage.platform())
                        .readBySchema(schema.schemaId())
                        .sentAs(sent(
                                new TextChecksum().update(lines, length).value(),
                                builder.pathDigest(),
                                schema.schemaId()));
            }
        };
        return length <= SHORT_BODY_BYTES ? storage.resources().cores().inTurn(parse) : parse.get();
    }

    private Pending<CommitResult> send(TableState state, CommitRequest commit) {
        Change change = commit.change();
        try {
            misplaced.requireNone(change, pin.isGiven());
        } catch (LedgerlineException e) {
            if (commit.write() instanceof Write.Stock) {
                throw e;
            }
            return Pending.done(resultOf(commit.objecting(requireObjection(e, commit.options()))));
        }
        Supplier<CommitRequest> searched = earlySearch.begin(commit);
        IndexAhead.ahead(storage, planner, state, change.adds());
        Findings findings = earlyLookup.ofCommit(commit);
        return route(commit, new Request.Commit(searched.get(), findings));
    }

    private Pending<CommitResult> route(CommitRequest commit, Request request) {
        return router.begin(request, ageCheck(commit), pin)
                .map(answer -> new CommitResult(answer.number(), answer.skipped()))
                .recovering(StoreException.class, failure -> repeats.answerDespite(failure, commit));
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

    /** A time or a tag may stand for another version, or for none, when the request is repeated. */
    long restore(At at, LongSupplier versionThen, CommitOptions options) {
        long text = CommitRequest.digestOf("restore " + Arrays.asList(at.version(), at.timestamp(), at.tag()));
        long version;
        try {
            version = versionThen.getAsLong();
        } catch (LedgerlineException e) {
            requireObjection(e, options);
            return resultOf(withoutActions(options)
                            .sentAs(sent(text, null, Sent.ANY_SCHEMA))
                            .objectingToRestore(e))
                    .version();
        }
        CommitRequest request = withoutActions(options).restoring(version);
        return resultOf(request.sentAs(sent(text, text, Sent.ANY_SCHEMA))).version();
    }

    private long versionOf(CommitRequest request) {
        return resultOf(byDigest(request)).version();
    }

    private CommitResult resultOf(CommitRequest request) {
        return route(request, new Request.Commit(request)).finish();
    }

    private AgeCheck ageCheck(CommitRequest request) {
        return RequestAge.checkFor(table, request.options().idempotencyKey());
    }
}
