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
            require(store.read(first) == null, "it returned an object that was never written");
            require(create(first, 1), "it refused to create a new object");
            require(!create(first, 2), "it created the same object twice");
            if (store.isRemote()) {
                SideBySide.run(platform, List.of(() -> requireKept(first), () -> raceForAWhile(names)));
            } else {
                requireKept(first);
                // Each create in a directory waits for the disk, and the kernel decides the race.
                race(newName(names));
            }
        } catch (RuntimeException failure) {
            deleteAfter(failure, names);
            throw failure;
        }
        store.delete(names);
    }

    private String newName(List<String> names) {
        String name = ".ledgerline-check-" + Long.toHexString(platform.randomLong());
        names.add(name);
        return name;
    }

    private void raceForAWhile(List<String> names) {
        long startNanos = platform.nanoTime();
        for (int race = 0; race < MOST_RACES && platform.nanoTime() - startNanos < RACING_TIME.toNanos(); race++) {
            race(newName(names));
        }
    }

    private void requireKept(String name) {
        if (store.isRemote()) {
            require(
                    !store.create(name, ByteBuffer.allocate(Store.ONE_WRITE_BYTES + 1)),
                    "it let a larger object replace the first");
        }
        require(holds(name, 1), "it did not return what was written first");
        require(store.list(name, "", 1).contains(name), "it did not list an object just written");
    }

    /** A racer that fails says nothing: some servers hang up on the losers. */
    private void race(String name) {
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
                    if (platform.acquire(go, LONGEST_RACE) && create(name, racer)) {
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
        require(holds(name, winners.element()), "it did not return what the winner of a race wrote");
    }

    private void awaitAll(Semaphore racers) {
        for (int i = 0; i < RACERS; i++) {
            if (!platform.acquire(racers, LONGEST_RACE)) {
                throw new StoreException("The check of the store " + store.location() + " did not end. Try again.");
            }
        }
    }

    private boolean create(String name, int content) {
        return store.create(name, ByteBuffer.wrap(new byte[] {(byte) content}));
    }

    private boolean holds(String name, int content) {
        return Arrays.equals(store.read(name), new byte[] {(byte) content});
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
                            + " (If-None-Match).")
                    .formatted(store.location(), problem));
        }
    }
}
