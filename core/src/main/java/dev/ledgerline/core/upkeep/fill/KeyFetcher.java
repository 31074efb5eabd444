package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.KeyReader;
import dev.ledgerline.core.runtime.Daemons;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Gives files' keys in order, while it reads many ahead within a bound on their memory. For one thread. */
final class KeyFetcher implements AutoCloseable {
    private static final int THREADS = 64;

    private final KeyReader reader;
    private final List<Leaf> columns;
    private final Reservation memory;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS, job -> Daemons.named("keys", job));
    private final Queue<CompletableFuture<Fetched>> ahead = new ArrayDeque<>();

    // Guarded by this.
    private long heldBytes;
    private int awaitedFile;
    private boolean isClosed;

    /**
     * @param hashes ascending, by the ordinal of their leaf
     * @param problem why a key column is not among them
     */
    record Fetched(Map<Integer, long[]> hashes, @Nullable String problem) {
        long bytes() {
            return hashes.values().stream()
                    .mapToLong(some -> (long) Long.BYTES * some.length)
                    .sum();
        }
    }

    KeyFetcher(KeyReader reader, List<Leaf> columns, List<KeyReader.FileRef> files, MemoryBudget budget) {
        this.reader = reader;
        this.columns = columns;
        this.memory =
                budget.reserve(MemoryBudget.Use.COMMIT, "reading keys", budget.shareBytes(MemoryBudget.Use.COMMIT) / 4);
        for (KeyReader.FileRef file : files) {
            int number = ahead.size();
            ahead.add(CompletableFuture.supplyAsync(() -> fetch(number, file), threads));
        }
    }

    Fetched next() {
        Fetched next = ahead.remove().join();
        synchronized (this) {
            awaitedFile++;
            release(next.bytes());
        }
        return next;
    }

    private Fetched fetch(int number, KeyReader.FileRef file) {
        long bytes = 0;
        Fetched fetched;
        try {
            KeyReader.OpenFile open = reader.open(file);
            bytes = acquire(number, open.mostBytes());
            fetched = read(open);
        } catch (LedgerlineException e) {
            fetched = new Fetched(Map.of(), e.detail());
        }
        release(bytes - fetched.bytes());
        return fetched;
    }

    private Fetched read(KeyReader.OpenFile file) {
        List<String> problems = new ArrayList<>();
        Map<String, KeyHashes> byName = file.read(problems::add);
        Map<Integer, long[]> hashes = new HashMap<>();
        for (Leaf column : columns) {
            KeyHashes keys = byName.get(column.name());
            if (keys != null) {
                hashes.put(column.ordinal(), keys.toArray());
            }
        }
        return new Fetched(hashes, problems.isEmpty() ? null : problems.get(0));
    }

    /** The awaited file never waits, since those after it give their memory back only later. */
    private synchronized long acquire(int file, long bytes) {
        try {
            while (!isClosed && file != awaitedFile && heldBytes + bytes > memory.bytes()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (isClosed) {
            throw new CancellationException();
        }
        heldBytes += bytes;
        return bytes;
    }

    private synchronized void release(long bytes) {
        heldBytes -= bytes;
        notifyAll();
    }

    /** Interrupts nobody, since that would close a file which others share. */
    @Override
    public synchronized void close() {
        isClosed = true;
        notifyAll();
        ahead.forEach(file -> file.cancel(false));
        threads.shutdown();
        memory.close();
    }
}
