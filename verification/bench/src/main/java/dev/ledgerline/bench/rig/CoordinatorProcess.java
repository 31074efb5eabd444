package dev.ledgerline.bench.rig;

import dev.ledgerline.command.Launcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A coordinator, started through the launcher like any other, with an empty local directory. Thread-safe. */
final class CoordinatorProcess {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Workspace workspace;
    private final Network.Attachment network;
    private final Path localDir;
    private final Path log;
    private final ProcessBuilder command;
    private volatile Process process;
    private volatile @Nullable Process throttler;

    // Of the processes that were killed.
    private volatile long earlierPeakBytes;
    private volatile Duration earlierCpuTime = Duration.ZERO;

    CoordinatorProcess(Workspace workspace, ClusterSettings settings, CpuSet cores, Network.Attachment network) {
        Path folder = workspace.newFolder("coordinator");
        this.workspace = workspace;
        this.network = network;
        this.localDir = folder.resolve("local");
        this.log = folder.resolve("log");
        this.command = cores.pin(Programs.ledgerline(
                settings.launcher(),
                List.of(
                        "coordinator",
                        "--store=" + workspace.store(),
                        "--local-dir=" + localDir,
                        "--listen=" + Loopback.hostAndPort(network.listen()),
                        "--advertise=" + network.advertisedUrl(),
                        "--memory=" + settings.memoryBytes(),
                        "--spill-cap=" + settings.spillCapBytes())));
        // The coordinators of an earlier release would refuse the option.
        command.environment().put("LEDGERLINE_PROOF", settings.proof().name());
        if (network.storeUrl() != null) {
            Minio.connect(command, network.storeUrl());
        }
        for (String option : network.jvmOptions()) {
            command.environment().merge("JDK_JAVA_OPTIONS", '"' + option + '"', (others, own) -> others + " " + own);
        }
        this.process = workspace.start(command, log);
    }

    ProcessHandle handle() {
        return process.toHandle();
    }

    Path localDir() {
        return localDir;
    }

    void awaitHealthy() {
        Loopback.awaitAnswer("The coordinator", process, log, network.listen(), "/health");
    }

    List<String> log() {
        return Programs.readLog(log);
    }

    long peakResidentBytes() {
        return Math.max(earlierPeakBytes, process.isAlive() ? Programs.peakResidentBytes(handle()) : 0);
    }

    Duration cpuTime() {
        return earlierCpuTime.plus(process.isAlive() ? Programs.cpuTime(handle()) : Duration.ZERO);
    }

    void kill() {
        retire(() -> Launcher.awaitExit(process, Duration.ZERO));
    }

    /** Returns once the new process is ready. */
    void restart() {
        retire(this::stop);
        process = workspace.start(command, log);
        awaitHealthy();
        Loopback.awaitAvailable(network.listen(), "/ready");
    }

    private void retire(Runnable end) {
        earlierPeakBytes = peakResidentBytes();
        Duration used = cpuTime();
        end.run();
        earlierCpuTime = used;
    }

    /** Stops it and lets it run in turn, as a quota of processor time would. Each takes about a millisecond longer. */
    void throttle(int stoppedMillis, int runningMillis) {
        String loop = "while kill -STOP $0; do sleep " + stoppedMillis / 1e3 + "; kill -CONT $0; sleep "
                + runningMillis / 1e3 + "; done";
        throttler = workspace.start(new ProcessBuilder("sh", "-c", loop, Long.toString(process.pid())));
    }

    void resume() {
        if (throttler != null) {
            Launcher.awaitExit(throttler, Duration.ZERO);
        }
        signal("CONT");
    }

    void restartEmpty() {
        Directories.delete(localDir);
        process = workspace.start(command, log);
    }

    void signal(String name) {
        Programs.run(List.of("sh", "-c", "kill -" + name + " " + process.pid()));
    }

    void stop() {
        process.destroy();
        Launcher.awaitExit(process, PATIENCE);
    }
}
