package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.job.JobBoard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sequencer's part of filling keys in: it offers batches of files to workers, and puts their results into the log.
 * What is left to do follows from the runs alone, so nothing here needs to survive the process. Thread-safe.
 */
public final class KeyFiller {
    private static final int JOB_FILES = 16_384;
    private static final int JOB_RUNS = 256;

    /** Each result is a run, so files that trickle in are left to gather for this long. */
    private static final Duration SMALL_JOBS_APART = Duration.ofSeconds(1);

    private final TableLog table;
    private final Platform platform;
    private final JobBoard board;
    private final KeylessRows keyless;
    private final Lock working;
    private volatile KeyProgress reported = new KeyProgress(0, 0, null, false, false);

    // Guarded by working.
    private final List<Job> jobs = new ArrayList<>();
    private final UnreadableFiles unreadable;
    private long nextSmallJobNanos;

    private record Job(JobBoard.Offer<FillJob.Result> offer, List<Rows> rows, long readVersion) {}

    public KeyFiller(TableLog table, JobBoard board) {
        this.table = table;
        this.platform = table.storage().platform();
        this.board = board;
        this.keyless = new KeylessRows(table.storage());
        this.working = platform.newLock();
        this.unreadable = new UnreadableFiles(platform);
        this.nextSmallJobNanos = platform.nanoTime();
    }

    /** As of the last {@link #runDue}. */
    public KeyProgress progress() {
        return reported;
    }

    /** Takes in the results that are there, and offers one more job if workers want it. Returns whether it did either. */
    public boolean runDue() {
        if (!working.tryLock()) {
            return false;
        }
        try {
            boolean collected = collect();
            TableState state = table.head().peek();
            List<Rows> rows = keyless.in(state);
            unreadable.update(rows);
            reported = new KeyProgress(
                    Rows.count(rows),
                    unreadable.count(),
                    unreadable.problem(),
                    board.hasWorkers() || jobs.stream().anyMatch(job -> job.offer.isTaken()),
                    state.files().beforeFills() != null);
            boolean isWanted = !rows.isEmpty()
                    && board.hasWorkers()
                    && !state.upkeep().hasDiverged()
                    && jobs.stream().allMatch(job -> job.offer.isTaken());
            return (isWanted && offer(state, choose(rows))) || collected;
        } finally {
            working.unlock();
        }
    }

    /** A job is dropped before its result is proposed, so that no outcome lets that run enter the log twice. */
    private boolean collect() {
        boolean collected = false;
        for (Job job : List.copyOf(jobs)) {
            FillJob.Result result = null;
            boolean isOver = true;
            try {
                boolean isWithWorkers = job.offer.isWithWorkers();
                result = job.offer.result();
                isOver = result != null || !isWithWorkers;
            } finally {
                if (isOver) {
                    jobs.remove(job);
                    job.offer.close();
                }
            }
            if (result != null) {
                collected = true;
                unreadable.note(result);
                if (result.filled() != null) {
                    table.sequencer().submit(new FillProposal(table, result.filled(), job.readVersion));
                }
            }
        }
        return collected;
    }

    /** Takes the newest files first, since those are the most asked for. */
    private List<Rows> choose(List<Rows> oldestFirst) {
        List<Rows> chosen = new ArrayList<>();
        int room = JOB_FILES;
        for (int i = oldestFirst.size() - 1; i >= 0 && room > 0 && chosen.size() < JOB_RUNS; i--) {
            Rows free = oldestFirst.get(i);
            unreadable.removeRestingFrom(free);
            jobs.stream()
                    .flatMap(job -> job.rows.stream())
                    .filter(taken -> taken.run().equals(free.run()))
                    .forEach(taken -> free.rows().andNot(taken.rows()));
            RoaringBitmap rows = free.rows().limit(room);
            if (!rows.isEmpty()) {
                chosen.add(new Rows(free.run(), rows));
                room -= rows.getCardinality();
            }
        }
        return chosen;
    }

    private boolean offer(TableState state, List<Rows> rows) {
        boolean isSmall = Rows.count(rows) < JOB_FILES && rows.size() < JOB_RUNS;
        if (rows.isEmpty() || (isSmall && platform.nanoTime() - nextSmallJobNanos < 0)) {
            return false;
        } else if (isSmall) {
            nextSmallJobNanos = platform.nanoTime() + SMALL_JOBS_APART.toNanos();
        }
        List<RunRef> runs = rows.stream()
                .map(some ->
                        Objects.requireNonNull(state.files().find(some.run())).ref())
                .toList();
        FillJob.Input input = new FillJob.Input(state.definition(), runs, rows);
        jobs.add(new Job(board.offer(FillJob.KIND, input, state.slot()), rows, state.version()));
        return true;
    }
}
