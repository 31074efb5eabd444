package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A scratch directory, the table under test, and the processes that use them. Closing it, or Ctrl-C, ends the processes
 * and deletes the directory.
 */
public final class Workspace implements AutoCloseable {
    public static final String TABLE = "shipments";

    private static final long SPILL_CAP_BYTES = 20L << 30;

    private final Path scratch;
    private final String store;
    private final String table;
    private final Deque<Process> processes = new ArrayDeque<>();
    private final Thread onExit = new Thread(this::cleanUp);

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
        Workspace workspace = empty(parent, TABLE);
        CpuSet.ALLOWED.pinThisProcess();
        try (Resources resources =
                Resources.open(Runtime.getRuntime().maxMemory(), workspace.newFolder("synth"), SPILL_CAP_BYTES)) {
            Synthesizer.write(spec, workspace.store, TABLE, Synthesizer.RETENTION, resources);
            return workspace;
        } catch (RuntimeException e) {
            workspace.close();
            throw e;
        }
    }

    /** The run will change the table where it lies. */
    public static Workspace inPlace(Path parent, String store, String table) {
        return new Workspace(parent, store, table);
    }

    /** With a hard-linked copy of a table, so that the original stays as it is. */
    public static Workspace copyOf(Path parent, Path store, String table) {
        if (table.contains("/") || !Files.isDirectory(store.resolve(table).resolve(Storage.FOLDER))) {
            throw LedgerlineException.badRequest(
                    "There is no table '" + table + "' in " + store + ". Write one with `synth`.");
        }
        Workspace copy = empty(parent, table);
        try {
            Directories.link(store.resolve(table), copy.tableFolder());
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

    public Path tableFolder() {
        if (store.contains("://")) {
            throw LedgerlineException.badRequest("--cold needs a store that is a directory.");
        }
        return Path.of(store, table);
    }

    /** Links the table, as it is now, into a store that outlives this workspace. */
    public void keepIn(Path otherStore) {
        Directories.link(tableFolder(), otherStore.resolve(table));
    }

    public Path newFolder(String prefix) {
        try {
            return Files.createTempDirectory(scratch, prefix + "-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public synchronized Process start(ProcessBuilder command) {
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
            Launcher.awaitExit(processes.remove(), Duration.ZERO);
        }
        Directories.delete(scratch);
    }
}
