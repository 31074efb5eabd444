package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.job.JobBoard;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's part of packing: it offers small files to workers, and keeps their jobs apart. What is left to do
 * follows from the runs alone, so nothing here needs to survive the process. Thread-safe.
 */
public final class Packer {
    /** Files that trickle in are left to gather for this long, unless they fill a job. */
    private static final Duration SMALL_JOBS_APART = Duration.ofSeconds(10);

    /** Workers may all be busy with merges, which only get slower while nothing is packed. */
    private static final Duration OVERDUE_AFTER = Duration.ofSeconds(2);

    private static final Duration OFFERED_FOR = Duration.ofMinutes(1);
    private static final Duration LOOKS_APART = Duration.ofSeconds(1);
    private static final String OWN_TURN = "sequencer";

    private final TableLog table;
    private final Platform platform;
    private final JobBoard board;
    private final Census census;
    private final PackingTurn turn;
    private final Lock working;
    private final List<Job> jobs = new CopyOnWriteArrayList<>();
    private volatile @Nullable String problem;

    /** What was last found to have no backlog. */
    private volatile @Nullable Counted settled;

    // Guarded by working.
    private final RestingFiles contested;
    private final RestingFiles unfit;
    private String lastPartition = "";
    private @Nullable Counted fruitless;
    private long nextLookNanos;
    private long nextSmallJobNanos;
    private boolean hasTurn;

    /** Compaction makes no version, but with fewer runs the census has room for partitions that it had left out. */
    private record Counted(long version, int runs) {
        static Counted of(TableState state) {
            return new Counted(state.version(), state.files().runs().size());
        }
    }

    private final class Job {
        private final JobBoard.Offer<PackJob.Result> offer;
        private final int[] sortedHashes;
        private final long offeredNanos = platform.nanoTime();
        private volatile boolean wasTaken;

        Job(JobBoard.Offer<PackJob.Result> offer, int[] sortedHashes) {
            this.offer = offer;
            this.sortedHashes = sortedHashes;
        }

        boolean has(String path) {
            return Arrays.binarySearch(sortedHashes, path.hashCode()) >= 0;
        }

        /** How long it has waited for its first worker, or -1 once it has had one. */
        long waitingNanos() {
            if (offer.isTaken()) {
                wasTaken = true;
            }
            return wasTaken ? -1 : platform.nanoTime() - offeredNanos;
        }

        boolean isOpen() {
            long waiting = waitingNanos();
            return waiting < 0 ? offer.isWithWorkers() : waiting < OFFERED_FOR.toNanos();
        }
    }

    public Packer(TableLog table, JobBoard board) {
        this.table = table;
        this.platform = table.storage().platform();
        this.board = board;
        this.census = new Census(table);
        this.turn = new PackingTurn(platform::nanoTime);
        this.working = platform.newLock();
        this.contested = new RestingFiles(platform, TurnInfo.PATIENCE);
        this.unfit = new RestingFiles(platform, Duration.ofHours(1));
        this.nextLookNanos = platform.nanoTime();
        this.nextSmallJobNanos = nextLookNanos;
    }

    public Census census() {
        return census;
    }

    public PackingTurn turn() {
        return turn;
    }

    public UpkeepStatus status() {
        return census.totals()
                .toStatus(board.hasWorkers() || jobs.stream().anyMatch(job -> job.offer.isTaken()), problem);
    }

    /** Whether the next worker should go to the board before it goes to a merge. */
    public boolean isOverdue() {
        return jobs.stream().anyMatch(job -> job.waitingNanos() > OVERDUE_AFTER.toNanos())
                && jobs.stream().noneMatch(job -> job.offer.isTaken());
    }

    /** Whether the table may have a backlog. Otherwise {@link #runDue} has nothing to do until the next commit or compaction. */
    public boolean isBusy() {
        TableState state = table.head().peek();
        return !jobs.isEmpty()
                || (state.exists()
                        && !Counted.of(state).equals(settled)
                        && state.definition().hasAutomaticUpkeep());
    }

