package dev.ledgerline.rows.data;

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
 * Hands a scan its portions in waves, in the order in which they arrive from the store. It fetches further ahead as more is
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

    private final Portions source;
    private final Iterator<Portion> portions;
    private final long mostBytes;
    private final ExecutorService transfers = Executors.newFixedThreadPool(PARALLEL_TRANSFERS);
    private final Deque<Arrival> arrived = new ArrayDeque<>();
    private int underway;
    /** Of the files that are underway, have arrived, or are being read. */
    private long heldBytes;

    private long readBytes;
    private long readFiles;
    private @Nullable RuntimeException failure;

    private record Arrival(Portion portion, LocalFile file) {}

    /** Readable files, and what the caller must run once it has read them. */
    public record Wave(List<LocalFile> files, Runnable release) {}

    public FileFeed(Portions source, Iterator<Portion> portions) {
        this.source = source;
        this.portions = portions;
        this.mostBytes = roomIn(source.scratch());
    }

    /** How much one scan may keep in copies of files, besides one file for each of its threads. */
    public static long roomIn(Scratch scratch) {
        return Math.min(MOST_BYTES, scratch.usableBytes() / 4);
    }

    /** Waits for at least one file, and refuses a damaged one. None come once all have. */
    public Wave next() throws InterruptedException {
        List<Arrival> wave = take();
        List<LocalFile> files = wave.stream().map(Arrival::file).toList();
        source.handOut(wave.stream().map(Arrival::portion).toList(), files);
        return new Wave(files, () -> release(wave));
    }

    private void release(List<Arrival> wave) {
        wave.forEach(each -> source.release(each.portion, each.file));
        long bytes = wave.stream().mapToLong(each -> each.portion.bytes()).sum();
        synchronized (this) {
            heldBytes -= bytes;
            readBytes += bytes;
            readFiles += wave.size();
        }
    }

    private synchronized List<Arrival> take() throws InterruptedException {
        fetchAhead();
        while (arrived.isEmpty() && underway > 0) {
            wait();
            fetchAhead();
        }
        List<Arrival> wave = new ArrayList<>();
        for (long bytes = 0; !arrived.isEmpty() && wave.size() < WAVE_FILES && bytes < WAVE_BYTES; ) {
            bytes += arrived.element().portion.bytes();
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
                (ahead == 0 || (ahead < filesAhead && heldBytes < bytesAhead)) && portions.hasNext();
                ahead++) {
            Portion portion = portions.next();
            heldBytes += portion.bytes();
            if (portion.isCopied()) {
                underway++;
                var unused = CompletableFuture.supplyAsync(() -> source.fetchUnchecked(portion), transfers)
                        .whenComplete((file, thrown) -> ended(portion, file, thrown));
            } else {
                arrived.add(new Arrival(portion, source.fetchUnchecked(portion)));
            }
        }
    }

    private synchronized void ended(Portion portion, LocalFile file, @Nullable Throwable thrown) {
        underway--;
        if (thrown == null) {
            arrived.add(new Arrival(portion, file));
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
