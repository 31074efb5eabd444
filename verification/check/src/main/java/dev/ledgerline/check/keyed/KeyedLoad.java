package dev.ledgerline.check.keyed;

import dev.ledgerline.check.history.Event.KeyedCall;
import dev.ledgerline.check.history.KeyedWork;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.recovery.NameClient;
import dev.ledgerline.check.recovery.NameClient.Entry;
import dev.ledgerline.check.recovery.NameClient.Reply;
import dev.ledgerline.check.recovery.NameClient.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Commits files with keys and plans by them, while an owner swaps the key columns' names and renames the table. */
public final class KeyedLoad {
    private static final String DEFINITION = """
            {"schema":[{"name":"serial","type":"long"},{"name":"sender","type":"long"},{"name":"receiver","type":"long"}],
             "keyColumns":["sender","receiver"],"checkpointInterval":10}""";
    private static final String SWAP =
            "{\"changeColumns\":{\"rename\":{\"sender\":\"receiver\",\"receiver\":\"sender\"}}}";
    private static final String ADD =
            "{\"add\":{\"path\":\"%1$d\",\"size\":1,\"stats\":{\"minValues\":{\"serial\":%1$d}},"
                    + "\"keys\":{\"sender\":%2$s,\"receiver\":%3$s}}}";
    private static final int WRITERS = 2;

    private final NameClient client;
    private final String stem;
    private final Random random;
    private final AtomicLong serials = new AtomicLong();
    private final AtomicLong newestVersion = new AtomicLong();
    /** The last name that the owner has asked for, and the last that anyone has seen in force. */
    private final AtomicInteger askedName = new AtomicInteger();

    private final AtomicInteger knownName = new AtomicInteger();
    private volatile Columns columns = new Columns(0, 0);

    private record Columns(long version, int swaps) {}

    public KeyedLoad(Target target, Recorder recorder, Random random) {
        client = new NameClient(target, recorder);
        stem = target.table();
        this.random = random;
    }

    public Load.Trouble during(Load.Trouble trouble) {
        return duration -> {
            write(Kind.CREATE, "PUT", "", DEFINITION, KeyedWork.NONE);
            Crowd crowd = new Crowd();
            try {
                for (int writer = 0; writer < WRITERS; writer++) {
                    List<Long> own = new ArrayList<>();
                    crowd.add(100, () -> commit(own));
                    crowd.add(50, this::plan);
                }
                crowd.add(1_500, this::swapColumns);
                crowd.add(3_000, this::rename);
                trouble.lastFor(duration);
            } finally {
                crowd.stop();
            }
            plan();
            client.finish();
        };
    }

    private void commit(List<Long> own) throws InterruptedException {
        Collections.shuffle(own, random);
        List<Long> leaving = own.subList(0, Math.min(own.size(), random.nextInt(20)));
        int count = random.nextInt(100) == 0 ? 3_000 : 20;
        KeyedWork work = KeyedWork.commit(
                Stream.generate(serials::incrementAndGet).limit(count).toList(), List.copyOf(leaving));
        leaving.clear();
        Columns used = columns;
        if (write(Kind.COMMIT, "POST", "/commits?schemaVersion=" + used.version, actions(work, used.swaps), work)
                .answer()
                .succeeded()) {
            own.addAll(work.adds());
        }
    }

    private static String actions(KeyedWork work, int swaps) {
        Stream<String> adds = work.adds().stream()
                .map(serial ->
                        ADD.formatted(serial, KeyedWork.keys(serial, 0, swaps), KeyedWork.keys(serial, 1, swaps)));
        Stream<String> removes = work.removes().stream().map(serial -> "{\"remove\":{\"path\":\"" + serial + "\"}}");
        return Stream.concat(adds, removes).collect(Collectors.joining("\n"));
    }

    private void plan() throws InterruptedException {
        KeyedWork work = KeyedWork.plan(
                random.nextInt(2),
                random.longs(random.nextInt(1, 6), 0, KeyedWork.VALUES).boxed().toList());
        long version = random.nextInt(3) == 0 ? random.nextLong(newestVersion.get() + 1) : Question.NONE;
        String body = "{\"where\":\"%s IN (%s)\",\"stats\":true%s}"
                .formatted(
                        KeyedWork.COLUMNS.get(work.column()),
                        work.values().stream().map(String::valueOf).collect(Collectors.joining(",")),
                        version == Question.NONE ? "" : ",\"version\":" + version);
        send(new Request(Question.of(Kind.PLAN).at(version), "POST", "/files", "", body, ""), work);
    }

    private void swapColumns() throws InterruptedException {
        Columns before = columns;
        Reply reply = write(Kind.ALTER, "PATCH", "", SWAP, KeyedWork.NONE);
        if (reply.answer().succeeded()) {
            columns = new Columns(reply.answer().version(), before.swaps + 1);
        }
    }

    private void rename() throws InterruptedException {
        int from = askedName.getAndIncrement();
        sendTo(from, keyed(Kind.RENAME, "POST", "/rename", "{\"to\":\"" + stem + (from + 1) + "\"}"), KeyedWork.NONE);
    }

    private Reply write(Kind kind, String method, String route, String body, KeyedWork work)
            throws InterruptedException {
        return send(keyed(kind, method, route, body), work);
    }

    private static Request keyed(Kind kind, String method, String route, String body) {
        String key = UUID.randomUUID().toString();
        return new Request(Question.about(kind, key, Question.NONE), method, route, key, body, "");
    }

    /** Follows the table from name to name with the same key, as the manual asks. */
    private Reply send(Request request, KeyedWork work) throws InterruptedException {
        int name = knownName.get();
        Reply reply = sendTo(name, request, work);
        while (reply.answer().status() == 404 && name < askedName.get()) {
            reply = sendTo(++name, request, work);
        }
        knownName.accumulateAndGet(name, Math::max);
        newestVersion.accumulateAndGet(reply.answer().version(), Math::max);
        return reply;
    }

    private Reply sendTo(int name, Request request, KeyedWork work) throws InterruptedException {
        return client.untilSettled(
                stem + name,
                request,
                (call, reply) -> new KeyedCall(
                        call,
                        name,
                        work,
                        reply.entries().stream().map(Entry::serial).toList()));
    }
}
