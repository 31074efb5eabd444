package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Delivery;
import dev.ledgerline.check.history.Event.TableVersion;
import dev.ledgerline.check.history.Event.Write;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Works a name whose table is dropped and created again every few seconds. Every kind of write is sent as a correct
 * client sends it, and copies of it arrive seconds later at any coordinator. Thread-safe.
 */
final class ReusedName {
    private static final int LONGEST_DELAY_MILLIS = 6_000;
    private static final int LONGEST_LIFE_MILLIS = 6_000;
    private static final int REPLACED_PATHS = 3;

    /** An alteration adds its own number in seconds to this retention. It has no author to be known by. */
    private static final Duration RETENTION = Duration.ofDays(1);

    private final Client client;
    private final Recorder recorder;
    private final String token;
    private final Random random;
    private final AtomicLong serial = new AtomicLong();
    private volatile Seen seen = new Seen("", 0, Question.NONE);

    // Guarded by this: how far the log has been copied.
    private String copiedTable = "";
    private long copiedVersion;

    /** What the last description said. */
    private record Seen(String table, long version, long epoch) {}

    ReusedName(Target main, Recorder recorder, Random random) {
        Target target = new Target(main.coordinators(), main.tokens(), main.table() + "-reused", main.store());
        this.client = new Client(target, recorder, ReusedName::asDelivery);
        this.recorder = recorder;
        this.token = main.tokens().admin();
        this.random = random;
    }

    void workIn(Crowd crowd) {
        crowd.add(200, this::createAndDrop);
        crowd.add(100, this::describe);
        crowd.add(150, onceCreated(this::commit));
        crowd.add(150, onceCreated(this::commit));
        crowd.add(300, onceCreated(this::stream));
        crowd.add(400, onceCreated(this::restore));
        crowd.add(1_000, onceCreated(this::alter));
        crowd.add(400, onceCreated(this::merge));
        crowd.add(200, onceCreated(() -> read(Kind.PLAN, "/files")));
        crowd.add(200, onceCreated(() -> read(Kind.LIST_MERGES, "/merges")));
        crowd.add(300, onceCreated(this::copyLog));
    }

    /** Waits for the copies that are still held up. */
    void finish() throws InterruptedException {
        client.finish();
    }

    private Crowd.Step onceCreated(Crowd.Step step) {
        return () -> {
            if (!seen.table().isEmpty()) {
                step.run();
            }
        };
    }

    private void createAndDrop() throws InterruptedException {
        send(write(Kind.CREATE, ""), "PUT", "", Wire.table(RETENTION));
        if (describe()) {
            Thread.sleep(random.nextInt(LONGEST_LIFE_MILLIS));
            copyLog();
            send(write(Kind.DROP, seen.table()), "DELETE", "", "");
        }
    }

    /** Replaces a path that others replace too, and adds a new one. A restore that misses it leaves a mixture. */
    private void commit() throws InterruptedException {
        DataFile replacement = new DataFile("shared-" + random.nextInt(REPLACED_PATHS), serial.incrementAndGet());
        Actions actions = new Actions(List.of(replacement, newFile()), List.of(), true);
        Write write = write(Kind.COMMIT, seen.table(), "", actions, Question.NONE);
        send(write, "POST", "/commits?author=" + write.id(), Wire.lines(actions));
    }

    /** Sends the last epoch again, or the next. */
    private void stream() throws InterruptedException {
        Seen last = seen;
        long epoch = Math.max(1, last.epoch() + (random.nextInt(3) == 0 ? 0 : 1));
        Write write = write(Kind.COMMIT, last.table(), "", addingOne(), epoch);
        String route = "/commits?author=%s&app=%s&epoch=%d".formatted(write.id(), Write.APP, epoch);
        send(write, "POST", route, Wire.lines(write.actions()));
    }

    private void restore() throws InterruptedException {
        Seen last = seen;
        Write write =
                write(Kind.RESTORE, last.table(), "", Actions.NONE, Math.max(0, last.version() - random.nextInt(8)));
        send(write, "POST", "/restore?author=" + write.id(), "{\"version\":" + write.number() + "}");
    }

    private void alter() throws InterruptedException {
        Write write = write(Kind.ALTER, seen.table());
        send(write, "PATCH", "", "{\"retention\":\"" + RETENTION.plusSeconds(Long.parseLong(write.id())) + "\"}");
    }

