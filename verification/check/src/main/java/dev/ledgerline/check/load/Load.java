package dev.ledgerline.check.load;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.Event.Survey;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** The whole load: fills a new table, works it from many clients, and reads it back from every coordinator. */
public final class Load {
    private static final int ANALYSTS = 20;
    private static final int GAP_FILLERS = 12;
    private static final int WAIT_FOR_ACKNOWLEDGEMENTS_MILLIS = 1_000;
    private static final int LEAST_BULK_FILES = 5_000;

    /** A table of up to this many files is sent and read in one piece, and a larger one day by day. */
    private static final int MOST_FILES_AT_ONCE = 500_000;

    private final LoadOptions options;
    private final int coordinators;
    private final Table table;
    private final Random random;
    private final Operator operator;
    private final List<Follower> followers;
    private final List<Follower> gapFillers;
    private final ReusedName reused;

    /** What goes wrong while the clients work. All of it is mended when this returns. */
    public interface Trouble {
        void lastFor(Duration duration) throws IOException, InterruptedException;
    }

    public Load(LoadOptions options, Target target, Recorder recorder) {
        this.options = options;
        coordinators = target.coordinators().size();
        table = new Table(
                new Client(target, recorder, (call, reply) -> call), recorder, target.tokens(), new DataFiles(target));
        random = new Random(options.seed);
        operator = new Operator(table, random, Math.max(LEAST_BULK_FILES, options.files / 20));
        reused = new ReusedName(target, recorder, new Random(options.seed));
        gapFillers = IntStream.range(0, GAP_FILLERS)
                .mapToObj(number -> new Follower(table, coordinators + number))
                .toList();
        followers = IntStream.range(0, coordinators)
                .mapToObj(number -> new Follower(table, number))
                .toList();
    }

    public void run(Trouble trouble) throws IOException, InterruptedException {
        Duration retention = options.retention();
        table.recorder().add(new Setup(table.recorder().now(), retention.toMillis() * 1000));
        table.client().createTable(retention);
        Crowd following = new Crowd();
        try {
            fill();
            followers.forEach(follower -> following.add(100, follower::step));
            gapFillers.forEach(filler -> following.add(0, () -> {
                long newest = table.client().newestVersion();
                Thread.sleep(WAIT_FOR_ACKNOWLEDGEMENTS_MILLIS);
                filler.fillGaps(newest, GAP_FILLERS);
            }));
            work(trouble);
            // This can outlast the retention, so the followers go on beside it.
            readBack();
        } finally {
            following.stop();
        }
        completeRecord();
    }

    private void work(Trouble trouble) throws IOException, InterruptedException {
        Crowd working = new Crowd();
        try {
            addWriters(working);
            addReaders(working);
            addUpkeep(working);
            reused.workIn(working);
            trouble.lastFor(Duration.ofSeconds(options.seconds));
        } finally {
            working.stop();
        }
    }

    private void fill() throws InterruptedException {
        List<DataFile> files = new ArrayList<>();
        for (int day = 0; day < DataFile.DAYS; day++) {
            files.addAll(table.files().create(options.files / DataFile.DAYS + 1, day));
            if (!fitsAtOnce() || day == DataFile.DAYS - 1) {
                operator.commit(new Actions(files, List.of(), true));
                files.clear();
                for (Follower follower : followers) {
                    follower.step();
                }
            }
        }
    }

    private boolean fitsAtOnce() {
        return options.files <= MOST_FILES_AT_ONCE;
    }

    private void addWriters(Crowd crowd) throws InterruptedException {
        Actions first = table.append(1, DataFile.DAYS - 1);
        operator.commit(first);
        AtomicReference<String> contested =
                new AtomicReference<>(first.adds().get(0).path());
        for (int number = 0; number < options.writers; number++) {
            Ingester ingester = new Ingester(table, number, new Random(random.nextLong()), contested);
            crowd.add(1000L * options.writers / options.rate, ingester::step);
        }
        if (!options.noMerges) {
            crowd.add(1_500, new Merger(table, random, 2, 1)::step);
            crowd.add(1_500, new Merger(table, random, 7, 1)::step);
            crowd.add(5_000, new Merger(table, random, 10, Merger.FOLDED_ADDS)::stepInCrowd);
        }
    }

    private void addReaders(Crowd crowd) {
        Analyst analyst = new Analyst(table, random, fitsAtOnce());
        for (int number = 0; number < ANALYSTS; number++) {
            crowd.add(2000L * ANALYSTS / options.rate, analyst::smallPlan);
        }
        crowd.add(1_000, analyst::largePlan);
        crowd.add(1_000, analyst::splitPlan);
        crowd.add(200, analyst::explain);
        crowd.add(100, analyst::audit);
        crowd.add(100, analyst::describe);
        IntStream.range(0, coordinators).forEach(number -> crowd.add(100, () -> analyst.probe(number)));
        IntStream.range(0, coordinators).forEach(number -> crowd.add(50, () -> analyst.pester(number)));
    }

    private void addUpkeep(Crowd crowd) {
        crowd.add(1_000, operator::pack);
        crowd.add(15_000, operator::bulkLoad);
        crowd.add(5_000, () -> operator.checkpoint(random.nextBoolean()));
        crowd.add(5_000, operator::vacuum);
        crowd.add(30_000, operator::verify);
    }

    private void readBack() throws InterruptedException {
        operator.checkpoint(true);
        operator.vacuum();
        operator.verify();
        for (int number = 0; number < coordinators; number++) {
            table.client().untilSettled(table.plan(Condition.EVERYTHING, Question.NONE, fitsAtOnce()), number);
        }
        for (int day = 0; day < DataFile.DAYS; day++) {
            table.client().untilSettled(table.plan(Condition.wholeDay(day), Question.NONE, true), day);
        }
    }

    private void completeRecord() throws InterruptedException {
        for (Follower follower : followers) {
            follower.step();
        }
        for (Follower filler : gapFillers) {
            filler.fillGaps(table.client().newestVersion(), GAP_FILLERS);
        }
        reused.finish();
        table.client().finish();
        table.files().missing().ifPresent(missing -> table.recorder()
                .add(new Survey(table.recorder().now(), missing)));
    }
}
