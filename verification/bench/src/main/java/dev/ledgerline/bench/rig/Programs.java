package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.command.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the system's tools, and reads what the system knows about a process. */
public final class Programs {
    private static final Duration IDLE_CHECK = Duration.ofMillis(500);
    private static final Duration LONGEST_WAIT_FOR_IDLE = Duration.ofMinutes(3);

    private Programs() {}

    /** A command of this build, or of the one whose {@code launcher} is given. */
    static ProcessBuilder ledgerline(@Nullable Path launcher, List<String> arguments) {
        ProcessBuilder command = Launcher.command(arguments);
        return launcher == null
                ? command
                : command.command(Stream.concat(Stream.of(launcher.toString()), arguments.stream())
                        .toList());
    }

    static List<String> readLog(Path log) {
        try {
            return Files.readAllLines(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void run(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new IllegalStateException(String.join(" ", command) + " failed: " + output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw Threads.interrupted(e);
        }
    }

    /** A field of Linux's {@code /proc/PID/status}; empty on other systems, and once the process has ended. */
    static Optional<String> status(ProcessHandle process, String field) {
        return linesIfPresent(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                .filter(line -> line.startsWith(field + ":"))
                .map(line -> line.substring(field.length() + 1).strip())
                .findFirst();
    }

    /** A file under {@code /proc}; empty on other systems, and once its process or thread has ended. */
    static List<String> linesIfPresent(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            return List.of();
        }
    }

    /** {@code VmHWM}, or 0 where it is unknown. */
    public static long peakResidentBytes(ProcessHandle process) {
        return bytes(process, "VmHWM");
    }

    static long residentBytes(ProcessHandle process) {
        return bytes(process, "VmRSS");
    }

    /** Waits until a process has finished its background work, which shows in its using under a tenth of a core. */
    public static void awaitIdle(ProcessHandle process) {
        for (long checks = LONGEST_WAIT_FOR_IDLE.dividedBy(IDLE_CHECK); checks > 0; checks--) {
            Duration before = cpuTime(process);
            Threads.sleep(IDLE_CHECK);
            if (cpuTime(process).minus(before).compareTo(IDLE_CHECK.dividedBy(10)) < 0) {
                return;
            }
        }
    }

    static Duration cpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private static long bytes(ProcessHandle process, String field) {
        return status(process, field)
                .map(size -> Long.parseLong(size.replace(" kB", "")) << 10)
                .orElse(0L);
    }
}
