package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.cleanup.Holds;
import dev.ledgerline.core.cluster.NameRefusal;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.commit.Handles;
import dev.ledgerline.core.commit.KeySearch;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.vacuum.Vacuum;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One table. Every call is answered from a state that holds all that was acknowledged or served, by any coordinator,
 * before the call began. Calls block, and are thread-safe.
 *
 * <p>A handle stays with the table that it was asked for or first met. Once that is dropped its calls get
 * {@code not_found}, even if another table has taken the name.
 */
public final class Table {
    public static final int MAX_HISTORY = 10_000;

    private final OpenTable shared;
    private final TablePin pin;
    private final TableLog table;
    private final Storage storage;
    private final Recovery recovery;
    private final Router router;
    private final Commits commits;
    private final CommitHistory history;

    Table(OpenTable shared, @Nullable String id) {
        this.shared = shared;
        this.pin = new TablePin(shared.name(), id);
        this.table = shared.log().pinned(pin);
        this.storage = table.storage();
        this.recovery = shared.recovery();
        this.router = shared.router();
        this.commits = shared.commits(table);
        this.history = new CommitHistory(table);
    }

    /** Makes this the handle of one keyed request, whose write is refused once it is older than keys are kept. */
    public Table forRequestOfAge(Duration age) {
        pin.setSentNanos(storage.platform().nanoTime() - age.toNanos());
        return this;
    }

    public String name() {
        return table.name();
    }

    /** Tells this table from others of the same name. Reads the log only if no call has been answered yet. */
    public String id() {
        String id = pin.id();
        return id == null ? table.current().id() : id;
    }

    public TableInfo describe(At at) {
        return atVersion(
                at,
                (head, state) -> new TableInfo(
                        state.version(),
                        Instant.ofEpochMilli(state.timeMillis()),
                        state.files().liveFiles(),
                        state.removalRecords(table.clock().earliestMillis()),
                        state.upkeep().checkpointVersion(),
                        state.definition(),
                        state.id(),
                        shared.dataFiles().location(),
                        head.slot(),
                        head.sequencerAddress(),
                        state.files().runs().size(),
                        state.epochNumbers()));
    }

    public View read(At at) {
        return reading(at, view -> view);
    }

    /** Runs {@code work} on a version, and again on the same files in other runs if it meets a damaged object. */
    public <T> T reading(At at, Function<View, T> work) {
        return atVersion(at, (head, state) -> work.apply(View.of(state, storage)));
    }

    /**
     * Like {@link #reading}, but begins while it is still being proven that no newer state exists. If one does,
     * {@code work} runs again, so nothing that it has seen may reach a client before this returns.
     */
    public <T> T readingAhead(At at, Function<View, T> work) {
        recovery.checkOnce();
        return recovery.around(
                () -> table.ahead(head -> atVersion(head, at, state -> work.apply(View.of(state, storage)))));
    }

    /** Reports damage that was met too late to try again, so that the next read avoids it. */
    public void recoverFrom(CorruptException damage) {
        RunId id = RunId.ofObject(damage.objectName());
        if (id != null) {
            recovery.avoid(id, damage);
        }
    }

    public ChangeBuilder newChange() {
        return newChange(CommitOptions.NONE);
    }

    /** For a commit with these options. A repeat is read by the columns that its first copy was read by. */
    public ChangeBuilder newChange(CommitOptions options) {
        return commits.newChange(table.current(), options);
    }

    /** For an import, which reads actions by the columns that the table is about to have. */
    public ChangeBuilder newChange(ActionSchema schema) {
        return new ChangeBuilder(schema, storage.runs(), table.current().slot(), storage.resources());
    }

    /** For an import, whose actions are checked and sorted already: a run of a change. */
    public RunWriter newRun() {
        return storage.runs().writer(table.current().slot(), ChangeBuilder.INLINE_LIMIT_BYTES, Use.COMMIT);
    }

    /** Like {@link #accept} and {@link #commitForResult}, but knows a repeat whose runs are gone. */
    public CommitResult commitHandle(byte[] handle, CommitOptions options) {
        return commits.commitHandle(handle, options);
    }

    /** Checks the handle of runs that a client wrote to the store itself. */
    public Change accept(byte[] handle) {
        return Handles.accept(storage, table.current(), handle);
    }

    /** Commits what {@link #newChange} or {@link #accept} gave, and returns its version once that is durable. */
    public long commit(Change change, CommitOptions options) {
        return commitForResult(change, options).version();
    }

    /** Like {@link #commit}, and tells whether it was skipped for its epoch. */
    public CommitResult commitForResult(Change change, CommitOptions options) {
        return commits.commit(change, options);
    }

    /** Commits a few JSON Lines, mostly without asking the store for the newest state first. */
    public CommitResult commitLines(byte[] lines, int length, CommitOptions options) {
        return beginCommit(lines, length, options).finish();
    }

    /** Like {@link #commitLines}, but leaves the wait for the log to the caller, which keeps {@code lines} until it has finished. */
    public Pending<CommitResult> beginCommit(byte[] lines, int length, CommitOptions options) {
        return commits.commitLines(lines, length, options);
    }

