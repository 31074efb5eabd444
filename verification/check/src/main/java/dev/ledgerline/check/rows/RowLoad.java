package dev.ledgerline.check.rows;

import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.history.RowWork;
import dev.ledgerline.check.history.RowWork.Row;
import dev.ledgerline.check.history.RowWork.Verb;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.process.LocalCluster;
import dev.ledgerline.check.process.Shell;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Appends, merges, deletes, packs, vacuums and queries one table, all at once. */
public final class RowLoad {
    private static final int BATCH_ROWS = 200;

    /** Ids below this are never appended, so merges race to insert them. */
    private static final int CONTESTED_IDS = 50;

    private static final int LAST_TRIES = 10;
    private static final int MERGES_APART = 10;
    private static final List<String> KEYED_AND_PACKED =
            List.of("--key-columns=id", "--upkeep=auto", "--cluster-by=id", "--target-size=64KiB");

    private final RowTable table;
    private final Watcher watcher;
    private final NoteAger noteAger;
    private final Random random;
    private final boolean keyed;
    private final AtomicLong revision = new AtomicLong();

    /** An append beside a merge counts as coming after it, whatever their versions. So merges stay below this id. */
    private final AtomicLong firstUnconfirmedId = new AtomicLong(CONTESTED_IDS);

    private List<String> openMerges = List.of();
    private RowWork batch;

    /** A {@code keyed} table packs itself, and gets conditional merges and crowds of merges too. */
    public RowLoad(LocalCluster cluster, Recorder recorder, Random random, boolean keyed) {
        this.keyed = keyed;
        table = new RowTable(
                new Shell(cluster, cluster.target(RowTable.NAME).tokens().admin()), recorder);
        watcher = new Watcher(cluster, recorder);
        noteAger = new NoteAger(cluster, recorder, random);
        this.random = random;
        batch = nextBatch();
    }

    /** Creates the table with its first batch and vector, so that it has them to lose however few commands succeed later. */
    public void fill(Duration retention, boolean vectors) throws IOException, InterruptedException {
        List<String> options = new ArrayList<>(keyed ? KEYED_AND_PACKED : List.of());
        if (vectors) {
            options.add("--deletion-vectors");
        }
        table.create(retention, options);
        append();
        if (vectors) {
            table.run(RowWork.of(Verb.DELETE, revised(LongStream.of(CONTESTED_IDS))), Optional.empty());
        }
    }

    /** Works for as long as the trouble lasts, and then reads everything back. */
    public Load.Trouble during(Load.Trouble trouble) {
        return duration -> {
            Crowd watching = new Crowd();
            try {
                watcher.watchIn(watching);
                work(trouble, duration);
                readBack();
            } finally {
                watching.stop();
            }
        };
    }

    private void work(Load.Trouble trouble, Duration duration) throws IOException, InterruptedException {
        Crowd tidying = new Crowd();
        Crowd working = new Crowd();
        try {
            tidying.add(0, this::abandonOrphans);
            working.add(200, this::append);
            working.add(1_500, this::mergeOrDelete);
            working.add(1_500, this::mergeOrDelete);
            if (keyed) {
                working.add(1_500, this::mergeIfNewer);
                working.add(10_000, this::mergeApart);
            } else {
                working.add(2_000, this::optimize);
            }
            working.add(2_000, () -> table.runAtRisk(RowWork.of(Verb.VACUUM, List.of()), random));
            working.add(500, this::query);
            working.add(3, noteAger::step);
            trouble.lastFor(duration);
        } finally {
            working.stop();
            tidying.stop();
        }
    }

    /** Repeats a batch until it is confirmed, and sometimes once more. */
    private void append() throws IOException, InterruptedException {
        String[] epoch = {"--app=scanner", "--epoch=" + firstUnconfirmedId.get()};
        if (table.runAtRisk(batch, random, epoch) && random.nextInt(6) > 0) {
            firstUnconfirmedId.addAndGet(BATCH_ROWS);
            batch = nextBatch();
        } else {
            batch = batch.again();
        }
    }

    private RowWork nextBatch() {
        long first = firstUnconfirmedId.get();
        return RowWork.of(Verb.APPEND, revised(LongStream.range(first, first + BATCH_ROWS)));
    }

    private void mergeOrDelete() throws IOException, InterruptedException {
        long end = firstUnconfirmedId.get();
        long first = random.nextLong(end);
        LongStream ids = random.longs(20, first, Math.min(end, first + 2 * BATCH_ROWS));
        if (random.nextBoolean()) {
            ids = LongStream.concat(ids, random.longs(10, 0, CONTESTED_IDS));
        }
        RowWork work = RowWork.of(random.nextInt(3) == 0 ? Verb.DELETE : Verb.MERGE, revised(ids.distinct()));
        table.runAtRisk(work, random, "--tasks=" + random.nextInt(1, 5), "--workers-only=" + (random.nextInt(3) == 0));
    }

    private void mergeIfNewer() throws IOException, InterruptedException {
        LongStream ids = random.longs(30, 0, CONTESTED_IDS + BATCH_ROWS).filter(id -> id < firstUnconfirmedId.get());
        table.runAtRisk(RowWork.of(Verb.MERGE_IF_NEWER, revised(ids.distinct())), random);
    }

    /** Each merge updates old keys and inserts new ones. They lie below zero, where nobody else writes. */
    private void mergeApart() throws InterruptedException {
        Crowd merging = new Crowd();
        for (int merge = 0; merge < MERGES_APART; merge++) {
            long own = merge;
            LongStream ids = random.longs(10, -40, 0).distinct().map(step -> step * MERGES_APART + own);
            RowWork work = RowWork.of(Verb.MERGE_APART, revised(ids));
            merging.addOnce(() -> table.run(work, Optional.empty()));
        }
        merging.stop();
    }

    private List<Row> revised(LongStream ids) {
        long next = revision.incrementAndGet();
        return ids.mapToObj(id -> new Row(id, next)).toList();
    }

    private void optimize() throws IOException, InterruptedException {
        table.runAtRisk(RowWork.of(Verb.OPTIMIZE, List.of()), random, "--target-size=" + random.nextInt(4, 32) + "KiB");
    }

    private void query() throws IOException, InterruptedException {
        long version = random.nextInt(3) == 0 ? Math.max(0, table.newestVersion() - random.nextInt(30)) : Question.NONE;
        long first = random.nextLong(firstUnconfirmedId.get());
        table.run(
                random.nextInt(4) == 0 ? RowWork.query(version, first, first + BATCH_ROWS) : everything(version),
                Optional.empty());
    }

    /** The merge of a killed command would hold optimize and cleanup back for an hour. */
    private void abandonOrphans() throws IOException, InterruptedException {
        List<String> open = table.openMerges();
        for (String id : open) {
            if (openMerges.contains(id)) {
                table.administer("merges", RowTable.NAME, "--abandon", id);
            }
        }
        openMerges = open;
        Thread.sleep(Command.ABANDONED_AFTER.toMillis());
    }

    private void readBack() throws IOException, InterruptedException {
        table.run(RowWork.of(Verb.VACUUM, List.of()), Optional.empty());
        boolean read = table.run(everything(Question.NONE), Optional.empty());
        boolean followed = false;
        for (int tries = 0; tries < LAST_TRIES && !followed; tries++) {
            followed = watcher.follow(tries);
        }
        watcher.survey();
        table.expectSound(read && followed, "at the end, the rows or their log could not be read");
        Shell.Result verified = table.administer("verify", RowTable.NAME);
        table.expectSound(verified.status() == 0, verified.toString());
    }

    private static RowWork everything(long version) {
        return RowWork.query(version, -Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
