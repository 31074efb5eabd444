package dev.ledgerline.bench.rig;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scratch directory, the table under test, and the processes that use them. Closing it, or Ctrl-C, ends the processes
 * and deletes the directory.
 */
public final class Workspace implements AutoCloseable {
    public static final String TABLE = "shipments";

    private static final long SPILL_CAP_BYTES = 100L << 30;

    private final Path scratch;
    private final String store;
    private final String table;
    private final Deque<Process> processes = new ArrayDeque<>();
    private final Thread onExit = new Thread(this::cleanUp);

    private @Nullable RelayedStore relayedStore;

    private Workspace(Path parent, @Nullable String store, String table) {
        try {
            this.scratch = Files.createTempDirectory(Files.createDirectories(parent), "ledgerline-bench-")
                    .toAbsolutePath();
        } catch (IOException e) {
            throw LedgerlineException.badRequest(
                    "Cannot make a directory in " + parent + " (" + e + "). Set --scratch.");
        }
        this.store = store == null ? scratch.resolve("store").toString() : store;
        this.table = table;
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /** With a store of its own, in which the table does not exist yet. */
    public static Workspace empty(Path parent, String table) {
        return new Workspace(parent, null, table);
    }

    /** With a new synthetic table, which goes when the workspace does. */
    public static Workspace synthesized(Path parent, TableSpec spec) {
        return synthesized(parent, spec, null);
    }

    /** The same, written by the build whose {@code launcher} is given, and so in a format that it reads. */
    public static Workspace synthesized(Path parent, TableSpec spec, @Nullable Path launcher) {
        return empty(parent, TABLE).prepared(workspace -> workspace.synthesize(spec, launcher, command -> {}));
    }

    /** With a synthetic table behind a relay. A null {@code spec} stands for the table that is kept. */
    public static Workspace relayed(
            Path parent, RelayedStore.Settings settings, @Nullable TableSpec spec, ClusterSettings cluster) {
        return new Workspace(parent, RelayedStore.LOCATION, TABLE)
                .prepared(workspace ->
                        workspace.relayedStore = new RelayedStore(workspace, settings, spec, cluster, null));
    }

    /** With whatever {@code contents} writes, behind a relay. */
    public static Workspace relayed(
            Path parent, RelayedStore.Settings settings, ClusterSettings cluster, Consumer<Workspace> contents) {
        return new Workspace(parent, RelayedStore.LOCATION, TABLE)
                .prepared(workspace ->
                        workspace.relayedStore = new RelayedStore(workspace, settings, null, cluster, contents));
    }

    private Workspace prepared(Consumer<Workspace> preparation) {
        try {
            preparation.accept(this);
            return this;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** @param connection tells another build's process how to reach the store */
    void synthesize(TableSpec spec, @Nullable Path launcher, Consumer<ProcessBuilder> connection) {
        CpuSet.ALLOWED.pinThisProcess();
        Path folder = newFolder("synth");
        if (launcher == null) {
            try (Resources resources = Resources.open(Runtime.getRuntime().maxMemory(), folder, SPILL_CAP_BYTES)) {
                Synthesizer.write(spec, store, table, Synthesizer.RETENTION, resources);
            }
            return;
        }
        ProcessBuilder synth = Programs.ledgerline(
                launcher,
                List.of(
                        "synth",
                        table,
                        "--store=" + store,
                        "--local-dir=" + folder.resolve("local"),
                        "--files=" + spec.files(),
                        "--removed=" + spec.removed(),
                        "--dead-rows=" + spec.deadRows(),
                        "--layout=" + spec.layout(),
                        "--schema=" + spec.schema(),
                        "--columns=" + spec.columns(),
                        "--seed=" + spec.seed()));
        if (spec.keyColumn() != null) {
            synth.command(Stream.concat(synth.command().stream(), Stream.of("--ids=" + spec.ids()))
                    .toList());
        }
        connection.accept(synth);
        Path log = folder.resolve("log");
        if (Launcher.awaitExit(start(synth, log), Duration.ofDays(1)) != 0) {
            throw new LedgerlineException(
                    ErrorCode.INTERNAL, launcher + " synth failed:\n" + String.join("\n", Programs.readLog(log)));
        }
    }

    /** The run will change the table where it lies. */
    public static Workspace inPlace(Path parent, String store, String table) {
        return new Workspace(parent, store, table);
    }

    /** With a hard-linked copy of a table, so that the original stays as it is. */
    public static Workspace copyOf(Path parent, Path store, String table) {
        if (!Files.isDirectory(store) || Catalog.findPlacement(Stores.open(store.toString()), table) == null) {
            throw LedgerlineException.badRequest(
                    "There is no table '" + table + "' in " + store + ". Write one with `synth`.");
        }
        Workspace copy = empty(parent, table);
        try {
            link(table, store, Path.of(copy.storeForWatching()));
            return copy;
        } catch (UncheckedIOException e) {
            copy.close();
            throw LedgerlineException.badRequest("Cannot link the table into " + parent + " (" + e.getCause()
                    + "). Set --scratch to a directory on the store's file system, or use --in-place.");
        }
    }

    public String store() {
        return store;
    }

    public String table() {
        return table;
    }

    public Optional<RelayedStore> relayedStore() {
        return Optional.ofNullable(relayedStore);
    }

    /** For preparations: the stores that {@code work} opens lack a relay's delays. */
    public <T> T withoutRelay(Supplier<T> work) {
        return relayedStore == null ? work.get() : relayedStore.withoutRelay(work);
    }

    /** The store whose targets apply. An S3 server that is not the benchmark's own counts as distant. */
    public Profile profile() {
        return relayedStore()
                .map(RelayedStore::profile)
                .orElse(store.contains("://") ? Profile.DISTANT : Profile.DIRECTORY);
    }

    /** Where the table's objects can be listed without adding to a relay's traffic. */
    String storeForWatching() {
        return relayedStore == null ? store : relayedStore.folder().toString();
    }

    public Path tableFolder() {
        String store = storeForWatching();
        if (store.contains("://")) {
            throw LedgerlineException.badRequest("--cold needs a store on this machine.");
        }
        return Path.of(store, location());
    }

    /** The table's folder in the store, or the one that it will get. */
    String location() {
        // MinIO's own folders are no store, and a relayed table is always the first of its name.
        return relayedStore == null ? locationOf(table, store) : table;
    }

    private static String locationOf(String table, String store) {
        Placement placement = Catalog.findPlacement(Stores.open(store), table);
        return placement == null ? table : placement.location();
    }

    /** A table is its folder and its part of the catalog, which one of format 2 may still lack. */
    private static void link(String table, Path from, Path to) {
        for (String folder : List.of(locationOf(table, from.toString()), Catalog.FOLDER + table)) {
            if (Files.isDirectory(from.resolve(folder))) {
                Directories.link(from.resolve(folder), to.resolve(folder));
            }
        }
    }

    /** Links the table, as it is now, into a store that outlives this workspace. */
    public void keepIn(Path otherStore) {
        link(table, Path.of(storeForWatching()), otherStore);
    }

    public Path newFolder(String prefix) {
        try {
            return Files.createTempDirectory(scratch, prefix + "-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts one of the store's clients, which reaches a relayed store through its relay. */
    public Process start(ProcessBuilder command) {
        return launch(relayedStore == null ? command : Minio.connect(command, relayedStore.address()));
    }

    /** Starts a process as it is given, and adds its output to {@code log}. */
    Process start(ProcessBuilder command, Path log) {
        return launch(command.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())));
    }

    private synchronized Process launch(ProcessBuilder command) {
        try {
            processes.add(command.start());
            return processes.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        cleanUp();
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running, and finds nothing left to do.
        }
    }

    private synchronized void cleanUp() {
        while (!processes.isEmpty()) {
            Launcher.awaitExit(processes.removeLast(), Duration.ZERO);
        }
        Directories.delete(scratch);
    }
}
