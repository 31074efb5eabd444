package dev.ledgerline.server.http;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MemberList;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.api.ServerTiming;
import dev.ledgerline.api.TimeHeaders;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.table.TableRenamedException;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.BufferBudget;
import dev.ledgerline.server.admission.Caller;
import dev.ledgerline.server.admission.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpCookie;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request, from its headers to the last byte of its reply.
 *
 * <p>It is a chain of steps. Each runs on some thread and ends by arranging the next one, by answering or by
 * throwing, so only one thread works on it at a time. What it {@linkplain #own owns} is closed however it ends.
 */
public final class Exchange implements Caller {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    /** A reply this small goes into the socket's buffer at once. */
    private static final int UNCHARGED_REPLY_BYTES = 16 << 10;

    private static final String LARGE = "Large";

    private final Traffic traffic;
    private final Request request;
    private final Response response;
    private final Callback completion;
    private final Problem.Format errors;
    private final EndPoint endPoint;
    private final StallClock stall = new StallClock();
    private final RequestBody body;
    private final Deque<AutoCloseable> owned = new ArrayDeque<>();
    private final AtomicBoolean ended = new AtomicBoolean();

    private final Steps steps;

    private final Trace trace = new Trace(System::nanoTime);
    private String operation = "unknown";
    private String kind = "";
    private String client;
    private String table = "";
    private Access access = Access.FULL;
    private Parameters path = Parameters.NONE;
    private Parameters query = Parameters.NONE;
    private Runnable beforeSuccess = () -> {};
    private boolean failed;
    private boolean isBulk;

    /** The thread that is still in the request's first step, and the step that it will go on with. */
    private volatile @Nullable Thread dispatching;

    private @Nullable Runnable nextOnDispatcher;

    Exchange(Traffic traffic, Request request, Response response, Callback completion, Problem.Format errors) {
        this.traffic = traffic;
        this.request = request;
        this.response = response;
        this.completion = completion;
        this.errors = errors;
        this.endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        this.client = Objects.requireNonNullElse(Request.getRemoteAddr(request), "");
        this.body = new RequestBody(this, request, stall);
        this.steps = new Steps(this, endPoint);
    }

    void bind(RouteTable.Match match) {
        path = new Parameters(match.pathValues());
        String name = path.optionalText("table");
        List<String> namespace = path.levels("namespace");
        // Trino takes no name with an @, so in Iceberg's paths a ~ may stand before a version too.
        table = name == null ? "" : Namespaces.fullName(namespace, namespace.isEmpty() ? name : name.replace('~', '@'));
        access.requireReach(match.route(), table);
        query = Parameters.ofQuery(request, match.route().parameters());
        steps.bind(match.route());
    }

    /** Whether the last long reply for this path met damage. */
    boolean followsDamage() {
        return traffic.damagedPaths().contains(Request.getPathInContext(request));
    }

    void noteDamage(boolean met) {
        if (met) {
            traffic.damagedPaths().add(Request.getPathInContext(request));
        } else {
            traffic.damagedPaths().remove(Request.getPathInContext(request));
        }
    }

    /** Names this request in metrics. */
    void countAs(String operation) {
        this.operation = operation;
        this.kind = operation;
    }

    /** Narrows its {@link #kind} below that of its route. Must come before it enters a lane. */
    public void setKind(String kind) {
        this.kind = kind;
    }

    /** For a call that a peer makes on a client's behalf. Must come before it enters a lane. */
    public void queueAs(String client) {
        this.client = client;
    }

    /** Must come before it enters a lane. */
    public void markAsBulk() {
        isBulk = true;
    }

    /** Keeps a request that takes seconds by its nature out of the latencies of its small kin. */
    public void countAsLarge() {
        operation += operation.endsWith(LARGE) ? "" : LARGE;
    }

    /** What the request's token allows. */
    public Access access() {
        return access;
    }

    public void limitTo(Access access) {
        this.access = access;
    }

    public Parameters path() {
        return path;
    }

    /** As it was sent. */
    public String wholePath() {
        return request.getHttpURI().getPath();
    }

    public Parameters query() {
        return query;
    }

    public @Nullable String header(String name) {
        return request.getHeaders().get(name);
    }

    /** Whether the Accept or Content-Type header names this type. */
    public boolean headerNames(HttpHeader header, String mediaType) {
        return request.getHeaders().getQualityCSV(header).stream()
                .anyMatch(value -> value.split(";", 2)[0].strip().equalsIgnoreCase(mediaType));
    }

    public RequestBody body() {
        return body;
    }

    Trace trace() {
        return trace;
    }

    public Steps steps() {
        return steps;
    }

    public Admission admission() {
        return traffic.admission();
    }

    /** Closes {@code resource} when the answer is ready, or the request fails. */
    public <T extends AutoCloseable> T own(T resource) {
        synchronized (owned) {
            owned.push(resource);
        }
        return resource;
    }

    /**
     * Runs a step that may block, once it has a place in {@code lane}. The place is given back when it returns. It
     * may be {@linkplain Steps run again later}.
     */
    public void runIn(Lane lane, Runnable step) {
        steps.runIn(lane, step);
    }

    /** Runs a step whose result is the reply, as JSON. */
    public void answerIn(Lane lane, Supplier<?> step) {
        runIn(lane, () -> sendJson(200, step.get()));
    }

    /** Runs a step whose reply has no content. */
    public void acknowledgeIn(Lane lane, Runnable step) {
        runIn(lane, () -> {
            step.run();
            sendNoContent();
        });
    }

    /** Reads the body as JSON, whatever its Content-Type, and runs a step with it. No body counts as {@code {}}. */
    public <T> void runWithJson(Lane lane, Class<T> type, Consumer<T> step) {
        runWithBody(lane, json -> step.accept(RequestBody.parse(json, type)));
    }

    public void runWithBody(Lane lane, Consumer<byte[]> step) {
        body.readAll(
                RequestBody.MAX_JSON_BYTES,
                json -> runIn(RequestBody.isLong(json.length) ? admission().heavy() : lane, () -> step.accept(json)));
    }

    /** Like {@link #runIn}, but keeps the place for the steps that follow. */
    public void moveTo(Lane lane, Runnable step) {
        steps.moveTo(lane, step);
    }

    /** They hold on to a table, which a request that waits must not. */
    void forgetLaterHeaders() {
        beforeSuccess = () -> {};
    }

    /** Runs the first step, and the second too if that has its place at once. Waking another thread costs more than a plan's search. */
    void dispatch(Runnable first) {
        dispatching = Thread.currentThread();
        attempt(first);
        dispatching = null;
        Runnable second = nextOnDispatcher;
        nextOnDispatcher = null;
        if (second != null) {
            attempt(second);
        }
    }

    /** Runs the next step of a request that holds a place. */
    public void resume(Runnable step) {
        if (Thread.currentThread().equals(dispatching) && nextOnDispatcher == null) {
            nextOnDispatcher = step;
            return;
        }
        trace.idleIn(Phase.QUEUE);
        try {
            traffic.threads().execute(() -> attempt(step));
        } catch (RejectedExecutionException stopped) {
            abort(stopped);
        }
    }

    /** Runs a step on this thread. Whatever it throws becomes the answer. */
    public void attempt(Runnable step) {
        try {
            trace.work(step);
        } catch (Throwable failure) {
            fail(Problem.of(failure), failure);
        }
    }

    public void setHeader(String name, Object value) {
        response.getHeaders().put(name, value.toString());
    }

    public List<HttpCookie> cookies() {
        return Request.getCookies(request);
    }

    public void addCookie(HttpCookie cookie) {
        Response.addCookie(response, cookie);
    }

    /** Has {@code set} give a successful reply the headers that are known only by then. */
    public void setHeadersLater(Runnable set) {
        beforeSuccess = set;
    }

    public void sendJson(int status, Object value) {
        send(status, MediaTypes.JSON, Json.toBytes(value));
    }

    public void sendNoContent() {
        release();
        setStatus(204);
        write(List.of(), true, this::end);
    }

    public void send(int status, String contentType, byte[] content) {
        BufferBudget.Account account = admission().replies().open(this);
        if (content.length > UNCHARGED_REPLY_BYTES && !steps.isStream()) {
            if (!steps.onlyReads() || failed) {
                account.charge(content.length);
            } else if (!account.tryCharge(content.length)) {
                steps.requireStream();
            }
        }
        release();
        own(account);
        begin(status, contentType, content.length);
        write(List.of(ByteBuffer.wrap(content)), true, this::end);
    }

    /** A {@code length} of -1 is not known yet. */
    void begin(int status, String contentType, long length) {
        setStatus(status);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
        if (length >= 0) {
            response.getHeaders().remove(HttpHeader.TRANSFER_ENCODING);
            response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
        } else if (hasChunks()) {
            // On a connection that is to be closed, Jetty would send no chunks, and a cut would look like the end.
            response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
        }
    }

    /** Whether HTTP itself can show that a reply of unknown length is whole. HTTP/1.0 cannot. */
    public boolean hasChunks() {
        return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1;
    }

    private void setStatus(int status) {
        response.setStatus(status);
        setHeader(ServerTiming.HEADER, trace.timing().toHeader());
        setHeader(TimeHeaders.TIME, System.currentTimeMillis());
        if (traffic.isShedding()) {
            setHeader(MemberList.OVERLOADED_HEADER, true);
        }
        if (traffic.hasBacklog()) {
            setHeader(MemberList.BACKLOG_HEADER, true);
        }
        if (!failed) {
            beforeSuccess.run();
        }
        forgetLaterHeaders();
    }

    /** Sends {@code content} as fast as the client takes it, then runs a step that must not block. */
    void write(List<ByteBuffer> content, boolean last, Runnable then) {
        Callback done = Callback.from(() -> attempt(then), failure -> resume(() -> abort(failure)));
        trace.idleIn(Phase.SEND);
        Trace.run(Phase.SEND, new SlicedWrite(response, content, last, stall, done)::iterate);
    }

    void writeAndWait(ByteBuffer content) {
        Callback.Completable sent = new Callback.Completable();
        new SlicedWrite(response, List.of(content), false, stall, sent).iterate();
        try (Trace.Span unused = Trace.enter(Phase.SEND)) {
            sent.join();
        } catch (CompletionException e) {
            throw new LedgerlineException(ErrorCode.BAD_REQUEST, "The client stopped reading the reply.", e);
        }
    }

    void fail(Problem problem, @Nullable Throwable cause) {
        boolean answerable = !failed && !response.isCommitted() && !ended.get();
        failed = true;
        traffic.observer().failed(operation, table(), problem, cause);
        if (!answerable) {
            abort(cause);
            return;
        }
        if (problem.status() == ErrorCode.BUSY.status()) {
            response.getHeaders().put(HttpHeader.RETRY_AFTER, 1);
        }
        if (problem.code() == ErrorCode.UNAUTHORIZED) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        }
        Problem told = cause instanceof TableRenamedException renamed && !access.covers(renamed.newName())
                ? Problem.of(problem.code(), renamed.detailWithoutNewName())
                : problem;
        send(told.status(), errors.contentType(), errors.encode(told));
    }

    /** Follows the last byte of the reply. */
    void end() {
        if (ended.compareAndSet(false, true)) {
            release();
            steps.leaveStreams();
            if (!failed) {
                traffic.observer().succeeded(operation, table(), trace);
            }
            body.discardRest(() -> {
                traffic.remove(this);
                completion.succeeded();
            });
        }
    }

    /** Drops the connection without the final chunk, so that no client takes a part of a reply for the whole. */
    private void abort(@Nullable Throwable cause) {
        if (ended.compareAndSet(false, true)) {
            release();
            steps.leaveStreams();
            traffic.remove(this);
            completion.failed(new Request.Handler.AbortException(cause));
        }
    }

    private void release() {
        while (true) {
            AutoCloseable resource;
            synchronized (owned) {
                resource = owned.poll();
            }
            if (resource == null) {
                return;
            }
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("Could not clean up after {} on '{}': {}", operation, table(), e.toString());
            }
        }
    }

    @Override
    public String table() {
        return table;
    }

    @Override
    public String client() {
        return client;
    }

    @Override
    public String kind() {
        return kind;
    }

    @Override
    public boolean isBulk() {
        return isBulk;
    }

    @Override
    public long stalledNanos() {
        return steps.client.hasGone() ? Long.MAX_VALUE : stall.nanos();
    }

    @Override
    public void cutOff() {
        if (!steps.client.end()) {
            stall.stop();
            traffic.observer().cutOff();
            endPoint.close();
        }
    }

    @Override
    public void refuse(LedgerlineException reason) {
        fail(Problem.of(reason), reason);
    }
}
