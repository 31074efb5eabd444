package dev.ledgerline.bench.load;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.History;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.Observation;
import dev.ledgerline.bench.history.RequestClass;
import dev.ledgerline.bench.history.Workload;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.Arrivals;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A load generator's view of one synthetic table. It sends requests, and records each. Safe to share between threads.
 */
public final class Session implements AutoCloseable {
    interface Request {
        Answer send() throws IOException;
    }

    private static final Duration RETRY_FOR = Duration.ofSeconds(60);
    private static final Duration SETTLE_FOR = Duration.ofMinutes(3);
    private static final int SETTLERS = 64;

    private final String coordinators;
    private final Duration retryFor;
    private final String location;
    private final String logLocation;
    private final LedgerlineClient client;
    private final TableClient table;
    private final @Nullable Position start;
    private final History.Header header;
    private final Shipments model;
    private final Workload workload;
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final Map<Observation, ToLongFunction<TableClient>> gaveUp = new ConcurrentHashMap<>();
    private final AtomicLong newestVersion = new AtomicLong();
    private final AtomicLong newestCommit = new AtomicLong();
    private final Duration retention;
    private final NavigableMap<Long, Long> versionBySecond = new ConcurrentSkipListMap<>();
    private volatile long startNanos = System.nanoTime();

    /** The table must hold just the files that {@code synth} left; see {@link Baseline}. */
    public Session(String coordinators, String tableName, LoadSettings settings) {
        this(coordinators, tableName, settings, null, RETRY_FOR);
    }

