package dev.ledgerline.check.load;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;

/** One ingest worker, which commits in every way that the API allows. Used by one thread. */
final class Ingester {
    private static final int FILES_PER_COMMIT = 10;
    private static final int REMOVES_PER_COMMIT = 8;

    private final Table table;
    private final Client client;
    private final Random random;
    private final AtomicReference<String> contested;
    private final String revivedPath;
    private final Deque<DataFile> owned = new ArrayDeque<>();
    private final List<Request> acknowledged = new ArrayList<>();
    private boolean revivedIsLive;

    /** All ingesters race to remove the path in {@code contested}. The winner puts another there. */
    Ingester(Table table, int number, Random random, AtomicReference<String> contested) {
        this.table = table;
        this.client = table.client();
        this.random = random;
        this.contested = contested;
        this.revivedPath = DataFile.REVIVED_FOLDER + number;
    }

    void step() throws InterruptedException {
        switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                client.once(
                        table.commit(
                                table.append(FILES_PER_COMMIT, random.nextInt(DataFile.DAYS)), false, Question.NONE),
                        client.anyCoordinator());
            case 3, 4 -> raceForVersion();
            case 5, 6 -> raceForPath();
            case 7 -> repeatOldCommit();
            case 8 -> commitWrongly();
            case 9 -> removeOrRevive();
            default -> addAndRemove();
        }
    }

    private void addAndRemove() throws InterruptedException {
        List<DataFile> adds = table.files().create(FILES_PER_COMMIT, ownDay());
        List<String> removes = new ArrayList<>();
        while (owned.size() > 1 && removes.size() < REMOVES_PER_COMMIT) {
            removes.add((random.nextBoolean() ? owned.removeFirst() : owned.removeLast()).path());
        }
        if (!owned.isEmpty() && random.nextInt(4) == 0) {
            adds.add(table.files().again(owned.removeFirst().path(), ownDay()));
        }
        Request commit = table.keyedCommit(new Actions(adds, removes, true));
        if (client.untilSettled(commit).answer().succeeded()) {
            owned.addAll(adds);
            acknowledged.add(commit);
        }
    }

    private void raceForVersion() throws InterruptedException {
        Actions actions = table.append(2, ownDay());
        client.untilSettled(table.commit(actions, true, client.newestVersion() + 1));
    }

    private void raceForPath() throws InterruptedException {
        String path = contested.get();
        List<DataFile> successor = table.files().create(1, ownDay());
        // Long enough for others to pick the same path.
        Thread.sleep(random.nextInt(200));
        if (client.untilSettled(table.keyedCommit(new Actions(successor, List.of(path), true)))
                .answer()
                .succeeded()) {
            contested.set(successor.get(0).path());
        }
    }

    private void repeatOldCommit() throws InterruptedException {
        if (!acknowledged.isEmpty()) {
            client.untilSettled(acknowledged.get(random.nextInt(acknowledged.size())));
        }
    }

    private void commitWrongly() throws InterruptedException {
        Actions actions = table.append(1, ownDay());
        String id = table.propose(actions, false, "", Question.NONE);
        boolean usedKey = !acknowledged.isEmpty() && random.nextBoolean();
        Kind kind = usedKey ? Kind.COMMIT_WITH_USED_KEY : Kind.COMMIT_WITHOUT_RIGHT;
        String weakToken = random.nextBoolean() ? table.tokens().read() : "";
        String token = usedKey ? table.tokens().write() : weakToken;
        String key = usedKey ? acknowledged.get(0).key() : "";
        client.untilSettled(new Request(
                Question.about(kind, id, Question.NONE), "POST", "/commits", token, key, Wire.lines(actions)));
    }

    private void removeOrRevive() throws InterruptedException {
        Actions actions = revivedIsLive
                ? new Actions(table.files().create(1, ownDay()), List.of(revivedPath), true)
                : new Actions(List.of(table.files().again(revivedPath, ownDay())), List.of(), true);
        if (client.untilSettled(table.keyedCommit(actions)).answer().succeeded()) {
            revivedIsLive = !revivedIsLive;
        }
    }

    private int ownDay() {
        return random.nextInt(DataFiles.MERGED_DAYS, DataFile.DAYS);
    }
}
