package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.Launcher;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A single-node MinIO on loopback, with keys of its own. Each folder in its data directory is a bucket. */
final class Minio {
    private static final String USER = "ledgerline-bench";
    private static final String SECRET = UUID.randomUUID().toString();

    private final InetSocketAddress address = Loopback.freeAddress();
    private final Process process;

    /** Returns once it serves requests. */
    Minio(Workspace workspace, Path program, Path data, CpuSet cores) {
        Path folder = workspace.newFolder("minio");
        ProcessBuilder command = new ProcessBuilder(
                program.toString(),
                "server",
                "--quiet",
                "--address=" + Loopback.hostAndPort(address),
                "--certs-dir=" + folder,
                data.toString());
        command.environment().keySet().removeIf(name -> name.startsWith("MINIO_"));
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", USER,
                        "MINIO_ROOT_PASSWORD", SECRET,
                        "MINIO_BROWSER", "off",
                        "MINIO_UPDATE", "off",
                        "MINIO_CALLHOME_ENABLE", "off"));
        Path log = folder.resolve("log");
        process = workspace.start(cores.pin(command), log);
        Loopback.awaitAnswer("MinIO", process, log, address, "/minio/health/cluster");
    }

    static Path find(@Nullable Path given) {
        if (given != null && !(Files.isRegularFile(given) && Files.isExecutable(given))) {
            throw LedgerlineException.badRequest("--minio must name MinIO's program, which " + given + " is not.");
        }
        return given != null
                ? given.toAbsolutePath()
                : Arrays.stream(Objects.requireNonNullElse(System.getenv("PATH"), "")
                                .split(File.pathSeparator, -1))
                        .map(folder -> Path.of(folder, "minio"))
                        .filter(program -> Files.isRegularFile(program) && Files.isExecutable(program))
                        .findFirst()
                        .orElseThrow(() -> LedgerlineException.badRequest(
                                "This store needs MinIO. Put `minio` on the PATH, or name it with --minio."));
    }

    InetSocketAddress address() {
        return address;
    }

    ProcessHandle handle() {
        return process.toHandle();
    }

    void stop() {
        process.destroy();
        Launcher.awaitExit(process, Duration.ofSeconds(30));
    }

    /** Has this process reach the server through {@code endpoint}, in the stores that it opens from now on. */
    static void connectThisProcess(InetSocketAddress endpoint) {
        System.setProperty("aws.endpointUrlS3", Loopback.url(endpoint));
        System.setProperty("aws.region", "us-east-1");
        System.setProperty("aws.accessKeyId", USER);
        System.setProperty("aws.secretAccessKey", SECRET);
        System.setProperty("aws.disableEc2Metadata", "true");
    }

    /** The same for a process that is about to be started. */
    static ProcessBuilder connect(ProcessBuilder command, InetSocketAddress endpoint) {
        return connect(command, Loopback.url(endpoint));
    }

    static ProcessBuilder connect(ProcessBuilder command, String url) {
        // The store is on this machine, so no proxy may be asked for it.
        command.environment().keySet().removeIf(name -> name.matches("AWS_.*|(?i)https?_proxy"));
        command.environment()
                .putAll(Map.of(
                        "AWS_ENDPOINT_URL_S3",
                        url,
                        "AWS_REGION",
                        "us-east-1",
                        "AWS_ACCESS_KEY_ID",
                        USER,
                        "AWS_SECRET_ACCESS_KEY",
                        SECRET,
                        "AWS_EC2_METADATA_DISABLED",
                        "true"));
        return command;
    }
}
