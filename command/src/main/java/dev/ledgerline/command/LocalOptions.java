package dev.ledgerline.command;

import dev.ledgerline.core.disk.Resources;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into every command that sorts or caches in its own process. */
public final class LocalOptions {
    // The launcher applies it. It is declared here to be accepted and to show in --help.
    @SuppressWarnings("UnusedVariable")
    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "The most memory for the JVM, from 256MiB (LEDGERLINE_MEMORY; 1GiB for a coordinator).")
    private long memoryBytes;

    @Option(
            names = "--local-dir",
            paramLabel = "DIR",
            defaultValue = "${env:LEDGERLINE_LOCAL_DIR}",
            description = "This process's own directory for caches and spills (LEDGERLINE_LOCAL_DIR).")
    private @Nullable Path localDir;

    @Option(
            names = "--spill-cap",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            defaultValue = "${env:LEDGERLINE_SPILL_CAP:-20GiB}",
            description = "The most disk for that directory (LEDGERLINE_SPILL_CAP; now ${DEFAULT-VALUE}).")
    private long spillCapBytes;

    public @Nullable Path localDir() {
        return localDir;
    }

    public long spillCapBytes() {
        return spillCapBytes;
    }

    /** Uses a temporary directory unless one was named. The caller closes the resources. */
    public Resources open() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return localDir == null
                ? Resources.temporary(heapBytes, spillCapBytes)
                : Resources.open(heapBytes, localDir, spillCapBytes);
    }
}
