package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.RelayedStore;
import dev.ledgerline.bench.rig.Workspace;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The table that a benchmark runs on: one that {@code synth} wrote earlier, or a new one that is thrown away. */
final class TableOptions {
    private static final long DEFAULT_FILES = 1_000_000;

    @Option(
            names = "--store",
            paramLabel = "STORE",
            description = "A store with a table from synth. Without it, one is written for the run.")
    private @Nullable String store;

    @Option(names = "--table", paramLabel = "NAME", description = "The table's name (default: ${DEFAULT-VALUE}).")
    private String table = Workspace.TABLE;

    @Option(
            names = "--in-place",
            description = "Change that table instead of a hard-linked copy. Tables on S3 need this.")
    private boolean inPlace;

    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Count.class,
            description = "Live files of a new table (default: 1M).")
    private @Nullable Long files;

    @Mixin
    private ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--profile",
            description = "directory, or MinIO behind a relay: distant, amazon or narrow (default: ${DEFAULT-VALUE}).")
    private Profile profile = Profile.DIRECTORY;

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "With a relay: write the table here once, and run on hard-linked copies of it.")
    private @Nullable Path keep;

    @Option(names = "--minio", paramLabel = "PROGRAM", description = "MinIO (default: `minio` on the PATH).")
    private @Nullable Path minio;

    @Option(names = "--relay-seed", paramLabel = "S", description = "Decides its delays (default: ${DEFAULT-VALUE}).")
    private long relaySeed = 1;

    Profile profile() {
        return profile;
    }

    /** The caller closes it. */
    Workspace open(Path scratch, ClusterSettings cluster) {
        TableSpec spec = shape.spec(files == null ? DEFAULT_FILES : files);
        if (profile != Profile.DIRECTORY) {
            if (store != null || inPlace) {
                throw LedgerlineException.badRequest("--profile " + profile
                        + " starts a store of its own. Use --keep in place of --store and --in-place.");
            }
            RelayedStore.Settings relay = new RelayedStore.Settings(profile, relaySeed, minio, keep);
            return Workspace.relayed(scratch, relay, keep != null && files == null ? null : spec, cluster);
        }
        if (keep != null) {
            throw LedgerlineException.badRequest(
                    "--keep needs --profile distant, amazon or narrow. Keep a table in a directory with `synth` and --store.");
        }
        if (store == null) {
            return Workspace.synthesized(scratch, spec, cluster.launcher());
        }
        if (files != null) {
            throw LedgerlineException.badRequest(
                    "--files describes a new table, and --store names an existing one. Give one of them.");
        }
        if (inPlace) {
            return Workspace.inPlace(scratch, store, table);
        }
        if (store.contains("://")) {
            throw LedgerlineException.badRequest(
                    "A table on S3 cannot be copied cheaply. Add --in-place to let the run change it.");
        }
        return Workspace.copyOf(scratch, Path.of(store), table);
    }
}
