package dev.ledgerline.check.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Exchange;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Attempts;
import dev.ledgerline.check.load.Target;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/** Sends requests about the name to any of the coordinators, and records each exchange. Thread-safe. */
public final class NameClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String TABLE_ID = "Ledgerline-Table-Id";
    private static final String POSITION = "Ledgerline-Position";
    private static final Set<Kind> END_IN_A_LINE = EnumSet.of(Kind.PLAN, Kind.CHANGES, Kind.VACUUM);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int REPLY_TIMEOUT_SECONDS = 30;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Target target;
    private final Recorder recorder;
    private final Attempts attempts;
    private volatile String position = "";

    /** The key and the table's id may be empty. */
    public record Request(Question question, String method, String route, String key, String body, String table) {
        static Request read(Question question, String route, String table) {
            return new Request(question, "GET", route, "", "", table);
        }

        Request naming(String newTable) {
            return new Request(question, method, route, key, body, newTable);
        }
    }

    /** An entry of a plan. The minimum of its column {@code serial} tells which it is. */
    public record Entry(String path, long serial) {}

    public record Reply(Answer answer, String table, List<JsonNode> lines) {
        static Reply none(String why) {
            return new Reply(Answer.none(why), "", List.of());
        }

        public List<Entry> entries() {
            return lines.stream()
                    .filter(line -> line.has("add"))
                    .map(line -> new Entry(
                            line.at("/add/path").asText(),
                            line.at("/add/stats/minValues/serial").asLong(Question.NONE)))
                    .toList();
        }

        String location() {
            return lines.isEmpty() ? "" : lines.get(0).path("location").asText();
        }
    }

    public NameClient(Target target, Recorder recorder) {
        this.target = target;
        this.recorder = recorder;
        attempts = new Attempts(target.coordinators().size());
    }

    Reply untilSettled(Request request) throws InterruptedException {
        return untilSettled(target.table(), request, (call, reply) -> asExchange(request, call, reply));
    }

    public Reply untilSettled(String name, Request request, BiFunction<Call, Reply, Event> asEvent)
            throws InterruptedException {
        return attempts.untilSettled(
                        number -> once(name, request, number, asEvent),
                        anyCoordinator(),
                        PATIENCE,
                        reply -> reply.answer().settled())
                .orElse(Reply.none("gave up"));
    }

    void late(Request request, long delayMillis) {
        attempts.late(
                number -> once(target.table(), request, number, (call, reply) -> asExchange(request, call, reply)),
                anyCoordinator(),
                delayMillis);
    }

    public void finish() throws InterruptedException {
        attempts.finish();
    }

    private int anyCoordinator() {
        return ThreadLocalRandom.current().nextInt(target.coordinators().size());
    }

    private Reply once(String name, Request request, int coordinator, BiFunction<Call, Reply, Event> asEvent)
            throws InterruptedException {
        String url = target.coordinator(coordinator);
        long start = recorder.now();
        Reply reply = exchange(url, name, request);
        Call call = new Call(url, start, recorder.now(), request.question(), reply.answer());
        recorder.add(asEvent.apply(call, reply));
        return reply;
    }

    private static Exchange asExchange(Request request, Call call, Reply reply) {
        List<Long> files = request.question().kind() == Kind.PLAN
                ? reply.entries().stream().map(Entry::serial).toList()
                : List.of();
        return new Exchange(call, request.table(), reply.table(), reply.location(), files);
    }

    private Reply exchange(String url, String name, Request request) throws InterruptedException {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(url + "/v1/tables/" + name + request.route()))
                .method(request.method(), BodyPublishers.ofString(request.body()))
                .header("Authorization", "Bearer " + target.tokens().admin());
        if (!request.key().isEmpty()) {
            builder.header("Idempotency-Key", request.key());
        }
        if (!request.table().isEmpty()) {
            builder.header(TABLE_ID, request.table());
        }
        // Often that of an earlier table, which must not trouble this one.
        if (request.method().equals("GET")
                && !position.isEmpty()
                && ThreadLocalRandom.current().nextBoolean()) {
            builder.header(POSITION, position);
        }
        Future<HttpResponse<String>> pending = http.sendAsync(builder.build(), BodyHandlers.ofString());
        try {
            return parse(request.question().kind(), pending.get(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        } catch (ExecutionException | TimeoutException e) {
            pending.cancel(true);
            return Reply.none(e.toString());
        } catch (IOException e) {
            recorder.add(new Malformed(url, recorder.now(), request.route() + ": a whole reply cannot be read: " + e));
            return Reply.none(e.toString());
        }
    }

    private Reply parse(Kind kind, HttpResponse<String> response) throws IOException {
        List<JsonNode> lines = JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(response.body())
                .readAll();
        JsonNode last = lines.isEmpty() ? MissingNode.getInstance() : lines.get(lines.size() - 1);
        int status = response.statusCode();
        if (status / 100 != 2) {
            Answer refusal = new Answer(
                    status, last.path("code").asText(), last.path("detail").asText(), Question.NONE, 0, 0);
            return new Reply(refusal, "", List.of());
        }
        JsonNode summary = END_IN_A_LINE.contains(kind) ? last.path("end") : last;
        if (END_IN_A_LINE.contains(kind) && summary.isMissingNode()) {
            return Reply.none("no end line");
        }
        response.headers().firstValue(POSITION).ifPresent(seen -> position = seen);
        return new Reply(
                new Answer(status, "ok", "", summary.path("version").asLong(Question.NONE), 0, 0),
                response.headers().firstValue(TABLE_ID).orElse(""),
                lines);
    }
}