    /** Like {@link #commit}, for an import: removing a path that is not live just leaves a removal record. */
    public long adopt(Change change, CommitOptions options) {
        return commits.adopt(change, options);
    }

    public long alter(TableChange change) {
        return alter(change, CommitOptions.NONE);
    }

    public long alter(TableChange change, CommitOptions options) {
        return Ballast.forAlter(shared.root()).releasingOnFailure(() -> commits.alter(change, options));
    }

    /** Commits a new version with exactly the files and epochs of {@code version}. The definition stays as it is. */
    public long restore(long version, CommitOptions options) {
        return withHead(head -> commits.restore(head, version, options));
    }

    /** Ends the table. Its data files stay where they are. */
    public void drop() {
        drop(null);
    }

    /** A repeat with the same key succeeds and drops nothing, whatever has the name by then. */
    public void drop(@Nullable String key) {
        drop(key, null);
    }

    /** With a version, it conflicts unless that is the table's newest. */
    public void drop(@Nullable String key, @Nullable Long version) {
        String hash = KeySearch.hashOrMint("drop", key, storage.platform());
        TableState state = table.head().current();
        String dropped = state.tableOfKey(hash);
        if (dropped == null) {
            String id = state.requireTable(name()).id();
            pin.check(id);
            new Holds(table).keep(state);
            NameRefusal refusal = version == null ? null : NameRefusal.ofDrop(name(), hash, id, version);
            dropped = Objects.requireNonNull(router.begin(
                            new Request.Drop(hash, id, version),
                            RequestAge.checkForName(table, pin.sentNanos(), refusal))
                    .finish()
                    .tableId());
        }
        if (!pin.allows(dropped)) {
            throw LedgerlineException.badRequest(
                    "This Idempotency-Key dropped an earlier table of this name. Nothing was written. Give each write a key of its own.");
        }
        pin.require(dropped);
    }

    /**
     * Writes a checkpoint of the newest version and returns that version. A full one shares no object with any other.
     */
    public long checkpoint(boolean full) {
        table.current();
        return router.send(new Request.Checkpoint(full));
    }

    public CommitView commitAt(long version) {
        return version == 0
                ? withHead(history::creation)
                : commits(version, version).get(0);
    }

    /**
     * The versions from {@code first}, which is not 0, towards {@code last}: at least one, and as many as are cheap to
     * hold.
     */
    public List<CommitView> commits(long first, long last) {
        return withHead(head -> history.commits(head, first, last));
    }

    /** Up to {@code limit} retained versions before {@code beforeVersion}, newest first. */
    public List<CommitInfo> history(long beforeVersion, int limit) {
        if (limit < 1 || limit > MAX_HISTORY) {
            throw LedgerlineException.badRequest("The limit must be from 1 to " + MAX_HISTORY + ".");
        }
        return withHead(head -> history.history(head, beforeVersion, limit));
    }

    /** Like {@link #history}, for a reader that can do without the versions whose slots the store has lost. */
    public List<CommitInfo> readableHistory(long beforeVersion, int limit) {
        return withHead(head -> history.readable(head, beforeVersion, limit));
    }

    /** How many columns there were at the retained version {@code first}, and after each alter up to {@code last}. */
    public NavigableMap<Long, Integer> columnCounts(long first, long last) {
        NavigableMap<Long, Integer> counts = new TreeMap<>();
        counts.put(first, read(At.version(first)).definition().schema().size());
        counts.putAll(withHead(head -> history.columnCounts(head, first, last)));
        return counts;
    }

    /**
     * Checks every sum of the newest version, and compares its files with a replay of the log alone. Writes nothing.
     */
    public VerifyReport verify() {
        table.current();
        VerifyReport report = shared.verify();
        // The pass is shared, and reads whichever table has the name.
        table.current();
        return report;
    }

    public Merges merges() {
        return shared.merges(table);
    }

    public Vacuum vacuum() {
        return new Vacuum(table, shared.dataFiles(), Ballast.forFreeing(shared.root()), router, recovery);
    }

    TableLog log() {
        return table;
    }

    Router router() {
        return router;
    }

    TableMaintenance maintenance() {
        return shared.maintenance();
    }

    private <T> T atVersion(At at, BiFunction<TableState, TableState, T> work) {
        recovery.checkOnce();
        return withHead(head -> atVersion(head, at, state -> work.apply(head, state)));
    }

    private <T> T atVersion(TableState head, At at, Function<TableState, T> work) {
        if (at.isNewest()) {
            return work.apply(head);
        }
        long version =
                at.version() != null ? at.version() : table.versions().at(head, Objects.requireNonNull(at.timestamp()));
        return table.at(head, version, state -> {
            table.versions().requireRetained(head, state);
            return work.apply(state);
        });
    }

    private <T> T withHead(Function<TableState, T> work) {
        return recovery.around(() -> work.apply(table.current()));
    }
}
