package dev.ledgerline.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** MinIO on loopback, and the processes that use it. */
final class Site implements AutoCloseable {
    static final String LAUNCHER = Path.of("../../ledgerline").toAbsolutePath().toString();

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<Program> programs = new ArrayList<>();
    private final String secret = UUID.randomUUID().toString();
    private final Path folder;
    private final String minio;

    /** Below those that the system hands out, one of which could be taken while its server is down. */
    private int lastPort = 12_000 + (int) (ProcessHandle.current().pid() % 400) * 16;

    Site(Path folder) {
        this.folder = folder;
        minio = freeAddress();
    }

    static void assumeInstalled(String program) {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                        .anyMatch(bin -> Files.isExecutable(Path.of(bin, program))),
                program + " is not on the PATH");
    }

    /** A JVM with the tests' class path, but for the jars whose names match. */
    static ProcessBuilder java(String leftOut, String... arguments) {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(jar -> !new File(jar).getName().matches(leftOut))
                .collect(Collectors.joining(File.pathSeparator));
        ProcessBuilder command = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx768m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED");
        command.environment().put("CLASSPATH", classPath);
        command.command().addAll(List.of(arguments));
        return command;
    }

    /** One of the tests' scripts, which may import the checkout's package. */
    static ProcessBuilder python(String script, String... arguments) {
        ProcessBuilder command = new ProcessBuilder("python3", "-B", "src/test/python/" + script);
        command.environment().put("PYTHONPATH", "../../python/src");
        command.command().addAll(List.of(arguments));
        return command;
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    String freeAddress() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(++lastPort, 1, InetAddress.getLoopbackAddress())) {
                return "127.0.0.1:" + socket.getLocalPort();
            } catch (IOException taken) {
                // The next is tried.
            }
        }
    }

    /** Returns the store's location. */
    String startStore() throws Exception {
        Files.createDirectories(file("minio/lake"));
        ProcessBuilder server = new ProcessBuilder(
                "minio",
                "server",
                "--quiet",
                "--address=" + minio,
                "--certs-dir=" + file("certificates"),
                file("minio").toString());
        server.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        "ingest",
                        "MINIO_ROOT_PASSWORD",
                        secret,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        start("minio", server);
        await("MinIO", () -> send("GET", minio + "/minio/health/cluster", "").isPresent());
        return "s3://lake/store";
    }

    /** What an Iceberg client needs to reach a coordinator and the store. */
    Map<String, String> catalog(String coordinator) {
        return Map.of(
                "type",
                "rest",
                "uri",
                "http://" + coordinator + "/iceberg",
                "s3.endpoint",
                "http://" + minio,
                "s3.region",
                "us-east-1",
                "s3.path-style-access",
                "true");
    }

    Program start(String name, ProcessBuilder command) throws IOException {
        Program program = new Program(connected(command), file(name + ".log"));
        programs.add(program);
        return program;
    }

    /** For good. */
    void stop(Program program) {
        programs.remove(program);
        program.kill();
    }

    /** Returns what the program printed. It must succeed. */
    String run(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = connected(command)
                .redirectOutput(file("output").toFile())
                .redirectError(file("errors").toFile())
                .start();
        try {
            assertThat(process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(file("errors"))).isZero();
            return Files.readString(file("output"));
        } finally {
            process.destroyForcibly();
        }
    }

    /** The body of a successful reply. */
    Optional<String> send(String method, String addressAndPath, String body) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + addressAndPath))
                .timeout(Duration.ofSeconds(30))
                .method(method, BodyPublishers.ofString(body))
                .build();
        try {
            HttpResponse<String> reply = http.send(request, BodyHandlers.ofString());
            return reply.statusCode() < 300 ? Optional.of(reply.body()) : Optional.empty();
        } catch (IOException down) {
            return Optional.empty();
        }
    }

    /** Meanwhile starts again whatever has died. */
    void await(String what, Callable<Boolean> condition) throws Exception {
        long start = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("Waiting for %s. See the logs in %s", what, folder)
                    .isLessThan(PATIENCE);
            for (Program program : programs) {
                program.revive();
            }
            Thread.sleep(250);
        }
    }

    private ProcessBuilder connected(ProcessBuilder command) {
        command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        command.environment()
                .putAll(Map.of(
                        "AWS_ENDPOINT_URL_S3", "http://" + minio,
                        "AWS_REGION", "us-east-1",
                        "AWS_ACCESS_KEY_ID", "ingest",
                        "AWS_SECRET_ACCESS_KEY", secret,
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "JDK_JAVA_OPTIONS", "-Djava.io.tmpdir=" + folder,
                        "no_proxy", "127.0.0.1"));
        return command;
    }

    @Override
    public void close() {
        programs.forEach(Program::kill);
    }
}