    /** Takes in the results that are there, and offers one more job if workers want it. Returns whether it did that. */
    public boolean runDue() {
        if (!isBusy() || !working.tryLock()) {
            return false;
        }
        try {
            collect();
            wakeFiles();
            TableState state = table.head().peek();
            if (!state.definition().hasAutomaticUpkeep() || state.upkeep().hasDiverged()) {
                return false;
            }
            boolean isHeld = turn.hasLongHold(state);
            // One long statement may follow another at once, so the backlog gets a turn between the two.
            hasTurn = (isHeld || hasTurn) && (board.hasWorkers() || !jobs.isEmpty()) && turn.take(OWN_TURN);
            boolean isWanted = !isHeld
                    && !Counted.of(state).equals(fruitless)
                    && platform.nanoTime() - nextLookNanos >= 0
                    && jobs.stream().allMatch(job -> job.offer.isTaken());
            boolean offered = isWanted && look();
            if (hasTurn && !isHeld && jobs.isEmpty()) {
                hasTurn = false;
                turn.end(OWN_TURN);
            }
            return offered;
        } finally {
            working.unlock();
        }
    }

    private void collect() {
        for (Job job : List.copyOf(jobs)) {
            PackJob.Result result = null;
            boolean isOver = true;
            try {
                boolean isOpen = job.isOpen();
                result = job.offer.result();
                isOver = result != null || !isOpen;
            } finally {
                if (isOver) {
                    jobs.remove(job);
                    job.offer.close();
                    fruitless = null;
                    nextLookNanos = platform.nanoTime();
                }
            }
            if (result != null) {
                contested.add(result.contested());
                unfit.add(result.unfit());
                problem = result.problem() == null ? problem : result.problem();
            }
        }
    }

    private void wakeFiles() {
        for (RestingFiles files : List.of(contested, unfit)) {
            fruitless = files.wake() ? null : fruitless;
        }
        if (unfit.isEmpty()) {
            problem = null;
        }
    }

    /** Returns whether it has offered a job. */
    private boolean look() {
        long nowNanos = platform.nanoTime();
        nextLookNanos = nowNanos + LOOKS_APART.toNanos();
        Census.Count count = census.step();
        boolean isCounted = count.totals().uncountedFiles() == 0;
        if (isCounted && count.due().isEmpty()) {
            settled = Counted.of(count.state());
        }
        if (count.due().isEmpty() || !mayHaveWorkers(count.state()) || contested.isFull() || unfit.isFull()) {
            return false;
        }
        Picker picker = new Picker(table.storage(), count, this::isFree);
        String reached = picker.pickAfter(lastPartition);
        if (picker.files().isEmpty()) {
            fruitless = isCounted ? Counted.of(count.state()) : null;
            return false;
        } else if (!picker.isFull()) {
            if (nowNanos - nextSmallJobNanos < 0) {
                return false;
            }
            nextSmallJobNanos = nowNanos + SMALL_JOBS_APART.toNanos();
        }
        offer(count.state(), picker);
        lastPartition = reached;
        nextLookNanos = nowNanos;
        return true;
    }

    /** Those that get tasks of merges do not ask the board. */
    private boolean mayHaveWorkers(TableState state) {
        return board.hasWorkers() || state.merges().stream().anyMatch(Entry.MergeOpened::forWorkers);
    }

    private boolean isFree(String path) {
        return !contested.contains(path)
                && !unfit.contains(path)
                && jobs.stream().noneMatch(job -> job.has(path));
    }

    private void offer(TableState state, Picker picker) {
        long longAgoMillis = table.nowMillis() - TurnInfo.PATIENCE.toMillis();
        List<String> longMerges = state.merges().stream()
                .filter(merge -> merge.timeMillis() == null || merge.timeMillis() < longAgoMillis)
                .map(merge -> merge.id().toString())
                .toList();
        PackJob.Input input = new PackJob.Input(state.version(), picker.files(), picker.fileBytes(), longMerges);
        int[] hashes = picker.files().stream()
                .mapToInt(file -> file.path().hashCode())
                .sorted()
                .toArray();
        jobs.add(new Job(board.offer(PackJob.KIND, input, state.slot()), hashes));
    }
}
