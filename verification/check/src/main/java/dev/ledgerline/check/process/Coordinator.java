package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One coordinator, which keeps its address and local directory through restarts. Thread-safe. */
final class Coordinator extends Program {
    private static final Pattern PEAK_MEMORY = Pattern.compile("VmHWM:\\s+(\\d+) kB");

    private final int port;
    private final Path localDirectory;
    private final Path oldDirectory;
    private final AtomicLong peakMemoryBytes = new AtomicLong();
    private final AtomicLong peakDiskBytes = new AtomicLong();

    Coordinator(ProcessBuilder command, int port, Path directory) throws IOException {
        super(
                placed(command, port, directory),
                Files.createDirectories(directory).resolve("log"));
        this.port = port;
        localDirectory = directory.resolve("local");
        oldDirectory = directory.resolve("old");
    }

    private static ProcessBuilder placed(ProcessBuilder command, int port, Path directory) {
        command.command()
                .addAll(List.of(
                        "--listen",
                        "127.0.0.1:" + port,
                        "--local-dir",
                        directory.resolve("local").toString()));
        return command;
    }

    int port() {
        return port;
    }

    String url() {
        return "http://127.0.0.1:" + port;
    }

    void awaitHealth() throws InterruptedException {
        awaitAnswer(url() + "/health");
    }

    @Override
    void signal(String name) throws IOException, InterruptedException {
        sampleMemory();
        super.signal(name);
    }

    void wipe() throws IOException {
        Folders.delete(localDirectory);
    }

    /** Returns the files that it damaged. */
    List<Path> damage(Random random) throws IOException {
        return Damage.spread(localDirectory, random);
    }

    /** Copies the local directory while it is in use, as a careless backup would. */
    void backUp() throws IOException {
        Folders.delete(oldDirectory);
        Folders.copy(localDirectory, oldDirectory);
    }

    void restoreBackup() throws IOException {
        wipe();
        Folders.copy(oldDirectory, localDirectory);
    }

    void sample() {
        sampleMemory();
        // One walk can count both a file that then goes and the one that takes its room.
        peakDiskBytes.accumulateAndGet(Math.min(Folders.size(localDirectory), Folders.size(localDirectory)), Math::max);
    }

    List<Usage> usage(Limits limits) {
        return limits.usage(url(), peakMemoryBytes.get(), peakDiskBytes.get());
    }

    private void sampleMemory() {
        Process sampled = process();
        try {
            Matcher peak = PEAK_MEMORY.matcher(Files.readString(Path.of("/proc/" + sampled.pid() + "/status")));
            if (peak.find() && sampled.isAlive()) {
                peakMemoryBytes.accumulateAndGet(Long.parseLong(peak.group(1)) * 1024, Math::max);
            }
        } catch (IOException ended) {
            // The process is gone, and its last sample stands.
        }
    }
}
