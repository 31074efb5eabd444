package dev.ledgerline.check.recovery;

import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.process.Shelf;
import dev.ledgerline.check.recovery.NameClient.Entry;
import dev.ledgerline.check.recovery.NameClient.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Store files, commit them and vacuum, and often go on long after their table has ended. Thread-safe. */
final class Writers {
    private static final int LONGEST_DELAY_MILLIS = 6_000;

    private final NameClient client;
    private final Commands commands;
    private final Harms harms;
    private final Shelf shelf;
    private final Recorder recorder;
    private final Random random;
    private final AtomicLong serials = new AtomicLong();
    private final Map<Long, Confirmed> confirmed = new ConcurrentHashMap<>();

    private record Confirmed(Request request, long removes) {}

    Writers(NameClient client, Commands commands, Harms harms, Shelf shelf, Recorder recorder, Random random) {
        this.client = client;
        this.commands = commands;
        this.harms = harms;
        this.shelf = shelf;
        this.recorder = recorder;
        this.random = random;
    }

    void workIn(Crowd crowd, Readers readers) {
        crowd.add(200, readers.withHolder(this::commit));
        crowd.add(200, readers.withHolder(this::commit));
        crowd.add(500, readers.withHolder(this::repeatInherited));
        crowd.add(500, readers.withHolder(holder -> vacuum()));
        crowd.add(2_000, readers.withHolder(this::append));
    }

    /** Half have a copy that is held up. For one in eight it is the only copy, as if its writer had been paused. */
    private void commit(Holder holder) throws IOException, InterruptedException {
        long serial = serials.incrementAndGet();
        boolean namesTable = !holder.keepsFolder() || random.nextInt(3) > 0;
        String path = namesTable ? holder.nextPath() : "stray-" + serial;
        byte[] bytes = "%064d".formatted(serial).getBytes(StandardCharsets.UTF_8);
        if (!shelf.put(holder.location() + "/" + path, bytes)) {
            return;
        }
        Optional<Entry> removed = holder.takeToRemove();
        String body = """
                {"add":{"path":"%s","size":%d,"stats":{"minValues":{"serial":%d}}}}
                """.formatted(path, bytes.length, serial)
                + removed.map(entry -> "{\"remove\":{\"path\":\"" + entry.path() + "\"}}")
                        .orElse("");
        long removes = removed.map(Entry::serial).orElse((long) Question.NONE);
        recorder.add(new Offer(serial, recorder.now(), holder.id(), removes, Readers.checksum(bytes)));
        String key = Long.toString(serial);
        Request request = new Request(
                Question.about(Kind.COMMIT, key, Question.NONE),
                "POST",
                "/commits?author=" + key,
                key,
                body,
                namesTable ? holder.id() : "");
        int luck = random.nextInt(8);
        if (luck < 4) {
            client.late(request, random.nextInt(LONGEST_DELAY_MILLIS));
        }
        if (luck > 0 && client.untilSettled(request).answer().succeeded()) {
            confirmed.put(serial, new Confirmed(request, removes));
            holder.added(new Entry(path, serial));
        }
    }

    /** A recovered table has the keys of its backup, so this must change nothing. */
    private void repeatInherited(Holder holder) throws InterruptedException {
        Optional<Confirmed> commit = holder.anyInherited().map(entry -> confirmed.get(entry.serial()));
        if (random.nextBoolean()) {
            // Its file is not in the backup, and may still lie in the old folder.
            commit = commit.map(later -> confirmed.get(later.removes()));
        }
        if (commit.isPresent()) {
            client.untilSettled(commit.get().request().naming(holder.id()));
        }
    }

    /** Does not wait, so that a coordinator has some in hand when it is paused. */
    private void vacuum() {
        client.late(new Request(Question.of(Kind.VACUUM), "POST", "/vacuum", "", "", ""), 0);
    }

    private void append(Holder holder) throws IOException, InterruptedException {
        long serial = serials.incrementAndGet();
        recorder.add(new Offer(serial, recorder.now(), "", Question.NONE, Question.NONE));
        commands.append(serial, harms.any(harms.amidAppend(holder)));
    }
}
