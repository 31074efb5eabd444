package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.command.ByteSize;
import dev.ledgerline.core.tenure.ReadProof;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The coordinators that a benchmark starts. */
public final class ClusterOptions {
    private static final int MOST_COORDINATORS = 16;
    private static final long LEAST_MEMORY_BYTES = 256L << 20;

    @Option(names = "--coordinators", paramLabel = "N", description = "From 1 to 16 (default: 1, or 3 with a relay).")
    private @Nullable Integer count;

    @Option(
            names = "--launcher",
            paramLabel = "SCRIPT",
            description =
                    "The `ledgerline` script of another build, to run the coordinators and to write a new table. An older format needs --upload.")
    private @Nullable Path launcher;

    @Option(
            names = "--coordinator-memory",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "Each one's --memory (default: 1GiB).")
    private long memoryBytes = 1L << 30;

    @Option(
            names = "--spill-cap",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "Each one's --spill-cap (default: 20GiB).")
    private long spillCapBytes = 20L << 30;

    @Option(
            names = "--cores",
            paramLabel = "LIST",
            description =
                    "Cores to share among them, such as 0-3; the load gets the rest (default: the first four for each).")
    private @Nullable String cores;

    @Option(names = "--proof", paramLabel = "store|witnesses", description = "Each one's --proof (default: store).")
    private ReadProof proof = ReadProof.STORE;

    @Option(names = "--cold", description = "Drop the table's files from the page cache first.")
    private boolean cold;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where copies and local directories go (default: ${DEFAULT-VALUE}).")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    public ClusterSettings settings() {
        return settings(Profile.DIRECTORY);
    }

    ClusterSettings settings(Profile profile) {
        int coordinators = count != null ? count : profile == Profile.DIRECTORY ? 1 : 3;
        if (launcher != null && !(Files.isRegularFile(launcher) && Files.isExecutable(launcher))) {
            throw LedgerlineException.badRequest(
                    "--launcher must name a `ledgerline` script, which " + launcher + " is not.");
        }
        if (coordinators < 1 || coordinators > MOST_COORDINATORS) {
            throw LedgerlineException.badRequest("--coordinators must be from 1 to " + MOST_COORDINATORS + ".");
        }
        if (memoryBytes < LEAST_MEMORY_BYTES) {
            throw LedgerlineException.badRequest("--coordinator-memory must be 256MiB or more.");
        }
        CpuSet pinned = cores == null ? CpuSet.forCoordinators(coordinators) : CpuSet.parse(cores);
        return new ClusterSettings(
                coordinators,
                memoryBytes,
                spillCapBytes,
                pinned,
                cold,
                launcher == null ? null : launcher.toAbsolutePath(),
                proof,
                List.of());
    }

    public Path scratch() {
        return scratch;
    }
}
