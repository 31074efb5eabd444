package dev.ledgerline.check.load;

import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/** Sends requests for one table to any of the coordinators, and records each exchange. Thread-safe. */
final class Client {
    private static final String TABLE_ID = "Ledgerline-Table-Id";
    private static final int REPLY_TIMEOUT_SECONDS = 30;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Attempts attempts;
    private final AtomicLong newestVersion = new AtomicLong();
    private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
    private final Target target;
    private final Recorder recorder;
    private final BiFunction<Call, Reply, Event> asEvent;

    Client(Target target, Recorder recorder, BiFunction<Call, Reply, Event> asEvent) {
        this.attempts = new Attempts(target.coordinators().size());
        this.asEvent = asEvent;
        this.target = target;
        this.recorder = recorder;
    }

    /** The greatest version that any reply has stated. */
    long newestVersion() {
        return newestVersion.get();
    }

    /** Whether some plain commit was acknowledged as this version. */
    boolean isAcknowledged(long version) {
        return acknowledged.contains(version);
    }

    int anyCoordinator() {
        return ThreadLocalRandom.current().nextInt(target.coordinators().size());
    }

    /** A slow store makes a coordinator answer {@code busy} or {@code outcome_unknown}, even with no fault. */
    void createTable(Duration retention) throws InterruptedException {
        Request create = new Request(
                Question.of(Kind.DESCRIBE), "PUT", "", target.tokens().admin());
        long deadline = System.nanoTime() + Attempts.GIVE_UP.toNanos();
        for (boolean mayExist = false; ; Thread.sleep(Attempts.RETRY_PAUSE_MILLIS)) {
            Answer answer = exchange(target.coordinator(0), create.withBody(Wire.table(retention)))
                    .answer();
            if (answer.succeeded() || (mayExist && answer.status() == 409)) {
                return;
            }
            if (answer.status() != 503 || System.nanoTime() > deadline) {
                throw new IllegalStateException("The table " + target.table() + " could not be created: " + answer);
            }
            mayExist |= !answer.wroteNothing();
        }
    }

    Reply untilSettled(Request request) throws InterruptedException {
        return untilSettled(request, anyCoordinator());
    }

    Reply untilSettled(Request request, int firstCoordinator) throws InterruptedException {
        return attempts.untilSettled(
                        number -> once(request, number), firstCoordinator, request.patience(), reply -> reply.answer()
                                .settled())
                .orElse(Reply.none("gave up"));
    }

    Reply once(Request request, int coordinator) throws InterruptedException {
        String url = target.coordinator(coordinator);
        long start = recorder.now();
        Reply reply = exchange(url, request);
        long end = recorder.now();
        recorder.add(asEvent.apply(new Call(url, start, end, request.question(), reply.answer()), reply));
        reply.defect(request)
                .ifPresent(defect -> recorder.add(new Malformed(url, end, request.route() + ": " + defect)));
        if (request.question().kind() == Kind.COMMIT && reply.answer().succeeded()) {
            acknowledged.add(reply.answer().version());
        }
        newestVersion.accumulateAndGet(reply.answer().version(), Math::max);
        return reply;
    }

    /** Sends a request once, to race with whatever the caller does next. */
    void inBackground(Request request) {
        inBackground(request, anyCoordinator());
    }

    void inBackground(Request request, int coordinator) {
        attempts.late(number -> once(request, number), coordinator, 0);
    }

    /** Sends a request once after a delay, as a network that had held it up would. */
    void late(Request request, long delayMillis) {
        attempts.late(number -> once(request, number), anyCoordinator(), delayMillis);
    }

    void finish() throws InterruptedException {
        attempts.finish();
    }

    private Reply exchange(String url, Request request) throws InterruptedException {
        HttpRequest.Builder builder = HttpRequest.newBuilder(
                        URI.create(url + "/v1/tables/" + target.table() + request.route()))
                .method(request.method(), BodyPublishers.ofString(request.body()));
        if (!request.token().isEmpty()) {
            builder.header("Authorization", "Bearer " + request.token());
        }
        if (!request.key().isEmpty()) {
            builder.header("Idempotency-Key", request.key());
        }
        if (!request.tableId().isEmpty()) {
            builder.header(TABLE_ID, request.tableId());
        }
        if (request.asksForArrow()) {
            builder.header("Accept", ArrowPlan.MEDIA_TYPE);
        }
        Future<HttpResponse<byte[]>> pending = http.sendAsync(builder.build(), BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> response = pending.get(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            return Reply.parse(
                    request,
                    response.statusCode(),
                    response.headers().firstValue(TABLE_ID).orElse(""),
                    response.body());
        } catch (ExecutionException | TimeoutException e) {
            pending.cancel(true);
            return Reply.none(e.toString());
        } catch (IOException e) {
            recorder.add(new Malformed(url, recorder.now(), request.route() + ": a whole reply cannot be read: " + e));
            return Reply.none(e.toString());
        }
    }
}
