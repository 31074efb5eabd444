package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.Window;
import dev.ledgerline.bench.rig.ThreadTimes.Nanos;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * What each coordinator's cores did during a run, and those of the store and the load: computing, in the kernel, waiting
 * for a disk, or idle. It shows whether a wait comes from busy machines, and whether the benchmark itself is the limit.
 */
public final class TimeUse implements AutoCloseable {
    private record Machine(CoreTimes cores, Map<String, Nanos> threads) {
        static final Machine NOT_STARTED = new Machine(CoreTimes.NONE, Map.of());
    }

    private record Sample(long micros, Map<Integer, Machine> coordinators, CoreTimes rest, Map<String, Duration> rig) {}

    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final int THREADS_SHOWN = 8;

    private final Cluster cluster;
    private final Workspace workspace;
    private final CpuSet rest;
    private final Map<Integer, ThreadTimes> threadTimes = new HashMap<>();
    private final List<Sample> samples = new ArrayList<>();
    private final Threads threads = new Threads("time-use");

    /** Measures nothing unless the coordinators have {@code cores} of their own. */
    @SuppressWarnings("FutureReturnValueIgnored") // The watcher ends only when it is interrupted.
    public TimeUse(Cluster cluster, Workspace workspace, CpuSet cores, LongSupplier micros) {
        this.cluster = cluster;
        this.workspace = workspace;
        this.rest = cores.others();
        threads.run(() -> {
            while (!cores.equals(CpuSet.UNPINNED) && !Thread.currentThread().isInterrupted()) {
                Threads.sleep(PERIOD);
                sample(micros.getAsLong());
            }
        });
    }

    private synchronized void sample(long micros) {
        List<String> lines = CoreTimes.readAll();
        Map<Integer, Machine> machines = new TreeMap<>();
        cluster.processes().forEach((index, process) -> {
            ThreadTimes times = threadTimes.computeIfAbsent(index, first -> new ThreadTimes());
            machines.put(index, new Machine(CoreTimes.of(cluster.coresOf(index), lines), times.read(process)));
        });
        Map<String, Duration> rig = new TreeMap<>(Map.of("load", Programs.cpuTime(ProcessHandle.current())));
        workspace
                .relayedStore()
                .map(RelayedStore::processes)
                .ifPresent(store -> store.forEach((name, process) -> rig.put(name, Programs.cpuTime(process))));
        // The load's clock is set back when it starts.
        samples.removeIf(earlier -> earlier.micros >= micros);
        samples.add(new Sample(micros, machines, CoreTimes.of(rest, lines), rig));
    }

    /** Prints nothing for a window that is too short to hold two samples. */
    public synchronized void print(Window window, PrintWriter out) {
        List<Sample> within = samples.stream()
                .filter(at -> at.micros >= window.fromMicros() && at.micros <= window.toMicros())
                .toList();
        if (within.size() < 2) {
            return;
        }
        Sample first = within.get(0);
        Sample last = within.get(within.size() - 1);
        double nanos = (last.micros - first.micros) * 1e3;
        Lines.print(
                out,
                "%-14s %9s %7s %7s %7s %7s %7s %7s  %s",
                "cores, in %",
                "computing",
                "kernel",
                "network",
                "disk",
                "stolen",
                "idle",
                "queued",
                "busiest threads, in cores");
        last.coordinators.forEach((index, now) -> {
            Machine then = first.coordinators.getOrDefault(index, Machine.NOT_STARTED);
            Map<String, Nanos> used = new HashMap<>(now.threads);
            then.threads.forEach((name, before) -> used.merge(name, before, Nanos::minus));
            double queued = used.values().stream().mapToLong(Nanos::waiting).sum() / nanos;
            Map<String, Double> cores = new HashMap<>();
            used.forEach((name, time) -> cores.put(name, time.running() / nanos));
            printRow("coordinator " + index, now.cores.percentSince(then.cores), figure(queued, 1), cores, out);
        });
        Map<String, Double> rig = new HashMap<>();
        last.rig.forEach((name, time) ->
                rig.put(name, time.minus(first.rig.getOrDefault(name, time)).toNanos() / nanos));
        printRow("store and load", last.rest.percentSince(first.rest), "", rig, out);
    }

    private static void printRow(
            String name, double[] percent, String queued, Map<String, Double> cores, PrintWriter out) {
        Lines.print(
                out,
                "%-16s %s %7s  %s",
                name,
                Arrays.stream(percent)
                        .mapToObj(part -> "%7s".formatted(figure(part, 0)))
                        .collect(Collectors.joining(" ")),
                queued,
                cores.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .limit(THREADS_SHOWN)
                        .map(use -> use.getKey() + " " + figure(use.getValue(), 2))
                        .collect(Collectors.joining(", ")));
    }

    private static String figure(double value, int decimals) {
        return String.format(Locale.ROOT, "%." + decimals + "f", value);
    }

    @Override
    public void close() {
        threads.close();
    }
}
