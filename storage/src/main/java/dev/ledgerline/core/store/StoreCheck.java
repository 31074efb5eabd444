package dev.ledgerline.core.store;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;

/**
 * Tries out what the log's safety rests on. Some S3 servers and proxies accept {@code If-None-Match} and overwrite anyway,
 * or look first and write later, which would silently replace acknowledged commits. A few races catch most of those, but
 * prove nothing. It leaves no object behind. Thread-safe.
 */
public final class StoreCheck {
    private static final int RACERS = 8;
    private static final int MOST_RACES = 4;

    /** Such an object may be uploaded in parts, as fences then are. */
    private static final int LARGER_BYTES = Store.ONE_WRITE_BYTES + 1;

    /** No further race begins after this. */
    private static final Duration RACING_TIME = Duration.ofMillis(400);

    private static final Duration LONGEST_RACE = Duration.ofMinutes(5);

    private final Store store;
    private final Platform platform;
    private final Lock running;
    private volatile boolean passed;

    public StoreCheck(Store store, Platform platform) {
        this.store = store;
        this.platform = platform;
        this.running = platform.newLock();
    }

    /** Runs the check unless it has passed. */
    public void require() {
        if (passed) {
            return;
        }
        running.lock();
        try {
            if (!passed) {
                run();
                passed = true;
            }
        } finally {
            running.unlock();
        }
    }

    private void run() {
        List<String> names = new CopyOnWriteArrayList<>();
        try {
            String first = newName(names);
            if (store.isRemote()) {
                SideBySide.run(platform, List.of(() -> createTwice(first), () -> store.tryOut(newName(names))));
                SideBySide.run(
                        platform,
                        List.of(
                                () -> requireKept(first),
                                () -> raceForAWhile(names, 1),
                                () -> raceForAWhile(names, LARGER_BYTES)));
            } else {
                createTwice(first);
                requireKept(first);
                // Each create in a directory waits for the disk, and the kernel decides the race.
                race(newName(names), 1);
            }
        } catch (RuntimeException failure) {
            deleteAfter(failure, names);
            throw failure;
        }
        store.delete(names);
    }

    private void createTwice(String name) {
        require(store.read(name) == null, "it returned an object that was never written");
        require(store.create(name, ByteBuffer.wrap(contentOf(1, 1))), "it refused to create a new object");
        require(!store.create(name, ByteBuffer.wrap(contentOf(2, 1))), "it created the same object twice");
    }

    private String newName(List<String> names) {
        String name = ".ledgerline-check-" + Long.toHexString(platform.randomLong());
        names.add(name);
        return name;
    }

    private void raceForAWhile(List<String> names, int bytes) {
        long startNanos = platform.nanoTime();
        for (int race = 0; race < MOST_RACES && platform.nanoTime() - startNanos < RACING_TIME.toNanos(); race++) {
            race(newName(names), bytes);
        }
    }

    private void requireKept(String name) {
        if (store.isRemote()) {
            require(!store.create(name, ByteBuffer.allocate(LARGER_BYTES)), "it let a larger object replace the first");
        }
        require(holds(name, contentOf(1, 1)), "it did not return what was written first");
        require(store.list(name, "", 1).contains(name), "it did not list an object just written");
    }

    /** A racer that fails says nothing: some servers hang up on the losers. */
    private void race(String name, int bytes) {
        Queue<Integer> winners = new ConcurrentLinkedQueue<>();
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        Semaphore ready = new Semaphore(0);
        Semaphore go = new Semaphore(0);
        Semaphore done = new Semaphore(0);
        for (int i = 0; i < RACERS; i++) {
            int racer = i;
            platform.start(() -> {
                try {
                    ready.release();
                    if (platform.acquire(go, LONGEST_RACE)
                            && store.create(name, ByteBuffer.wrap(contentOf(racer, bytes)))) {
                        winners.add(racer);
                    }
                } catch (RuntimeException failure) {
                    failures.add(failure);
                } finally {
                    done.release();
                }
            });
        }
        awaitAll(ready);
        go.release(RACERS);
        awaitAll(done);
        require(winners.size() <= 1, winners.size() + " of " + RACERS + " racing creates of one object succeeded");
        if (winners.isEmpty() && !failures.isEmpty()) {
            throw failures.element();
        }
        require(!winners.isEmpty(), "it refused all racing creates of a new object");
        require(holds(name, contentOf(winners.element(), bytes)), "it did not return what the winner of a race wrote");
    }

    private void awaitAll(Semaphore racers) {
        for (int i = 0; i < RACERS; i++) {
            if (!platform.acquire(racers, LONGEST_RACE)) {
                throw new StoreException("The check of the store " + store.location() + " did not end. Try again.");
            }
        }
    }

    private static byte[] contentOf(int writer, int bytes) {
        byte[] content = new byte[bytes];
        Arrays.fill(content, (byte) writer);
        return content;
    }

    private boolean holds(String name, byte[] content) {
        return Arrays.equals(store.read(name), content);
    }

    private void deleteAfter(RuntimeException failure, List<String> names) {
        try {
            store.delete(names);
        } catch (LedgerlineException alsoFailed) {
            failure.addSuppressed(alsoFailed);
        }
    }

    private void require(boolean held, String problem) {
        if (!held) {
            throw LedgerlineException.badRequest(("The store %s does not honour create-if-absent: %s. Commits could be"
                            + " lost on it. Use a directory with hard links, or an S3 server with conditional writes"
                            + " (If-None-Match). MinIO must have only one pool.")
                    .formatted(store.location(), problem));
        }
    }
}
