package dev.ledgerline.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.IndexReport;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.KeySetInfo;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import dev.ledgerline.client.transport.Transport;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The table of one name, or after {@link #withId} one table. Thread-safe. A read of the newest version is never older
 * than one that this client returned before.
 */
public final class TableClient {
    private static final Duration LONG_POLL = Duration.ofSeconds(20);

    private final String name;
    private final Transport transport;
    private final TableRoutes routes;

    TableClient(Transport transport, String name, VersionFloor floor, NewestPosition position) {
        if (name.isEmpty() || name.equals(".") || name.equals("..") || name.contains("/")) {
            throw LedgerlineException.badRequest("'" + name + "' is not a table name.");
        }
        this.name = name;
        this.transport = transport;
        this.routes = new TableRoutes(
                transport, "/v1/tables/" + Request.encode(name), floor, position, null, List.of(EntryChecksum.FEATURE));
        transport.testFitnessWith(routes.path());
    }

    private TableClient(String name, TableRoutes routes) {
        this.name = name;
        this.transport = routes.transport();
        this.routes = routes;
    }

    /**
     * A handle whose calls get {@code not_found} once the table of this {@linkplain TableInfo#id id} is dropped, even if
     * another has taken its name. Use it for work of several calls, such as a read and the commit that rests on it.
     */
    public TableClient withId(String id) {
        return new TableClient(name, routes.pinnedTo(id));
    }

    /**
     * A handle for a program that skips the rows in each file's {@link DataFile#deletionVector}. Any other is refused the
     * plans of a table with deletion vectors, and may not remove a file that has one.
     */
    public TableClient withDeletionVectors() {
        return new TableClient(name, routes.knowing(DeletionVector.FEATURE));
    }

    /** A handle for a program that ignores {@link CharPadding}, or compares no values. Any other is refused plans that may hold it. */
    public TableClient withCharPadding() {
        return new TableClient(name, routes.knowing(CharPadding.FEATURE));
    }

    public String name() {
        return name;
    }

    void create(TableDefinition definition, @Nullable String key) {
        routes.version(routes.nameChange("PUT", key).json(definition));
    }

    public TableInfo describe() {
        return describe(At.newest());
    }

    public TableInfo describe(At at) {
        VersionFloor.Check check = routes.floor().before(at.isNewest());
        Request request = routes.read("GET", "")
                .query("version", at.version())
                .query("timestamp", at.timestamp())
                .query("tag", at.tag());
        return transport.send(request, reply -> {
            TableInfo info = reply.json(TableInfo.class);
            check.accept(reply, info.version());
            return info;
        });
    }

    /**
     * A recent position of the table's log. Take it before you store new files, and state it in their commit as
     * {@link CommitOptions#storedAfter}. It asks a coordinator only if this client has not heard of the table lately.
     */
    public @Nullable Position position() {
        if (!routes.position().isFresh()) {
            describe();
        }
        return routes.position().last();
    }

    /** Commits at the next free version, exactly once, and returns that version. */
    public long commit(Actions actions) {
        return commit(actions, CommitOptions.NONE);
    }

    /** Give an idempotency key of your own if the commit may be repeated after this process has crashed. */
    public long commit(Actions actions, CommitOptions options) {
        return commitForResult(actions, options).version();
    }

    /** Like {@link #commit(Actions, CommitOptions)}, and tells whether the commit was skipped for its epoch. */
    public CommitResult commitForResult(Actions actions, CommitOptions options) {
        Request request = actions.attachTo(commitRequest("/commits", options));
        return routes.keyedChange(
                request,
                options.idempotencyKey(),
                options.version() == null && options.readVersion() == null,
                routes::result);
    }

    private Request commitRequest(String route, CommitOptions options) {
        return routes.write("POST", route)
                .query("version", options.version())
                .query("readVersion", options.readVersion())
                .query("where", options.where())
                .query("isolation", options.serializable() ? MergeRequest.SERIALIZABLE : null)
                .query("operation", options.operation())
                .query("author", options.author())
                .query("app", options.app())
                .query("epoch", options.epoch())
                .query("fingerprint", options.fingerprint())
                .query("refuseRemoved", options.refuseRemoved() ? true : null)
                .query("besideMerges", options.besideMerges() == null ? null : String.join(",", options.besideMerges()))
                .query("storedAfter", options.storedAfter())
                .query(
                        "mergeKey",
                        options.mergeKey() == null
                                ? null
                                : Json.mapper().valueToTree(options.mergeKey()).toString())
                .query("byRow", options.byRow() ? true : null)
                .query("schemaVersion", options.schemaVersion());
    }

    /** Streams the files that {@code request} cannot rule out. The caller closes the plan. */
    public Plan plan(PlanRequest request) {
        return plan(request, request.from() != null || request.to() != null);
    }

    private Plan plan(PlanRequest request, boolean bounded) {
        PlanReply first = planReply(request, PlanFormat.COMPACT_ARROW);
        return new Plan(
                first,
                version -> withId(first.tableId()).planReply(request.at(At.version(version)), PlanFormat.COMPACT_ARROW),
                bounded);
    }

    /**
     * The plan as the coordinator sends it, for passing on or for an Arrow reader. Reading throws if it is cut off. The
     * caller closes the stream.
     */
    public InputStream planBytes(PlanRequest request, PlanFormat format) {
        return planReply(request, format).bytes(format);
    }

    private PlanReply planReply(PlanRequest request, PlanFormat format) {
        return PlanReply.open(
                routes,
                routes.read("POST", "/files").json(request),
                request.at().isNewest(),
                format);
    }

    /** Cuts a plan into splits, which any number of readers can then {@link #plan(PlanRequest, long, Split) fetch}. */
    public SplitPlan splits(PlanRequest request, int filesPerSplit) {
        VersionFloor.Check check = routes.floor().before(request.at().isNewest());
        ObjectNode body = selection(request).put("filesPerSplit", filesPerSplit);
        return transport.send(routes.read("POST", "/splits").json(body).lengthy(), reply -> {
            SplitPlan plan = reply.json(SplitPlan.class);
            check.accept(reply, plan.version());
            return plan;
        });
    }

    /** Streams one split of the plan at {@code version}, and resumes wherever a connection breaks. */
    public Plan plan(PlanRequest request, long version, Split split) {
        return plan(request.at(At.version(version)).within(split), true);
    }

    /** Adds up a plan on the coordinator. See {@link Summaries} for minima and maxima. */
    public Summary summary(SummaryRequest request) {
        VersionFloor.Check check = routes.floor().before(request.at().isNewest());
        return transport.send(routes.read("POST", "/summary").json(request).lengthy(), reply -> {
            Summary summary = reply.json(Summary.class);
            check.accept(reply, summary.version());
            return summary;
        });
    }

    /** What each level of pruning removes from a plan. */
    public JsonNode explain(PlanRequest request) {
        return transport.send(
                routes.read("POST", "/explain").json(selection(request)).lengthy(), JsonNode.class);
    }

    private static ObjectNode selection(PlanRequest request) {
        ObjectNode body = Json.mapper().valueToTree(request);
        return body.retain("where", "version", "timestamp", "tag");
    }

    /** Passes the actions of one version to {@code sink}. Returns only once all have been passed. */
    public void actions(long version, ActionSink sink) {
        transport.send(routes.read("GET", "/commits/" + version).query("end", true), ChangeFeed.ofOneCommit(sink));
    }

    /** The same for up to {@code limit} actions after the first {@code skip}. Their order is fixed, with the adds first. */
    public void actions(long version, long skip, long limit, ActionSink sink) {
        Request request = routes.read("GET", "/commits/" + version)
                .query("end", true)
                .query("skip", skip)
                .query("limit", limit);
        transport.send(request, ChangeFeed.ofOneCommit(sink));
    }

    /** The entries that a version removed or replaced, as the version before it had them. The caller closes the plan. */
    public Plan ended(long version) {
        return Plan.ofPinned(() -> PlanReply.open(
                routes,
                routes.read("GET", "/commits/" + version + "/ended").lengthy(),
                false,
                PlanFormat.COMPACT_ARROW));
    }

    /**
     * Passes each commit after {@code from} and up to {@code to} to {@code listener}, once and in order.
     *
     * @param to null is the newest version
     * @param wait how long to wait for a commit if there is none after {@code from} yet
     * @return the version reached
     */
    public long changes(long from, @Nullable Long to, Duration wait, ChangeListener listener) {
        return routes.continuing(
                from,
                same -> transport.send(
                        changesRequest(same, from, to, wait),
                        new ChangeFeed()
                                .ofRange(listener, routes.floor(), after -> changesRequest(same, after, to, wait))));
    }

    /** Like {@link #changes}, as the coordinator's own JSON Lines without the end line. Buffer {@code out}. */
    public long copyChanges(long from, @Nullable Long to, Duration wait, OutputStream out) {
        return routes.continuing(
                from,
                same -> transport.send(
                        changesRequest(same, from, to, wait),
                        new ChangeFeed()
                                .copyingTo(out, routes.floor(), after -> changesRequest(same, after, to, wait))));
    }

    /**
     * Passes each commit after {@code from} to {@code listener} as it comes, and fails if the table is dropped.
     *
     * @param goOn asked whenever the listener has caught up, and every so often while nothing is committed
     */
    public void follow(long from, ChangeListener listener, BooleanSupplier goOn) {
        followWith((feed, after) -> feed.ofRange(listener, routes.floor(), after), from, goOn);
    }

    /** Like {@link #follow}, in the form of {@link #copyChanges}. */
    public void followCopying(long from, OutputStream out, BooleanSupplier goOn) {
        followWith((feed, after) -> feed.copyingTo(out, routes.floor(), after), from, goOn);
    }

    private void followWith(
            BiFunction<ChangeFeed, LongFunction<Request>, Transport.Reader<Long>> reader,
            long from,
            BooleanSupplier goOn) {
        ChangeFeed feed = new ChangeFeed();
        routes.continuing(from, same -> {
            LongFunction<Request> after = version -> changesRequest(same, version, null, LONG_POLL);
            long reached = from;
            do {
                reached = transport.send(after.apply(reached), reader.apply(feed, after));
            } while (goOn.getAsBoolean());
            return reached;
        });
    }

    private static Request changesRequest(TableRoutes routes, long from, @Nullable Long to, Duration wait) {
        return routes.read("GET", "/changes")
                .query("from", from)
                .query("to", to)
                .query("wait", wait.toSeconds())
                .lengthy();
    }

    /** Up to {@code limit} commits, newest first, below version {@code before} unless that is null. */
    public List<CommitInfo> history(@Nullable Long before, int limit) {
        return routes.list(
                routes.read("GET", "/history").query("before", before).query("limit", limit),
                "commits",
                CommitInfo.class);
    }

    /** Adds or changes columns, or changes settings, and returns a version that has the change. */
    public long alter(TableChange change) {
        return alter(change, null);
    }

    /** Give an idempotency key of your own if the change may be repeated after this process has crashed. */
    public long alter(TableChange change, @Nullable String idempotencyKey) {
        return routes.keyedChange(
                routes.write("PATCH", "").json(change),
                idempotencyKey,
                change.tags().isEmpty() && change.changeColumns() == null,
                routes::version);
    }

    /**
     * Commits a new version with exactly the files and epochs of an earlier one. Added columns stay. Of the
     * options it takes the key, the version, the operation and the author, and is refused with any other.
     */
    public long restore(long version, CommitOptions options) {
        return restore(At.version(version), options);
    }

    /** The same for a time or a tag. A repeat gets its first answer, whatever that stands for by then. */
    public long restore(At at, CommitOptions options) {
        Map<String, Object> which = new HashMap<>();
        which.compute("version", (name, none) -> at.version());
        which.compute("timestamp", (name, none) -> at.timestamp());
        which.compute("tag", (name, none) -> at.tag());
        return routes.keyedChange(
                commitRequest("/restore", options).json(which).lengthy(),
                options.idempotencyKey(),
                false,
                routes::version);
    }

    /** The tagged versions, in the order of their names. {@link TableChange#ofTag} sets and drops them. */
    public Map<String, Long> tags() {
        Map<String, Long> tags = new TreeMap<>();
        transport
                .send(routes.read("GET", "/tags"), JsonNode.class)
                .path("tags")
                .properties()
                .forEach(tag -> tags.put(tag.getKey(), tag.getValue().asLong()));
        return tags;
    }

    /** Gives the table a free name. It keeps its id, location and versions, and needs a new handle. */
    public void renameTo(String newName) {
        routes.change(
                routes.rename(null).json(Map.of("to", newName)),
                true,
                request -> transport.send(request, Response::status));
    }

    /** The same under a key of your own, which may be repeated when the table no longer has this name. */
    public void renameTo(String newName, String idempotencyKey) {
        transport.send(routes.rename(idempotencyKey).json(Map.of("to", newName)), Response::status);
    }

    public void drop() {
        drop(routes.nameChange("DELETE", null));
    }

    /** Drops the table only if that is still its newest version, and fails with {@code conflict} otherwise. */
    public void dropAt(long version) {
        drop(routes.nameChange("DELETE", null).query("version", version));
    }

    private void drop(Request drop) {
        routes.change(drop, true, request -> transport.send(request, Response::status));
    }

    /** Stores any number of a column's values for at least an hour. The reply has the condition that uses them. */
    public KeySetInfo keySet(String column, KeySource keys) {
        // A copy whose reply is lost changes nothing, so it is repeated as a read is.
        return transport.send(
                routes.read("POST", "/key-sets")
                        .query("column", column)
                        .body(PlanFormat.JSON_LINES.mediaType(), out -> KeyLines.write(keys, out)),
                KeySetInfo.class);
    }

    /** Plans a merge. Its tasks and its commit are reached through {@link #merge}. */
    public MergeInfo openMerge(MergeRequest request) {
        return routes.keyedChange(
                routes.write("POST", "/merges").json(request).lengthy(),
                null,
                request.readVersion() == null,
                named -> transport.send(named, MergeInfo.class));
    }

    public MergeClient merge(String id) {
        return new MergeClient(routes, id);
    }

    public List<MergeInfo> merges() {
        return routes.list(routes.read("GET", "/merges"), "merges", MergeInfo.class);
    }

    /** Writes a checkpoint now and returns its version. A full one shares nothing with earlier ones. */
    public long checkpoint(boolean full) {
        return routes.version(
                routes.read("POST", "/checkpoints").query("full", full).lengthy());
    }

    /** The indexed columns, with their progress. */
    public IndexReport indexes() {
        return transport.send(routes.read("GET", "/indexes"), IndexReport.class);
    }

    public VerifyReport verify() {
        return transport.send(routes.read("POST", "/verify").lengthy(), VerifyReport.class);
    }

    /** How far workers have got with the files that came without keys. */
    public KeyProgress keyProgress() {
        return transport.send(routes.read("GET", "/keys"), KeyProgress.class);
    }

    /**
     * Deletes the data files whose removal has expired. If the vacuum is cut off it starts again, so {@code deleted}
     * may see a path twice, and the report counts the last round only.
     */
    public VacuumReport vacuum(boolean dryRun, Consumer<String> deleted) {
        Transport.Reader<VacuumReport> reader = reply -> {
            ActionReader lines = new ActionReader(reply.body());
            while (lines.advance() != ActionReader.Kind.END) {
                lines.requireMore();
                Callbacks.run(() -> deleted.accept(lines.removedPath()));
            }
            return Json.mapper().treeToValue(lines.object(), VacuumReport.class);
        };
        return routes.change(
                routes.read("POST", "/vacuum").query("dryRun", dryRun).lengthy(),
                true,
                request -> transport.send(request, reader));
    }

    /** Each step waits up to {@code patience} for a merge, a backup or a writer that holds an earlier version. */
    public ErasureClient erasure(Duration patience) {
        return new ErasureClient(routes, patience);
    }

    /** Keeps the newest version from cleanup and vacuum, until the caller closes the pin. */
    public Pin pin() {
        return Pin.ofNewest(routes, "/pins/");
    }

    /** Like {@link #pin}, and keeps packing from the table too. Take it before you plan the files that you will remove. */
    public Pin hold() {
        return Pin.ofNewest(routes, "/holds/");
    }

    /** For a packer that keeps losing to merges. The caller closes it. */
    public Turn packingTurn() {
        return new Turn(routes);
    }

    /** The table's bytes, its small files, and how many of those are due to be packed. */
    public UpkeepStatus upkeep() {
        return transport.send(routes.read("GET", "/upkeep"), UpkeepStatus.class);
    }

    /** The first step of {@code ledgerline recover}: asks for a folder to copy a table into. */
    public RecoveryInfo beginRecovery(RecoveryRequest request) {
        return transport.send(routes.read("POST", "/recoveries").json(request).lengthy(), RecoveryInfo.class);
    }

    /** Its last step: makes that folder the table of this name. */
    public RecoveryInfo publishRecovery(String id) {
        return transport.send(
                routes.write("POST", "/recoveries/" + Request.encode(id) + "/commit")
                        .lengthy(),
                RecoveryInfo.class);
    }
}
