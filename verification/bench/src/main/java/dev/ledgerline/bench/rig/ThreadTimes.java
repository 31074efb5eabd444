package dev.ledgerline.bench.rig;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Follows how long the threads of one coordinator ran and how long they waited for a core, by their names without
 * numbers. A thread that ends keeps what was last seen of it. Not thread-safe.
 */
final class ThreadTimes {
    record Nanos(long running, long waiting) {
        static final Nanos NONE = new Nanos(0, 0);

        Nanos plus(Nanos other) {
            return new Nanos(running + other.running, waiting + other.waiting);
        }

        Nanos minus(Nanos other) {
            return new Nanos(running - other.running, waiting - other.waiting);
        }
    }

    private final Map<File, Nanos> lastSeen = new HashMap<>();
    private final Map<String, Nanos> byName = new HashMap<>();

    /** The totals so far, those of earlier processes included. */
    Map<String, Nanos> read(ProcessHandle process) {
        File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
        for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
            Path folder = thread.toPath();
            for (String line : Programs.linesIfPresent(folder.resolve("schedstat"))) {
                String[] fields = line.split(" ", -1);
                Nanos now = new Nanos(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
                Nanos more = now.minus(Objects.requireNonNullElse(lastSeen.put(thread, now), Nanos.NONE));
                if (!more.equals(Nanos.NONE)) {
                    byName.merge(nameIn(Programs.linesIfPresent(folder.resolve("comm"))), more, Nanos::plus);
                }
            }
        }
        return Map.copyOf(byName);
    }

    private static String nameIn(List<String> comm) {
        return String.join("", comm).replaceFirst("[-# \\d]+$", "");
    }
}
