package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.commit.Handles;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One table. Every call is answered from a state that holds all that was acknowledged or served, by any coordinator,
 * before the call began. Calls block, and are thread-safe.
 */
public final class Table {
    public static final int MAX_HISTORY = 10_000;

    private final TableLog table;
    private final Storage storage;
    private final Store dataFiles;

    private final Recovery recovery;
    private final Router router;
    private final Feed feed;
    private final Chores chores;
    private final Merges merges;
    private final Vacuum vacuum;
    private final Commits commits;
    private final Chronicle chronicle;
    private final CompactionLeases compactionLeases;
    private final LeaseGate leaseGate;
    private final SharedJob<VerifyReport> verification;

    Table(Store root, String name, Resources resources, Planner planner, Peers peers, LongSupplier maxTailBytes) {
        this.table = TableLog.open(root, name, resources);
        this.storage = table.storage();

        this.recovery = new Recovery(table);
        Desk desk = new Desk(table, planner, maxTailBytes);
        this.router = new Router(table, peers, desk, recovery);
        this.feed = Feed.attach(table, router::slotsAfter, () -> maxTailBytes.getAsLong() / 2);
        Warmer warmer = new Warmer(table, planner, router, peers);
        Scout scout = new Scout(table, warmer::isWarm);
        this.chores = new Chores(table, desk, router, feed, recovery, warmer, peers);
        this.merges = new Merges(table, planner, scout, router, recovery);
        this.dataFiles = root.under(name);
        this.vacuum = new Vacuum(table, dataFiles, router, recovery);
        this.commits = new Commits(table, planner, scout, router);
        this.chronicle = new Chronicle(table);
        this.compactionLeases = new CompactionLeases(table, router);
        this.leaseGate = new LeaseGate(storage.platform()::nanoTime);
        this.verification = new SharedJob<>(storage.platform(), () -> Verifier.verify(table));
    }

    public String name() {
        return table.name();
    }

    /** Tells this table from earlier ones of the same name, as of the last call that was answered. */
    public String id() {
        return table.head().peek().id();
    }

    public TableInfo describe(At at) {
        return atVersion(
                at,
                (head, state) -> new TableInfo(
                        state.version(),
                        Instant.ofEpochMilli(state.timeMillis()),
                        state.files().liveFiles(),
                        state.removalRecords(table.nowMillis()),
                        state.upkeep().checkpointVersion(),
                        state.definition(),
                        state.id(),
                        dataFiles.location(),
                        head.slot(),
                        head.sequencerAddress(),
                        state.files().runs().size(),
                        state.epochs()));
    }

    public View read(At at) {
        return reading(at, view -> view);
    }

    /** Runs {@code work} on a version, and again on the same files in other runs if it meets a damaged object. */
    public <T> T reading(At at, Function<View, T> work) {
        return atVersion(at, (head, state) -> work.apply(View.of(state, storage)));
    }

    /** Reports damage that was met too late to try again, so that the next read avoids it. */
    public void recoverFrom(CorruptException damage) {
        RunId id = RunId.ofObject(damage.objectName());
        if (id != null) {
            recovery.avoid(id, damage);
        }
    }

    public ChangeBuilder newChange() {
        return commits.newChange(table.current());
    }

    /** For an import, which reads actions by the columns that the table is about to have. */
    public ChangeBuilder newChange(ActionSchema schema) {
        return new ChangeBuilder(schema, storage.runs(), table.current().slot(), storage.resources());
    }

    /** Checks the handle of runs that a client wrote to the store itself. */
    public Change accept(byte[] handle) {
        return Handles.accept(storage, table.current(), handle);
    }

    /** Commits what {@link #newChange} or {@link #accept} gave, and returns its version once that is durable. */
    public long commit(Change change, CommitOptions options) {
        return commits.commit(change, options);
    }

    /** Commits a few JSON Lines, mostly without asking the store for the newest state first. */
    public long commitLines(byte[] lines, int length, CommitOptions options) {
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
        return commits.alter(change, options);
    }

    /**
     * Commits a new version with the files of {@code version}. Plain commits that race with it are ordered after it.
     */
    public long restore(long version, CommitOptions options) {
        return withHead(head -> commits.restore(head, version, options));
    }

    /** Ends the table. Its data files stay where they are. */
    public void drop() {
        router.send(new Request.Drop(table.current().id()));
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
                ? withHead(chronicle::creation)
                : commits(version, version).get(0);
    }

    /**
     * The versions from {@code first}, which is not 0, towards {@code last}: at least one, and as many as are cheap to
     * hold.
     */
    public List<CommitView> commits(long first, long last) {
        return withHead(head -> chronicle.commits(head, first, last));
    }

    /** Up to {@code limit} retained versions before {@code beforeVersion}, newest first. */
    public List<CommitInfo> history(long beforeVersion, int limit) {
        if (limit < 1 || limit > MAX_HISTORY) {
            throw LedgerlineException.badRequest("The limit must be from 1 to " + MAX_HISTORY + ".");
        }
        return withHead(head -> chronicle.history(head, beforeVersion, limit));
    }

    /**
     * Checks every sum of the newest version, and compares its files with a replay of the log alone. Writes nothing.
     */
    public VerifyReport verify() {
        return verification.run();
    }

    public Merges merges() {
        return merges;
    }

    public Vacuum vacuum() {
        return vacuum;
    }

    /**
     * A task for a worker. Merges come first, since someone is waiting for them.
     *
     * @param pause how long another coordinator is left alone after it had none
     */
    Optional<Lease> lease(Duration pause) {
        Supplier<Optional<Lease>> take = () -> merges.lease().or(compactionLeases::take);
        return table.head().leads(table.head().peek()) ? take.get() : leaseGate.ask(pause, take);
    }

    TableLog log() {
        return table;
    }

    Router router() {
        return router;
    }

    Feed feed() {
        return feed;
    }

    Chores chores() {
        return chores;
    }

    private <T> T atVersion(At at, BiFunction<TableState, TableState, T> work) {
        recovery.checkOnce();
        return withHead(head -> {
            if (at.isNewest()) {
                return work.apply(head, head);
            }
            long version = at.version() != null
                    ? at.version()
                    : table.versions().at(head, Objects.requireNonNull(at.timestamp()));
            table.versions().requireRetained(head, version);
            return table.at(head, version, state -> work.apply(head, state));
        });
    }

    private <T> T withHead(Function<TableState, T> work) {
        return recovery.around(() -> work.apply(table.current()));
    }
}
