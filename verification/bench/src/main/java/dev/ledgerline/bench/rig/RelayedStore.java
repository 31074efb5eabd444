package dev.ledgerline.bench.rig;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.relay.Relay;
import dev.ledgerline.command.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A synthetic table on MinIO, behind a relay. The relay is a process of its own, so that the load's pauses for garbage
 * collection do not become the store's. Both keep off the coordinators' cores, and end with their workspace.
 */
public final class RelayedStore {
    /**
     * How the store is run.
     *
     * @param minio its program; by default the one on the PATH
     * @param keep where the table stays from one run to the next
     */
    public record Settings(
            Profile profile,
            long seed,
            @Nullable Path minio,
            @Nullable Path keep) {}

    static final String LOCATION = "s3://bench/store";

    private static final String BUCKET = "bench";

    /** Written last, so a kept table that has it is whole. */
    private static final String KEPT_SPEC = "table.json";

    private final Profile profile;
    private final Path data;
    private final Map<String, ProcessHandle> processes;
    private final InetSocketAddress serverAddress;
    private final InetSocketAddress address = Loopback.freeAddress();
    private final @Nullable TlsEndpoint tls;

    /**
     * @param spec null for whichever table is kept
     * @param contents if given, writes to the store in place of a synthetic table, before the relay is there
     */
    RelayedStore(
            Workspace workspace,
            Settings settings,
            @Nullable TableSpec spec,
            ClusterSettings cluster,
            @Nullable Consumer<Workspace> contents) {
        Path program = Minio.find(settings.minio());
        this.profile = settings.profile();
        this.tls = profile == Profile.AMAZON ? TlsEndpoint.create(workspace) : null;
        this.data = workspace.newFolder("objects");
        Path bucket = data.resolve(BUCKET);
        Path keep = settings.keep();
        if (keep != null && isKept(keep, spec)) {
            Directories.link(keep.resolve(BUCKET), bucket);
        } else if (spec == null && contents == null) {
            throw LedgerlineException.badRequest(keep + " holds no table yet. Describe one with --files.");
        } else {
            Directories.create(bucket);
            Minio direct = new Minio(workspace, program, data, CpuSet.ALLOWED);
            Minio.connectThisProcess(direct.address());
            if (spec != null) {
                workspace.synthesize(spec, cluster.launcher(), command -> Minio.connect(command, direct.address()));
            } else if (contents != null) {
                contents.accept(workspace);
            }
            direct.stop();
            if (keep != null && spec != null) {
                Directories.link(bucket, keep.resolve(BUCKET));
                Lines.toFile(keep.resolve(KEPT_SPEC), out -> out.print(describe(spec)));
            }
        }
        CpuSet cores = cluster.cores().others();
        Minio server = new Minio(workspace, program, data, cores);
        this.serverAddress = server.address();
        List<String> arguments = new ArrayList<>(List.of(
                "bench",
                "relay",
                "--profile=" + profile,
                "--seed=" + settings.seed(),
                "--listen=" + Loopback.hostAndPort(address),
                "--to=" + Loopback.hostAndPort(server.address())));
        if (tls != null) {
            arguments.addAll(tls.relayOptions());
        }
        ProcessBuilder relay = Launcher.command(arguments);
        Path log = workspace.newFolder("relay").resolve("log");
        Process relaying = workspace.start(cores.pin(relay), log);
        Loopback.awaitAnswer("The relay", relaying, log, address, Relay.REPORT_PATH);
        this.processes = Map.of("MinIO", server.handle(), "relay", relaying.toHandle());
        Minio.connectThisProcess(address);
    }

    /** The relay's report on the traffic since this was last called. */
    public String takeReport() {
        return Loopback.send("DELETE", address, Relay.REPORT_PATH);
    }

    <T> T withoutRelay(Supplier<T> work) {
        Minio.connectThisProcess(serverAddress);
        try {
            return work.get();
        } finally {
            Minio.connectThisProcess(address);
        }
    }

    Map<String, ProcessHandle> processes() {
        return processes;
    }

    public Profile profile() {
        return profile;
    }

    /** Null if coordinators too use {@link #address}. */
    @Nullable
    TlsEndpoint tls() {
        return tls;
    }

    void setHarm(Fault.Harm harm, boolean isOn) {
        String path = harm == Fault.Harm.SILENCE ? Relay.SILENCE_PATH : Relay.THROTTLE_PATH;
        Loopback.send(isOn ? "PUT" : "DELETE", address, path);
    }

    InetSocketAddress address() {
        return address;
    }

    /** Where MinIO keeps the store's objects, each as a folder. */
    Path folder() {
        return data.resolve(BUCKET).resolve("store");
    }

    private boolean isKept(Path keep, @Nullable TableSpec wanted) {
        try (Stream<Path> present = Files.list(Directories.create(keep))) {
            if (!Files.getFileStore(keep).equals(Files.getFileStore(data))) {
                throw LedgerlineException.badRequest(
                        "A kept table is copied with hard links. Set --scratch to a directory on the file system of "
                                + keep + ".");
            }
            if (present.findAny().isEmpty()) {
                return false;
            }
            Path kept = keep.resolve(KEPT_SPEC);
            if (!Files.exists(kept)
                    || (wanted != null && !Files.readString(kept).equals(describe(wanted)))) {
                throw LedgerlineException.badRequest(
                        keep + " holds something other than this table. Give --keep an empty directory.");
            }
            return true;
        } catch (IOException | UncheckedIOException e) {
            throw LedgerlineException.badRequest("Cannot keep a table in " + keep + " (" + e + ").");
        }
    }

    private static String describe(TableSpec spec) {
        return new String(Json.toBytes(spec), StandardCharsets.UTF_8);
    }
}
