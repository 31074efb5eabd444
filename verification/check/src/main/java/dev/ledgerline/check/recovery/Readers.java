package dev.ledgerline.check.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.check.history.Event.FileRead;
import dev.ledgerline.check.history.Event.Landed;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.process.Shelf;
import dev.ledgerline.check.recovery.NameClient.Entry;
import dev.ledgerline.check.recovery.NameClient.Reply;
import dev.ledgerline.check.recovery.NameClient.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;

/** Finds each new holder of the name, and reads its entries, its log and its data files. Thread-safe. */
final class Readers {
    private static final String PLAN = "/files?stats=true";

    private final NameClient client;
    private final Shelf shelf;
    private final Recorder recorder;
    private final Random random;
    private final Map<String, Holder> holders = new ConcurrentHashMap<>();
    private final AtomicReference<Optional<Holder>> newest = new AtomicReference<>(Optional.empty());

    Readers(NameClient client, Shelf shelf, Recorder recorder, Random random) {
        this.client = client;
        this.shelf = shelf;
        this.recorder = recorder;
        this.random = random;
    }

    static long checksum(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return sum.getValue();
    }

    void workIn(Crowd crowd) {
        crowd.add(100, this::look);
        crowd.add(100, () -> client.late(Request.read(Question.of(Kind.PLAN), PLAN, ""), 0));
        crowd.add(150, withHolder(this::copyLog));
        crowd.add(1_000, withHolder(this::readFiles));
        crowd.add(500, withHolder(this::askForEarlierVersion));
    }

    interface Task {
        void on(Holder holder) throws IOException, InterruptedException;
    }

    /** The holder may have ended since it was last seen. */
    Crowd.Step withHolder(Task task) {
        return () -> {
            Optional<Holder> holder = newest();
            if (holder.isPresent()) {
                task.on(holder.get());
            }
        };
    }

    Optional<Holder> newest() {
        return Objects.requireNonNull(newest.get());
    }

    /** Returns the table that has the name, if it is served. A new one is read whole before any writer hears of it. */
    Optional<Holder> look() throws IOException, InterruptedException {
        Optional<Holder> before = newest();
        Reply described = client.untilSettled(Request.read(Question.of(Kind.DESCRIBE), "", ""));
        String id = described.table();
        if (!described.answer().succeeded()) {
            return Optional.empty();
        }
        if (!holders.containsKey(id)) {
            Reply plan = client.untilSettled(Request.read(Question.of(Kind.PLAN), PLAN, id));
            if (!plan.answer().succeeded()) {
                return Optional.empty();
            }
            Holder found = new Holder(id, described.location(), plan.answer().version(), plan.entries());
            read(found, plan.entries());
            askFor(found, 0);
            askFor(found, Math.max(0, found.firstVersion() - 1));
            holders.putIfAbsent(id, found);
        }
        Optional<Holder> holder = Optional.ofNullable(holders.get(id));
        newest.compareAndSet(before, holder);
        return holder;
    }

    void readFiles(Holder holder) throws IOException, InterruptedException {
        read(
                holder,
                client.untilSettled(Request.read(Question.of(Kind.PLAN), PLAN, holder.id()))
                        .entries());
    }

    private void read(Holder holder, List<Entry> entries) throws IOException {
        for (Entry entry : entries) {
            long checksum = shelf.get(holder.location() + "/" + entry.path())
                    .map(Readers::checksum)
                    .orElse((long) Question.NONE);
            recorder.add(new FileRead(recorder.now(), holder.id(), entry.serial(), checksum));
        }
    }

    private void askForEarlierVersion(Holder holder) throws InterruptedException {
        askFor(holder, random.nextLong(holder.firstVersion() + 1));
    }

    private void askFor(Holder holder, long version) throws InterruptedException {
        client.untilSettled(
                Request.read(Question.of(Kind.PLAN).at(version), PLAN + "&version=" + version, holder.id()));
    }

    private void copyLog(Holder holder) throws InterruptedException {
        long from = holder.copiedVersion();
        Reply reply = client.untilSettled(
                Request.read(Question.of(Kind.CHANGES).at(from), "/changes?from=" + from, holder.id()));
        for (JsonNode line : reply.lines()) {
            if (line.has("commit")) {
                long version = line.at("/commit/version").asLong();
                recorder.add(new Landed(
                        reply.table(), version, line.at("/commit/author").asLong(Question.NONE)));
                holder.copiedUpTo(version);
            }
        }
        if (reply.answer().status() == 410) {
            holder.copiedUpTo(from + 1);
        }
    }
}
