package dev.ledgerline.rows.data;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.duck.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Hands a scan its files in waves, in the order in which they arrive from the store. It fetches further ahead as more is
 * read, so a scan that stops early has cost little. Thread-safe.
 */
public final class FileFeed implements AutoCloseable {
    public static final int WAVE_FILES = 512;

    private static final long MOST_BYTES = 512L << 20;
    private static final int MOST_FILES = 4096;
    private static final long FIRST_BYTES = 16L << 20;
    private static final int FIRST_FILES = 8;
    private static final long WAVE_BYTES = 32L << 20;

    private static final int PARALLEL_TRANSFERS = 64;

    private final TableFolder folder;
    private final Iterator<DataFile> files;
    private final Scratch scratch;
    private final long mostBytes;
    private final ExecutorService transfers = Executors.newFixedThreadPool(PARALLEL_TRANSFERS);
    private final Deque<LocalFile> arrived = new ArrayDeque<>();
    private int underway;
    /** Of the files that are underway, have arrived, or are being read. */
    private long heldBytes;

    private long readBytes;
    private long readFiles;
    private @Nullable RuntimeException failure;

    public FileFeed(TableFolder folder, Iterator<DataFile> files, Scratch scratch) {
        this.folder = folder;
        this.files = files;
        this.scratch = scratch;
        this.mostBytes = roomIn(scratch);
    }

    /** How much one scan may keep in copies of files, besides one file for each of its threads. */
    public static long roomIn(Scratch scratch) {
        return Math.min(MOST_BYTES, scratch.usableBytes() / 4);
    }

    /** Waits for at least one file, and refuses a damaged one. None come once all have. The caller must {@link #release} them. */
    public List<LocalFile> next() throws InterruptedException {
        List<LocalFile> wave = take();
        TableFolder.requireWhole(wave);
        return wave;
    }

    public void release(List<LocalFile> wave) {
        folder.release(wave);
        long bytes = wave.stream().mapToLong(file -> file.entry().size()).sum();
        synchronized (this) {
            heldBytes -= bytes;
            readBytes += bytes;
            readFiles += wave.size();
        }
    }

    private synchronized List<LocalFile> take() throws InterruptedException {
        fetchAhead();
        while (arrived.isEmpty() && underway > 0) {
            wait();
            fetchAhead();
        }
        List<LocalFile> wave = new ArrayList<>();
        for (long bytes = 0; !arrived.isEmpty() && wave.size() < WAVE_FILES && bytes < WAVE_BYTES; ) {
            bytes += arrived.element().entry().size();
            wave.add(arrived.remove());
        }
        return wave;
    }

    /** Never waits for room: the thread that holds it may have been paused by DuckDB. */
    private void fetchAhead() {
        if (failure != null) {
            throw failure;
        }
        long filesAhead = Math.min(MOST_FILES, FIRST_FILES + 4 * readFiles);
        long bytesAhead = Math.min(mostBytes, FIRST_BYTES + 4 * readBytes);
        for (int ahead = underway + arrived.size();
                (ahead == 0 || (ahead < filesAhead && heldBytes < bytesAhead)) && files.hasNext();
                ahead++) {
            DataFile file = files.next();
            heldBytes += file.size();
            LocalFile local = folder.placeOf(file, scratch);
            if (folder.isRemote(file)) {
                underway++;
                var unused = CompletableFuture.runAsync(() -> folder.copy(local), transfers)
                        .whenComplete((done, thrown) -> ended(local, thrown));
            } else {
                arrived.add(local);
            }
        }
    }

    private synchronized void ended(LocalFile file, @Nullable Throwable thrown) {
        underway--;
        if (thrown == null) {
            arrived.add(file);
        } else if (failure == null) {
            failure = thrown.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(thrown);
        }
        notifyAll();
    }

    /** Gives up the transfers that are underway. Their copies go with the scratch folder. */
    @Override
    public void close() {
        synchronized (this) {
            failure = new CancellationException("The scan has ended.");
            notifyAll();
        }
        transfers.shutdownNow();
    }
}
