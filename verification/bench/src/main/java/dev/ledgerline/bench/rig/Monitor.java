package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.core.cache.Stores;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Watches what a cluster consumes during a run: local disk four times a second, the rest every five seconds. */
public final class Monitor implements AutoCloseable {
    /** One moment. The checkpoint lag is in versions, and bytes written and CPU time count from the start. */
    public record Sample(
            long second,
            long residentBytes,
            long localDiskBytes,
            long storedBytes,
            long writtenBytes,
            int runs,
            long checkpointLag,
            double cpuSeconds) {}

    private static final Duration TICK = Duration.ofMillis(250);
    private static final int TICKS_PER_SAMPLE = 20;

    private final Cluster cluster;
    private final Session session;
    private final StoreCensus census;
    private final Threads threads = new Threads("monitor");
    private final List<Sample> samples = new ArrayList<>();
    private volatile long peakLocalDiskBytes;

    @SuppressWarnings("FutureReturnValueIgnored") // The watchers end only when they are interrupted.
    public Monitor(Cluster cluster, Workspace workspace, Session session) {
        this.cluster = cluster;
        this.session = session;
        this.census = new StoreCensus(Stores.open(workspace.storeForWatching()).under(workspace.location()));
        threads.run(
                () -> every(TICK, () -> peakLocalDiskBytes = Math.max(peakLocalDiskBytes, cluster.localDiskBytes())));
        threads.run(() -> every(TICK.multipliedBy(TICKS_PER_SAMPLE), this::sample));
    }

    public synchronized List<Sample> samples() {
        return List.copyOf(samples);
    }

    public long peakLocalDiskBytes() {
        return peakLocalDiskBytes;
    }

    public synchronized long writtenBytes() {
        census.count();
        return census.writtenBytes();
    }

    public void printTotals(PrintWriter out) {
        List<String> urls = List.of(cluster.urls().split(",", -1));
        if (urls.size() > 1) {
            MemberDisks.print(urls, out);
        }
        Lines.print(
                out,
                "Peak RSS (VmHWM) %,d MiB; peak local disk %,d MiB; written to the store %,d MiB; %.1f cores busy on average",
                cluster.peakResidentBytes() >> 20,
                peakLocalDiskBytes >> 20,
                writtenBytes() >> 20,
                cluster.cpuTime().toMillis() / 1e3 / cluster.secondsSinceStart());
    }

    public void printSamples(PrintWriter out) {
        out.println(
                "second,resident_bytes,local_disk_bytes,stored_bytes,written_bytes,runs,checkpoint_lag,cpu_seconds");
        for (Sample at : samples()) {
            Lines.print(
                    out,
                    "%d,%d,%d,%d,%d,%d,%d,%.1f",
                    at.second,
                    at.residentBytes,
                    at.localDiskBytes,
                    at.storedBytes,
                    at.writtenBytes,
                    at.runs,
                    at.checkpointLag,
                    at.cpuSeconds);
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private void sample() {
        TableInfo info;
        try {
            info = session.table().describe();
        } catch (LedgerlineException unanswered) {
            return; // The load meets the same failure, and reports it.
        }
        synchronized (this) {
            census.countIfFew();
            samples.add(new Sample(
                    session.nowMicros() / 1_000_000,
                    cluster.residentBytes(),
                    cluster.localDiskBytes(),
                    census.storedBytes(""),
                    census.writtenBytes(),
                    info.runs(),
                    info.version() - info.lastCheckpoint(),
                    cluster.cpuTime().toMillis() / 1e3));
        }
    }

    private static void every(Duration period, Runnable work) {
        while (!Thread.currentThread().isInterrupted()) {
            Threads.sleep(period);
            work.run();
        }
    }
}
