package dev.ledgerline.check.process;

import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a local cluster is made of. */
public final class ClusterOptions {
    @Mixin
    Limits limits = new Limits();

    @Option(names = "--launcher", description = "The ledgerline command to test (${DEFAULT-VALUE}).")
    Path launcher = Path.of(System.getProperty("check.launcher", "ledgerline"));

    @Option(
            names = "--upgrade-from",
            paramLabel = "LAUNCHER",
            description = "Start with this older release, and upgrade one process at a time instead of harming them.")
    Optional<Path> olderLauncher = Optional.empty();

    @Option(
            names = "--minio",
            paramLabel = "PROGRAM",
            description = "Start this MinIO on loopback, and keep the tables there.")
    Optional<Path> minio = Optional.empty();

    @Option(
            names = "--distant",
            description = "Put MinIO behind the relay of `ledgerline bench`, which adds S3's delays.")
    boolean distant;

    @Option(names = "--partitions", description = "Cut coordinators off too. Needs root and nftables.")
    boolean partitions;

    @Option(
            names = "--pause-sequencers",
            description =
                    "Pause the recovered table's sequencer across its drops and recoveries, on top of other faults.")
    boolean pausesSequencers;

    @Option(
            names = "--witnesses",
            paramLabel = "N",
            description =
                    "Run the first N coordinators with --proof witnesses, which matters only with --minio (${DEFAULT-VALUE}).")
    int witnesses;

    public boolean upgrades() {
        return olderLauncher.isPresent();
    }

    Path firstLauncher() {
        return olderLauncher.orElse(launcher);
    }
}