    /** @param earlier the run that last changed the table, if this one continues it */
    public Session(
            String coordinators,
            String tableName,
            LoadSettings settings,
            History.@Nullable Header earlier,
            Duration retryFor) {
        this.retryFor = retryFor;
        this.coordinators = coordinators;
        this.client = connect();
        this.table = client.table(tableName);
        try {
            TableInfo info = table.describe();
            this.start = table.position();
            TableSpec spec = TableSpec.of(info.definition());
            this.header = new History.Header(spec, settings, info.version(), earlier);
            this.model = new Shipments(spec);
            this.workload = new Workload(model, header);
            this.location = info.location();
            this.logLocation = info.logLocation();
            newestCommit.set(workload.firstCommit() - 1);
            this.retention = info.definition().retention();
            newestVersion.set(info.version());
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** A client with connections of its own. The caller closes it. */
    LedgerlineClient connect() {
        return Attempts.listenTo(LedgerlineClient.builder(coordinators))
                .retryFor(retryFor)
                .connect();
    }

    /** The position from before the session's first file. */
    @Nullable
    Position storedAfter() {
        return start;
    }

    public TableClient table() {
        return table;
    }

    public Shipments model() {
        return model;
    }

    /** The table's folder in the store. */
    String logLocation() {
        return logLocation;
    }

    String location() {
        return location;
    }

    Workload workload() {
        return workload;
    }

    LoadSettings settings() {
        return header.load();
    }

    long newestVersion() {
        return newestVersion.get();
    }

    /** The oldest version that is safely within the table's retention, as far as this session can tell. */
    long oldestReadableVersion() {
        if (retention.toDays() > Arrivals.DAYS) {
            return 0;
        }
        Map.Entry<Long, Long> then =
                versionBySecond.ceilingEntry(nowMicros() / 1_000_000 - retention.toSeconds() * 3 / 4);
        return then == null ? newestVersion() : then.getValue();
    }

    /** The position after the newest file that this session has committed or, going by versions, others have. */
    public long newestPosition() {
        long versions = settings().commitRate() == 0 ? 0 : newestVersion() - header.baseVersion();
        return workload.firstAdded(Math.max(newestCommit.get() + 1, workload.firstCommit() + versions));
    }

    /** Sets the moment from which requests are timed. */
    void startAt(long nanoTime) {
        startNanos = nanoTime;
    }

    /** Records how far this session's times may be from the clock's, given the reading that it started by. */
    void compareWith(Clock clock, Clock.Reading first) {
        long errorMicros = 0;
        String failure = null;
        try {
            errorMicros = first.errorUntil(clock.read()) / 1_000 + 1;
        } catch (LedgerlineException e) {
            failure = e.toString();
        }
        observations.add(new Observation(RequestClass.CLOCK, 0, null, 0, errorMicros, 0, 0, 0, null, 0, failure));
    }

    /** Fails the run, since the request that caused this is not in the history. */
    void noteEarlyStop(RuntimeException cause) {
        String failure = "The shard stopped early: " + cause;
        observations.add(
                new Observation(RequestClass.FINAL_CHECK, 0, null, nowMicros(), 0, 0, 0, -1, null, 0, failure));
    }

    public long nowMicros() {
        return micros(System.nanoTime());
    }

    void sleepUntil(long micros) {
        Threads.sleepUntil(startNanos + micros * 1_000);
    }

    /** The query in the words of this table's schema. */
    public String sql(Query query) {
        return query.sql(model.spec().schema());
    }

    /** Plans at the newest version. */
    public Observation plan(RequestClass type, Query query, PlanFormat format, long dueMicros) {
        PlanRequest request = PlanRequest.where(sql(query));
        return record(type, 0, query, dueMicros, newestVersion(), () -> read(query, request, format));
    }

    Observation planWithStats(RequestClass type, Query query, long dueMicros) {
        PlanRequest request = PlanRequest.where(sql(query)).withStats(true);
        return record(type, 0, query, dueMicros, newestVersion(), () -> read(query, request, PlanFormat.JSON_LINES));
    }

    Observation planAt(long version, Query query, long dueMicros) {
        PlanRequest request = PlanRequest.where(sql(query)).at(At.version(version));
        return record(
                RequestClass.OLDER_VERSION,
                0,
                query,
                dueMicros,
                version,
                () -> read(query, request, PlanFormat.JSON_LINES));
    }

    /** The actions of the workload's commit with this number. */
    public Actions actions(long commit) {
        ActionText actions = new ActionText(model);
        StringBuilder text = new StringBuilder();
        workload.added(commit).forEach(number -> actions.appendAdd(number, text));
        workload.removed(commit).forEach(number -> actions.appendRemove(number, text));
        return Actions.jsonLines(text.toString().getBytes(StandardCharsets.UTF_8));
    }

    public Observation commit(TableClient writer, long commit, Actions actions, long dueMicros) {
        CommitOptions keyed = CommitOptions.NONE
                .withIdempotencyKey("bench-" + header.baseVersion() + "-" + commit)
                .withStoredAfter(start);
        Observation outcome = write(RequestClass.COMMIT, commit, dueMicros, writer, to -> to.commit(actions, keyed));
        newestCommit.accumulateAndGet(commit, Math::max);
        return outcome;
    }

    /** Records a request that takes a version, and that answers with the same one if it is repeated. */
    Observation write(
            RequestClass type, long number, long dueMicros, TableClient writer, ToLongFunction<TableClient> request) {
        Observation outcome = record(
                type, number, null, dueMicros, newestVersion(), () -> Answer.now(request.applyAsLong(writer), null));
        if (!outcome.succeeded()) {
            gaveUp.put(outcome, request);
        }
        return outcome;
    }

    /** Repeats each write that gave up, to learn the version that it has or now gets. It still counts as failed. */
    void settle() {
        if (gaveUp.isEmpty()) {
            return;
        }
        Map<Observation, Long> versions = new ConcurrentHashMap<>();
        List<Observation> writes = List.copyOf(gaveUp.keySet());
        AtomicBoolean clusterIsGone = new AtomicBoolean();
        try (LedgerlineClient patient =
                LedgerlineClient.builder(coordinators).retryFor(SETTLE_FOR).connect()) {
            Threads.forEach("settle", SETTLERS, writes.size(), index -> {
                ToLongFunction<TableClient> write = Objects.requireNonNull(gaveUp.get(writes.get(index)));
                try {
                    // Without a cluster, the history is worth more than further waiting.
                    if (!clusterIsGone.get()) {
                        versions.put(writes.get(index), write.applyAsLong(patient.table(table.name())));
                    }
                } catch (LedgerlineException e) {
                    if (e.code() == ErrorCode.BUSY || e.code() == ErrorCode.OUTCOME_UNKNOWN) {
                        clusterIsGone.set(true);
                    }
                }
            });
        }
        gaveUp.clear();
        observations.removeIf(versions::containsKey);
        versions.forEach((write, version) -> observations.add(write.settledAt(version)));
    }

    /** Sends a request and records its outcome, which may be a failure. See {@link Observation} for the parameters. */
    Observation record(
            RequestClass type, long number, @Nullable Query query, long dueMicros, long floor, Request request) {
        long dueNanos = startNanos + dueMicros * 1_000;
        Attempts attempts = Attempts.begin();
        Answer answer;
        String failure = null;
        try {
            answer = settings().hasOverload() && type.isImpatient()
                    ? Deadline.sendBy(dueNanos + LoadSettings.PATIENCE.toNanos(), request)
                    : request.send();
            long newest = newestVersion.accumulateAndGet(answer.version(), Math::max);
            versionBySecond.putIfAbsent(nowMicros() / 1_000_000, newest);
        } catch (IOException | LedgerlineException e) {
            answer = Answer.now(-1, null);
            failure = e instanceof Deadline.Expired ? Observation.ABANDONED : e.toString();
        }
        Observation outcome = new Observation(
                type,
                number,
                query,
                dueMicros,
                micros(answer.lastBytesNanos()) - dueMicros,
                micros(answer.firstBytesNanos()) - dueMicros,
                floor,
                answer.version(),
                answer.files(),
                attempts.setbacks(),
                failure,
                type.isProbe() ? null : attempts.phaseMicros(dueNanos, answer.lastBytesNanos()));
        observations.add(outcome);
        return outcome;
    }

    /** Records how long the store took over a request, from now. */
    void time(RequestClass type, Runnable request) {
        record(type, 0, null, nowMicros(), 0, () -> {
            request.run();
            return Answer.now(0, null);
        });
    }

    public History history() {
        return new History(header, List.copyOf(observations));
    }

    @Override
    public void close() {
        client.close();
    }

    private Answer read(Query query, PlanRequest request, PlanFormat format) throws IOException {
        if (query.isByKey(model)) {
            try (Plan plan = table.plan(request)) {
                return KeyPlanReader.read(plan, model, query.low());
            }
        }
        try (InputStream plan = table.planBytes(request, format)) {
            return format != PlanFormat.JSON_LINES ? ArrowPlanReader.read(plan) : JsonPlanReader.read(plan);
        }
    }

    private long micros(long nanos) {
        return (nanos - startNanos) / 1_000;
    }
}
