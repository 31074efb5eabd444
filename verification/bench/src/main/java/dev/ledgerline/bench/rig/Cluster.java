package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.load.Baseline;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Launcher;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The coordinators under test. Starting them moves this process off their cores. */
public final class Cluster implements AutoCloseable {
    private final Workspace workspace;
    private final ClusterSettings settings;

    /** By their places in the network, which has room for those that are to join. */
    private final Map<Integer, CoordinatorProcess> started = new ConcurrentSkipListMap<>();

    private final Collection<CoordinatorProcess> coordinators = started.values();
    private final Network network;
    private final Set<Integer> unresponsive = ConcurrentHashMap.newKeySet();
    private final long startNanos;

    /** Returns once all of them serve requests. */
    public Cluster(Workspace workspace, ClusterSettings settings) {
        this.workspace = workspace;
        settings.cores().others().pinThisProcess();
        if (settings.cold()) {
            Directories.evict(workspace.tableFolder());
        }
        boolean gated =
                settings.faults().stream().anyMatch(fault -> fault.harm().needsGates());
        long joins = settings.faults().stream()
                .filter(fault -> fault.harm() == Fault.Harm.JOIN)
                .count();
        this.settings = settings;
        this.network = new Network(workspace, settings.coordinators() + (int) joins, gated);
        this.startNanos = System.nanoTime();
        IntStream.range(0, settings.coordinators()).forEach(this::start);
        coordinators.forEach(CoordinatorProcess::awaitHealthy);
    }

    /** Resets the table if an earlier run has changed it. The caller closes the session. */
    public Session newSession(LoadSettings load) {
        try (LedgerlineClient client = LedgerlineClient.connect(urls())) {
            Baseline.reset(client.table(workspace.table()));
        }
        return new Session(urls(), workspace.table(), load.on(workspace.profile()));
    }

    /** It ends with the workspace. */
    public Process startWorker() {
        return workspace.start(Launcher.command(List.of("worker", "--coordinator", urls()))
                .redirectErrorStream(true)
                .redirectOutput(workspace.newFolder("worker").resolve("log").toFile()));
    }

    public String urls() {
        return network.attachments().stream()
                .limit(settings.coordinators())
                .map(Network.Attachment::url)
                .collect(Collectors.joining(","));
    }

    List<String> advertisedUrls() {
        return network.attachments().stream()
                .map(Network.Attachment::advertisedUrl)
                .toList();
    }

    boolean hasStarted(int index) {
        return started.containsKey(index);
    }

    void harm(int index, Fault.Harm harm) {
        if (harm.lasts() && !harm.hitsStore()) {
            unresponsive.add(index);
        }
        switch (harm) {
            case KILL -> coordinator(index).kill();
            case FREEZE -> coordinator(index).signal("STOP");
            case CUT_OFF, MUTE, DEAFEN -> network.cutOff(index, harm);
            case SLOW -> coordinator(index).throttle(45, 4);
            case STARVE -> coordinator(index).throttle(20, 9);
            case RESTART -> coordinator(index).restart();
            case JOIN -> start(index);
            case SILENCE, THROTTLE -> workspace.relayedStore().orElseThrow().setHarm(harm, true);
        }
    }

    void heal(int index, Fault.Harm harm) {
        switch (harm) {
            case KILL -> coordinator(index).restartEmpty();
            case FREEZE, SLOW, STARVE -> coordinator(index).resume();
            case CUT_OFF, MUTE, DEAFEN -> network.reconnect(index);
            case SILENCE, THROTTLE -> workspace.relayedStore().orElseThrow().setHarm(harm, false);
            case RESTART, JOIN -> throw new IllegalArgumentException(harm + " does not last.");
        }
        unresponsive.remove(index);
    }

    private void start(int index) {
        CpuSet cores = coresOf(index);
        started.put(
                index,
                new CoordinatorProcess(
                        workspace, settings, cores, network.attachments().get(index)));
    }

    CpuSet coresOf(int index) {
        return settings.cores().share(index, network.attachments().size());
    }

    Map<Integer, ProcessHandle> processes() {
        return started.keySet().stream().collect(Collectors.toMap(index -> index, index -> coordinator(index)
                .handle()));
    }

    private CoordinatorProcess coordinator(int index) {
        return Objects.requireNonNull(started.get(index));
    }

    public double secondsSinceStart() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** The highest of any coordinator, like the two below. */
    public long peakResidentBytes() {
        return coordinators.stream()
                .mapToLong(CoordinatorProcess::peakResidentBytes)
                .max()
                .orElseThrow();
    }

    long residentBytes() {
        return coordinators.stream()
                .mapToLong(one -> Programs.residentBytes(one.handle()))
                .max()
                .orElseThrow();
    }

    long localDiskBytes() {
        return coordinators.stream()
                .mapToLong(one -> Directories.sizeBytes(one.localDir()))
                .max()
                .orElseThrow();
    }

    /** Of all coordinators together. */
    Duration cpuTime() {
        return coordinators.stream().map(CoordinatorProcess::cpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    public void awaitIdle() {
        coordinators.forEach(one -> Programs.awaitIdle(one.handle()));
    }

    public List<String> log() {
        return started.keySet().stream()
                .flatMap(index -> coordinator(index).log().stream().map(line -> index + ": " + line))
                .toList();
    }

    @Override
    public void close() {
        unresponsive.forEach(index -> coordinator(index).kill());
        coordinators.forEach(CoordinatorProcess::stop);
        network.close();
    }
}
