package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Resource;
import dev.ledgerline.check.history.Event.Usage;
import java.util.List;
import picocli.CommandLine.Option;

/** What each coordinator is given. */
public final class Limits {
    @Option(names = "--memory-mib", description = "Each coordinator's --memory (${DEFAULT-VALUE}).")
    long memoryMib = 256;

    @Option(names = "--spill-cap-mib", description = "Each coordinator's --spill-cap (${DEFAULT-VALUE}).")
    long spillCapMib = 128;

    List<Usage> usage(String coordinator, long peakMemoryBytes, long peakDiskBytes) {
        return List.of(
                new Usage(coordinator, Resource.MEMORY, peakMemoryBytes, memoryMib << 20),
                new Usage(coordinator, Resource.LOCAL_DISK, peakDiskBytes, spillCapMib << 20));
    }
}
