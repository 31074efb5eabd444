package dev.ledgerline.core.table;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.api.IndexReport;
import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.keyset.KeySetBuilder;
import dev.ledgerline.core.keyset.KeySets;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.HistoryDates;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.RequestContext;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.TableResolver.Served;
import dev.ledgerline.core.upkeep.erasure.Erasure;
import dev.ledgerline.core.upkeep.erasure.MemberCaches;
import dev.ledgerline.core.upkeep.fill.KeylessRows;
import dev.ledgerline.core.upkeep.vacuum.Vacuum;
import dev.ledgerline.core.write.commit.Handles;
import dev.ledgerline.core.write.commit.StockAppend;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private final String name;
    private final TablePin pin;
    private final TableFinder finder;
    private final NameChanges names;
    private final TableResolver resolver;

    /** @param found null if the name is yet to be looked up */
    Table(String name, @Nullable String id, @Nullable OpenTable found, TableFinder finder, NameChanges names) {
        this.name = name;
        this.pin = new TablePin(name, id);
        this.finder = finder;
        this.names = names;
        this.resolver = new TableResolver(name, pin, found, finder);
    }

    /** Makes this the handle of one keyed request, whose write is refused once it is older than keys are kept. */
    public Table forRequestOfAge(Duration age) {
        pin.setSentNanos(finder.platform().nanoTime() - age.toNanos());
        return this;
    }

    /** Makes this the handle of one request that only reads. Its calls hold all that was acknowledged or served before it arrived. */
    public Table forReadThatHasWaited(Duration waited) {
        pin.setReadArrivedNanos(finder.platform().nanoTime() - waited.toNanos());
        return this;
    }

    /** Makes this the handle of one request, whose write is not sent to a sequencer once nobody waits for it. */
    public Table forRequestIn(RequestContext context) {
        pin.setContext(context);
        return this;
    }

    /** Makes this the handle of a request that may be of any age. The key of its write is kept for good. */
    public Table forUndatedRequest() {
        pin.setUndated();
        return this;
    }

    /** Makes this the handle of one request, whose client had seen that position when it sent the first copy. */
    public Table forRequestAfter(@Nullable Position seen) {
        pin.setStated(seen);
        return this;
    }

    /** The newest position that an answer of this handle rests on, if any. */
    public @Nullable Position position() {
        return pin.reached();
    }

    public String name() {
        return name;
    }

    /** Tells this table from others of the same name. Reads the log only if no call has been answered yet. */
    public String id() {
        String id = pin.id();
        return id == null ? resolver.serving(on -> on.table().current().id()) : id;
    }

    /** Where its data files lie. */
    public Store folder() {
        return resolver.resolved().table().dataFiles();
    }

    public TableInfo describe(At at) {
        return resolver.atVersion(at, Table::infoOf);
    }

    public MarkedVersion describeWithMarks(At at) {
        return resolver.atVersion(
                at,
                (table, head, state) -> new MarkedVersion(
                        infoOf(table, head, state),
                        state.epochs().values().stream()
                                .filter(epoch -> epoch.mark() != null)
                                .collect(Collectors.toMap(
                                        Entry.Epoch::app, epoch -> Objects.requireNonNull(epoch.mark())))));
    }

    private static TableInfo infoOf(TableLog table, TableState head, TableState state) {
        long millis = HistoryDates.of(table.storage(), table.versions(), head, state);
        return new TableInfo(
                state.version(),
                Instant.ofEpochMilli(millis),
                state.files().liveFiles(),
                state.removalRecords(table.clock().earliestMillis()),
                state.upkeep().checkpointVersion(),
                state.definition(),
                state.id(),
                table.dataFiles().location(),
                table.storage().store().location(),
                head.slot(),
                head.sequencerAddress(),
                state.files().runs().size(),
                state.epochNumbers(),
                millis == state.timeMillis() ? null : Instant.ofEpochMilli(state.timeMillis()));
    }

    /** Counts the files here, and has the rest from the sequencer if that answers. */
    public KeyProgress keyProgress() {
        return resolver.withHead((on, head) -> {
            Router router = on.shared().router();
            Request question = new Request.TellKeyProgress();
            Request.Answer answer =
                    on.table().head().leads(head) ? router.ask(question) : router.tryAsk(head, question);
            return new KeylessRows(on.table().storage()).progress(head, answer == null ? null : answer.progress());
        });
    }

    /** From the sequencer if that answers, since it keeps count. */
    public UpkeepStatus upkeep() {
        return resolver.withHead((on, head) -> {
            Request.Answer answer =
                    on.table().head().leads(head) ? null : on.shared().router().tryAsk(head, new Request.TellUpkeep());
            return answer == null ? on.shared().packer().status() : Objects.requireNonNull(answer.upkeep());
        });
    }

    public Map<String, Long> tags() {
        return resolver.withHead((on, head) -> head.upkeep().tags());
    }

    public View read(At at) {
        return reading(at, view -> view);
    }

    /** Runs {@code work} on a version, and again on the same files in other runs if it meets a damaged object. */
    public <T> T reading(At at, Function<View, T> work) {
        return resolver.atVersion(at, (table, head, state) -> work.apply(View.of(head, state, table.storage())));
    }

    /**
     * Like {@link #reading}, but begins while it is still being proven that no newer state exists. If one does,
     * {@code work} runs again, so nothing that it has seen may reach a client before this returns.
     */
    public <T> T readingAhead(At at, Function<View, T> work) {
        return resolver.serving(on -> {
            Recovery recovery = on.shared().recovery();
            recovery.checkOnce();
            return recovery.around(() -> on.table()
                    .ahead(head -> TableResolver.atVersion(
                            on.table(),
                            head,
                            at,
                            state -> work.apply(View.of(head, state, on.table().storage())))));
        });
    }

    /** Reports damage that was met too late to try again, so that the next read avoids it. */
    public void recoverFrom(CorruptException damage) {
        RunId id = RunId.ofObject(damage.objectName());
        Served on = resolver.last();
        if (id != null && on != null) {
            on.shared().recovery().avoid(id, damage);
        }
    }

    public ChangeBuilder newChange() {
        return resolver.serving(on -> on.commits().newChange(on.table().current()));
    }

    /** For a commit of any number of JSON Lines. */
    public CommitUpload newUpload(CommitOptions options) {
        return resolver.serving(on -> on.commits().newUpload(resolver, options));
    }

    /** For an import, which reads actions by the columns that the table is about to have. */
    public ChangeBuilder newChange(ActionSchema schema) {
        return resolver.serving(on -> new ChangeBuilder(
                schema,
                on.table().storage().runs(),
                on.table().current().slot(),
                on.table().storage().resources()));
    }

    /** For an import, whose actions are checked and sorted already: a run of a change. */
    public RunWriter newRun() {
        return resolver.serving(on -> on.table()
                .storage()
                .runs()
                .writer(on.table().current().slot(), ChangeBuilder.INLINE_LIMIT_BYTES, Use.COMMIT));
    }

    /** Like {@link #accept} and {@link #commitForResult}, but knows a repeat whose runs are gone. */
    public CommitResult commitHandle(byte[] handle, CommitOptions options) {
        return resolver.serving(on -> on.commits().commitHandle(handle, options));
    }

    /** Checks the handle of runs that a client wrote to the store itself. */
    public Change accept(byte[] handle) {
        return resolver.serving(
                on -> Handles.accept(on.table().storage(), on.table().current(), handle));
    }

    /** Commits what {@link #newChange} or {@link #accept} gave, and returns its version once that is durable. */
    public long commit(Change change, CommitOptions options) {
        return commitForResult(change, options).version();
    }

    /** Like {@link #commit}, and tells whether it was skipped for its epoch. */
    public CommitResult commitForResult(Change change, CommitOptions options) {
        return resolver.serving(on -> on.commits().commit(change, options));
    }

    /** Commits the files of one of Iceberg's writers, by the rules of {@link StockAppend}. The options have a key. */
    public CommitResult appendStock(Supplier<Change> files, CommitOptions options, StockAppend append) {
        return resolver.serving(on -> on.commits().appendStock(files, options, append));
    }

    /** Commits a few JSON Lines, mostly without asking the store for the newest state first. */
    public CommitResult commitLines(byte[] lines, int length, CommitOptions options) {
        return beginCommit(lines, length, options).finish();
    }

    /** Like {@link #commitLines}, but leaves the wait for the log to the caller, which keeps {@code lines} until it has finished. */
    public Pending<CommitResult> beginCommit(byte[] lines, int length, CommitOptions options) {
        return resolver.serving(on -> on.commits().commitLines(resolver, lines, length, options))
                .retrying(TableEndedException.class, ended -> beginCommit(lines, length, options));
    }

    /** Like {@link #commit}, for an import: removing a path that is not live just leaves a removal record. */
    public long adopt(Change change, CommitOptions options) {
        return resolver.serving(on -> on.commits().adopt(change, options));
    }

    /** Whether the log says that every imported file has a spare, and that a commit needs one. */
    public boolean keepsSpares() {
        return resolver.withHead((on, head) -> head.features().keepsSpares());
    }

    /** For an import that has given all files of {@code sparedVersion} their spares. It conflicts if a later one lacks its own. */
    public void keepSpares(long sparedVersion) {
        resolver.serving(on -> on.shared()
                .router()
                .send(new Request.KeepSpares(on.table().current().id(), sparedVersion)));
    }

    /** For an import that finds no data files. */
    public void endSparesIfEmpty() {
        resolver.serving(on -> on.shared()
                .router()
                .send(new Request.KeepSpares(on.table().current().id(), null)));
    }

    /** Like {@link #alter}, for an import. */
    public long adopt(TableChange change, CommitOptions options) {
        return resolver.serving(on -> on.commits().adopt(change, options));
    }

    public long alter(TableChange change) {
        return alter(change, CommitOptions.NONE);
    }

    public long alter(TableChange change, CommitOptions options) {
        return resolver.serving(on -> Ballast.forAlter(on.shared().root())
                .releasingOnFailure(() -> on.commits().alter(change, options)));
    }

    /** Commits a new version with exactly the files and epochs of {@code version}. The definition stays as it is. */
    public long restore(long version, CommitOptions options) {
        return restore(At.version(version), options);
    }

    /** The same for the version that a number, a time or a tag stands for. */
    public long restore(At at, CommitOptions options) {
        return resolver.serving(on -> on.commits()
                .restore(
                        at,
                        () -> on.shared()
                                .recovery()
                                .around(() -> TableResolver.versionAt(
                                        on.table(), on.table().current(), at)),
                        options));
    }

    /**
     * Gives the table a free name. It keeps its id, folder and versions, and this handle ends. A repeat with the same key
     * succeeds and changes nothing.
     */
    public void renameTo(String newName, @Nullable String key) {
        pin.require(names.rename(name, Ledger.requireName(newName), pin, key));
    }

    /** Ends the table. Its folder stays as it is, and is never used again. */
    public void drop() {
        drop(null);
    }

    /** A repeat with the same key succeeds and drops nothing, whatever has the name by then. */
    public void drop(@Nullable String key) {
        drop(key, null);
    }

    /** With a version, it conflicts unless that is the table's newest. */
    public void drop(@Nullable String key, @Nullable Long version) {
        String dropped = names.drop(names.keyOf(name, "drop", key), pin, version);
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
        if (full) {
            resolver.served().table().binding().mendRecord();
        }
        return resolver.resolved().shared().router().send(new Request.Checkpoint(full));
    }

    /** The indexed columns of the newest version, with their progress. */
    public IndexReport indexes() {
        return resolver.serving(on -> on.shared().indexes(on.table().current()));
    }

    public CommitView commitAt(long version) {
        return version == 0
                ? resolver.withHead((on, head) -> on.history().creation(head))
                : commits(version, version).get(0);
    }

    /**
     * The versions from {@code first}, which is not 0, towards {@code last}: at least one, and as many as are cheap to
     * hold.
     */
    public List<CommitView> commits(long first, long last) {
        return resolver.withHead((on, head) -> on.history().commits(head, first, last));
    }

    /** Throws {@code version_expired} if the next commit is a recovery's, which is no difference from this version. */
    public void requireFollowable(long version) {
        resolver.withHead((on, head) -> {
            on.history().requireFollowable(head, version);
            return head;
        });
    }

    /** Like {@link #reading}, on those files of the version before this one that it removed or replaced. */
    public <T> T readingEnded(long version, Function<View, T> work) {
        CommitView commit = commitAt(version);
        List<RunRef> named = Stream.concat(commit.adds().stream(), commit.removes().stream())
                .map(Run::ref)
                .toList();
        return resolver.atVersion(
                At.version(Math.max(0, version - 1)),
                (table, head, state) -> work.apply(View.ofPaths(head, state, table.storage(), named)));
    }

    /** Up to {@code limit} retained versions before {@code beforeVersion}, newest first. */
    public List<CommitInfo> history(long beforeVersion, int limit) {
        if (limit < 1 || limit > MAX_HISTORY) {
            throw LedgerlineException.badRequest("The limit must be from 1 to " + MAX_HISTORY + ".");
        }
        return resolver.withHead((on, head) -> on.history().history(head, beforeVersion, limit));
    }

    /** Like {@link #history}, for a reader that can do without the versions whose slots the store has lost. */
    public List<CommitInfo> readableHistory(long beforeVersion, int limit) {
        return resolver.withHead((on, head) -> on.history().readable(head, beforeVersion, limit));
    }

    /** The schema's id at the retained version {@code first}, and after each alter up to {@code last}. */
    public NavigableMap<Long, Integer> schemaIds(long first, long last) {
        NavigableMap<Long, Integer> ids = new TreeMap<>();
        ids.put(first, read(At.version(first)).definition().schemaId());
        ids.putAll(resolver.withHead((on, head) -> on.history().schemaIds(head, first, last)));
        return ids;
    }

    /**
     * Checks every sum of the newest version, and compares its files with a replay of the log alone. Writes nothing.
     */
    public VerifyReport verify() {
        return resolver.serving(on -> {
            VerifyReport report = on.shared().verify();
            // The pass is shared, and reads whatever the log holds by then.
            if (!on.table().head().isStopped()) {
                on.table().current();
            }
            List<String> problems = new ArrayList<>(report.problems());
            problems.addAll(on.table().binding().recordProblems());
            problems.addAll(finder.unnamed().putBack(on.table()));
            return new VerifyReport(report.version(), report.files(), report.objects(), problems);
        });
    }

    public KeySetBuilder newKeySet(String column) {
        return resolver.withHead((on, head) -> on.shared().keySets().newSet(column, head.definition(), head.slot()));
    }

    public KeySets keySets() {
        return resolver.served().shared().keySets();
    }

    public Merges merges() {
        Served on = resolver.resolvedOnce();
        return on.shared().merges(on.table());
    }

    public TablePins pins() {
        Served on = resolver.resolvedOnce();
        return new TablePins(on.table(), on.shared().router());
    }

    public Vacuum vacuum() {
        Served on = resolver.resolvedOnce();
        return new Vacuum(
                on.table(),
                on.table().dataFiles(),
                Ballast.forFreeing(on.shared().root()),
                on.shared().router(),
                on.shared().recovery());
    }

    /** Each step waits up to {@code patience} for others who hold an earlier version. */
    public Erasure erasure(MemberCaches caches, Duration patience) {
        Served on = resolver.resolvedOnce();
        return new Erasure(
                on.shared().root(),
                on.table(),
                on.shared().router(),
                on.shared().recovery(),
                vacuum(),
                caches,
                patience,
                author -> commit(
                        Change.EMPTY,
                        CommitOptions.NONE.withOperation(ErasureStep.OPERATION).withAuthor(author)));
    }

    TableLog log() {
        return resolver.served().table();
    }

    Router router() {
        return resolver.served().shared().router();
    }

    TableMaintenance maintenance() {
        return resolver.served().shared().maintenance();
    }
}