    private void merge() throws InterruptedException {
        String table = seen.table();
        Write opening = write(Kind.OPEN_MERGE, table);
        String body = "{\"where\":\"shipment_id < 0\",\"tasks\":1,\"author\":\"" + opening.id() + "\"}";
        Reply opened = send(opening, "POST", "/merges", body);
        if (!opened.answer().succeeded()) {
            return;
        }
        String route = "/merges/" + opened.last().path("id").asText();
        Write result = write(Kind.PUT_RESULT, table, opening.id(), addingOne(), Question.NONE);
        send(result, "PUT", route + "/tasks/0/result", Wire.lines(result.actions()));
        // Either may be held up, and so meet a merge that the other has ended.
        for (int ends = 1 + random.nextInt(2); ends > 0; ends--) {
            boolean commits = random.nextBoolean();
            Write end = write(
                    commits ? Kind.COMMIT_MERGE : Kind.ABANDON_MERGE, table, opening.id(), Actions.NONE, Question.NONE);
            send(end, commits ? "POST" : "DELETE", commits ? route + "/commit" : route, "");
        }
    }

    /** Returns whether there is a table. */
    private boolean describe() throws InterruptedException {
        Reply reply = read(Kind.DESCRIBE, "");
        if (reply.answer().succeeded()) {
            seen = new Seen(reply.tableId(), reply.answer().version(), epochOf(reply));
        }
        return reply.answer().succeeded();
    }

    private Reply read(Kind kind, String route) throws InterruptedException {
        return client.untilSettled(new Request(Question.of(kind), "GET", route, token));
    }

    private synchronized void copyLog() throws InterruptedException {
        String table = seen.table();
        long from = table.equals(copiedTable) ? copiedVersion : 0;
        Reply reply = client.untilSettled(
                new Request(Question.of(Kind.CHANGES).at(from), "GET", "/changes?from=" + from, token).naming(table));
        for (Body.Section section : reply.body().sections()) {
            JsonNode commit = section.heading().path("commit");
            if (commit.isMissingNode() || !reply.tableId().equals(table)) {
                continue;
            }
            long version = commit.path("version").asLong();
            String write = commit.has("author") ? commit.path("author").asText() : alterationAt(table, version);
            if (write.isEmpty()) {
                return;
            }
            recorder.add(new TableVersion(table, version, write, new Actions(section.adds(), section.removes(), true)));
            copiedTable = table;
            copiedVersion = version;
        }
    }

    /** Empty if the table has gone since. */
    private String alterationAt(String table, long version) throws InterruptedException {
        Reply reply = client.untilSettled(
                new Request(Question.of(Kind.DESCRIBE).at(version), "GET", "?version=" + version, token).naming(table));
        return reply.tableId().equals(table)
                ? Long.toString(Duration.parse(reply.last().path("retention").asText())
                        .minus(RETENTION)
                        .toSeconds())
                : "";
    }

    /** Most writes have a copy that is held up. For one in eight it is the only copy, whose sender has given up. */
    private Reply send(Write write, String method, String route, String body) throws InterruptedException {
        Question question = Question.about(write.kind(), write.id(), Question.NONE);
        String key = write.opening().isEmpty() ? write.id() : "";
        Request request = new Request(question, method, route, token, key, body, write.table());
        int luck = random.nextInt(8);
        if (luck < 6) {
            client.late(request, random.nextInt(random.nextInt(3) == 0 ? 300 : LONGEST_DELAY_MILLIS));
        }
        return luck == 0 ? Reply.none("held up") : client.untilSettled(request);
    }

    private Write write(Kind kind, String table) {
        return write(kind, table, "", Actions.NONE, Question.NONE);
    }

    private Write write(Kind kind, String table, String opening, Actions actions, long number) {
        Write write = new Write(Long.toString(serial.incrementAndGet()), kind, table, opening, actions, number);
        recorder.add(write);
        return write;
    }

    private Actions addingOne() {
        return new Actions(List.of(newFile()), List.of(), true);
    }

    private DataFile newFile() {
        long size = serial.incrementAndGet();
        return new DataFile("file-" + size, size);
    }

    private static Event asDelivery(Call call, Reply reply) {
        Kind kind = call.question().kind();
        boolean showsMerges = kind == Kind.OPEN_MERGE || kind == Kind.LIST_MERGES;
        List<String> merges = showsMerges ? reply.last().findValuesAsText("id") : List.of();
        return new Delivery(call, reply.tableId(), reply.last().path("skipped").asBoolean(), merges, epochOf(reply));
    }

    private static long epochOf(Reply description) {
        return description.last().path("epochs").path(Write.APP).asLong(Question.NONE);
    }
}
