package dev.ledgerline.server.admission;

import java.time.Duration;
import java.util.List;

/**
 * Every limit on concurrent requests, derived from the size of the heap. Each kind of work has a lane of its own, so
 * that no kind waits behind another.
 *
 * @param reads small plans and look-ups. Every plan starts here, and moves to {@code streams} if it proves large
 * @param tasks like {@code reads}, for the pieces of a merge or of a split plan, which are asked for in bursts
 * @param results a merge's results while they wait for the store, before and after their turn among the {@code tasks}
 * @param commits small writes. A commit gives its place up while it waits for the log, unless that takes long
 * @param peers calls from other coordinators. Were they in {@code commits}, two coordinators that pass writes to each
 *     other could fill both lanes and wait for ever.
 * @param followers other coordinators' questions for the end of a log, on which their plans wait
 * @param loans other coordinators' reads of this one's disk, on which their plans and commits wait
 * @param fills such reads for their background work
 * @param streams large plans
 * @param uploads large bodies of actions
 * @param heavy slow work that a job waits for: merges, splits, restores and long conditions
 * @param upkeep checkpoints, verification and vacuum on request
 * @param inFlight all requests in flight
 * @param headers the URLs and headers that are long, or have arrived only in part
 * @param bodies bytes that were received and not yet used
 * @param replies bytes that were produced and not yet sent
 * @param smallReplyBytes the size up to which a plan is finished before any of it is sent
 */
public record Admission(
        Lane reads,
        Lane tasks,
        Lane results,
        Lane commits,
        Lane peers,
        Lane followers,
        Lane loans,
        Lane fills,
        Lane streams,
        Lane uploads,
        Lane heavy,
        Lane upkeep,
        InFlightLimit inFlight,
        BufferBudget headers,
        BufferBudget bodies,
        BufferBudget replies,
        int smallReplyBytes,
        int maxConnections) {

    private static final Duration SHORT_WAIT = Duration.ofSeconds(10);
    private static final Duration LONG_WAIT = Duration.ofSeconds(60);

    /** Refusing costs less than a closed connection, and leaves no backlog for after the overload. */
    private static final Duration WAIT_IN_OVERLOAD = Duration.ofSeconds(1);

    /** The newest go first, so more would only be refused later. Each holds a connection, and outlives collections. */
    private static final int READS_WAITING_PER_PLACE_IN_OVERLOAD = 8;

    /** A smaller process has no room for more threads. */
    private static final long ROOMY_HEAP_BYTES = 512 << 20;

    /** An idle connection takes about an eighth of this. */
    private static final long HEAP_BYTES_PER_CONNECTION = 28 << 10;

    /** A request in flight takes about a tenth of this, half of it for the input buffer if it has a body. */
    private static final long HEAP_BYTES_PER_REQUEST = 80 << 10;

    public static Admission forHeap(long heapBytes) {
        return forHeap(heapBytes, false);
    }

    /** On a remote store a read spends most of its time waiting for its proof, so more places are needed to fill the cores. */
    public static Admission forHeap(long heapBytes, boolean isStoreRemote) {
        int readers = isStoreRemote && heapBytes >= ROOMY_HEAP_BYTES
                ? scaled(heapBytes, 8, 8, 128)
                : scaled(heapBytes, 16, 8, 64);
        int writers = scaled(heapBytes, 10, 16, 256);
        int waiters = scaled(heapBytes, 0.2, 512, 8192);
        return new Admission(
                new Lane("reads", readers, waiters, SHORT_WAIT)
                        .limitingKinds()
                        .sheddingBeyond(READS_WAITING_PER_PLACE_IN_OVERLOAD * readers, WAIT_IN_OVERLOAD),
                new Lane("tasks", scaled(heapBytes, 80, 2, 16), waiters, LONG_WAIT).takingGuest(),
                new Lane(
                                "results",
                                scaled(heapBytes, heapBytes >= ROOMY_HEAP_BYTES ? 12 : 20, 4, 64),
                                waiters,
                                LONG_WAIT)
                        .takingGuest(),
                new Lane("commits", writers, waiters, SHORT_WAIT).sheddingBeyond(waiters, WAIT_IN_OVERLOAD),
                new Lane("peers", scaled(heapBytes, 8, 30, 256), waiters, SHORT_WAIT),
                new Lane("followers", scaled(heapBytes, 20, 4, 64), waiters, SHORT_WAIT).takingGuest(),
                new Lane("loans", scaled(heapBytes, 40, 2, 32), waiters, SHORT_WAIT),
                new Lane("fills", scaled(heapBytes, 40, 2, 32), waiters, SHORT_WAIT),
                new Lane("streams", scaled(heapBytes, 40, 3, 32), waiters, LONG_WAIT).takingGuest(),
                new Lane("uploads", scaled(heapBytes, 80, 2, 16), waiters, LONG_WAIT).takingGuest(),
                new Lane("heavy", scaled(heapBytes, 80, 2, 16), waiters, LONG_WAIT).takingGuest(),
                new Lane("upkeep", 2, 16, LONG_WAIT).takingGuest(),
                new InFlightLimit((int) Math.min(65_536, Math.max(1024, heapBytes / HEAP_BYTES_PER_REQUEST))),
                new BufferBudget(Math.max(3 << 20, heapBytes / 40)),
                new BufferBudget(Math.max(6 << 20, heapBytes / 16)),
                new BufferBudget(Math.max(4 << 20, heapBytes / 20)),
                (int) Math.min(2 << 20, heapBytes / 256),
                (int) Math.min(65_536, heapBytes / HEAP_BYTES_PER_CONNECTION));
    }

    /** The part of the heap that is kept from the core, for connections and their buffers. */
    public static long reservedBytes(long heapBytes) {
        return heapBytes / 6;
    }

    public List<Lane> lanes() {
        return List.of(reads, tasks, results, commits, peers, followers, loans, fills, streams, uploads, heavy, upkeep);
    }

    public List<BufferBudget> buffers() {
        return List.of(headers, bodies, replies);
    }

    /** How many threads let every place run at once. */
    public int threads() {
        return lanes().stream().mapToInt(Lane::places).sum();
    }

    /** Whether clients' small requests are being refused early. */
    public boolean isShedding() {
        return reads.isShedding() || commits.isShedding();
    }

    /** To be called a few times a second. */
    public void enforceDeadlines() {
        lanes().forEach(Lane::enforceDeadlines);
        // Nothing else slows a merge down, so it would keep the cores that a backlog needs.
        tasks.holdBulkBack(commits.isBehind() || reads.isBehind());
    }

    private static int scaled(long heapBytes, double mebibytesEach, int least, int most) {
        return (int) Math.max(least, Math.min(most, (heapBytes >> 20) / mebibytesEach));
    }
}
