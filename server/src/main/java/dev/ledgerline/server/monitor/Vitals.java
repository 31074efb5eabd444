package dev.ledgerline.server.monitor;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.BufferBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntSupplier;

/** The state of this process. Reading it never waits for the store, so it can be seen when the store is the trouble. */
public record Vitals(Resources resources, Admission admission, IntSupplier connections) {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    Map<String, Long> memoryByUse() {
        Map<String, Long> bytes = new LinkedHashMap<>();
        bytes.put("cache", resources.cache().usedBytes());
        bytes.put("state", resources.cache().lentBytes());
        for (Use use : Use.values()) {
            bytes.put(use.name().toLowerCase(Locale.ROOT), resources.memory().usedBytes(use));
        }
        bytes.put(
                "network",
                admission.buffers().stream().mapToLong(BufferBudget::usedBytes).sum());
        return bytes;
    }

    /** What {@link #memoryByUse} may add up to. */
    long budgetBytes() {
        return resources.cache().capacityBytes()
                + resources.memory().totalBytes()
                + admission.buffers().stream()
                        .mapToLong(BufferBudget::capacityBytes)
                        .sum();
    }

    /** What {@code --memory} said, from which the launcher derived the JVM's limits; 0 if there was no launcher. */
    long residentLimitBytes() {
        return Long.getLong("ledgerline.memoryMiB", 0) << 20;
    }

    /** 0 where the system does not say. */
    long residentBytes() {
        return processBytes("VmRSS:");
    }

    long peakResidentBytes() {
        return processBytes("VmHWM:");
    }

    private static long processBytes(String field) {
        try {
            return Files.readAllLines(PROCESS_STATUS).stream()
                    .filter(line -> line.startsWith(field))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
