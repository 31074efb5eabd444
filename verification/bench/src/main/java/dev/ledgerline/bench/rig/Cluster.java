package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.load.Baseline;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Launcher;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The coordinators under test. Starting them moves this process off their cores. */
public final class Cluster implements AutoCloseable {
    private final Workspace workspace;
    private final List<CoordinatorProcess> coordinators;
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
        boolean gated = settings.faults().stream().anyMatch(fault -> fault.harm() == Fault.Harm.CUT_OFF);
        this.network = new Network(workspace, settings.coordinators(), gated);
        this.startNanos = System.nanoTime();
        this.coordinators = IntStream.range(0, settings.coordinators())
                .mapToObj(index -> new CoordinatorProcess(
                        workspace,
                        settings,
                        settings.cores().share(index, settings.coordinators()),
                        network.attachments().get(index)))
                .toList();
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
        return network.attachments().stream().map(Network.Attachment::url).collect(Collectors.joining(","));
    }

    List<String> advertisedUrls() {
        return network.attachments().stream()
                .map(Network.Attachment::advertisedUrl)
                .toList();
    }

    void harm(int index, Fault.Harm harm) {
        unresponsive.add(index);
        switch (harm) {
            case KILL -> coordinators.get(index).kill();
            case FREEZE -> coordinators.get(index).signal("STOP");
            case CUT_OFF -> network.cutOff(index);
        }
    }

    void heal(int index, Fault.Harm harm) {
        switch (harm) {
            case KILL -> coordinators.get(index).restartEmpty();
            case FREEZE -> coordinators.get(index).signal("CONT");
            case CUT_OFF -> network.reconnect(index);
        }
        unresponsive.remove(index);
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
        return IntStream.range(0, coordinators.size())
                .boxed()
                .flatMap(index -> coordinators.get(index).log().stream().map(line -> index + ": " + line))
                .toList();
    }

    @Override
    public void close() {
        unresponsive.forEach(index -> coordinators.get(index).kill());
        coordinators.forEach(CoordinatorProcess::stop);
        network.close();
    }
}
