package dev.ledgerline.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Runs Ledgerline as its users do: through a launcher, in processes of its own. Closing it kills those that it started.
 */
public final class Product implements AutoCloseable {
    public record Result(int status, String out, String err) {}

    /** A process that serves until it is stopped. */
    public record Service(Process process, String url) {
        public void signal(String name) throws IOException, InterruptedException {
            assertThat(new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }

        public long peakRssBytes() throws IOException {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
            return 1024 * Long.parseLong(status.replaceFirst("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
        }
    }

    private final Path launcher;
    private final Path folder;
    private final Map<String, String> environment = new HashMap<>();
    private final List<Process> started = new CopyOnWriteArrayList<>();

    public Product(Path launcher, Path folder) {
        this.launcher = launcher.toAbsolutePath().normalize();
        this.folder = folder;
    }

    /** This checkout's launcher, working in {@code folder}. */
    public static Product in(Path folder) {
        return new Product(Path.of(System.getProperty("checkout", ".."), "ledgerline"), folder);
    }

    /** For the processes that are started from now on. */
    public Map<String, String> environment() {
        return environment;
    }

    public String store() {
        return folder.resolve("store").toString();
    }

    public Service coordinator(String store, String... options) throws IOException {
        String localDir = Files.createTempDirectory(folder, "local-").toString();
        List<String> arguments = new ArrayList<>(
                List.of("coordinator", "--store", store, "--local-dir", localDir, "--listen", "127.0.0.1:0"));
        arguments.addAll(List.of(options));
        return serve("Serving at ", arguments.toArray(String[]::new));
    }

    public Service cluster(int coordinators, int workers) throws IOException {
        return serve(
                "export LEDGERLINE_COORDINATOR=",
                "cluster",
                "--port=0",
                "--store",
                store(),
                "--coordinators=" + coordinators,
                "--workers=" + workers);
    }

    private Service serve(String urlPrefix, String... arguments) throws IOException {
        Path log = Files.createTempFile(folder, "log-", ".txt");
        Process process = start(command(arguments).redirectError(log.toFile()));
        Optional<String> line = process.inputReader(UTF_8)
                .lines()
                .filter(text -> text.startsWith(urlPrefix))
                .findFirst();
        assertThat(line).as("The log says: %s", Files.readString(log)).isPresent();
        return new Service(process, line.orElseThrow().substring(urlPrefix.length()));
    }

    public ProcessBuilder command(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), Stream.of(arguments))
                .toList());
        builder.environment().keySet().removeIf(name -> name.startsWith("LEDGERLINE_"));
        builder.environment()
                .put(
                        Launcher.PARENT_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        builder.environment().putAll(environment);
        return builder.directory(folder.toFile());
    }

    public Process start(ProcessBuilder command) throws IOException {
        Process process = command.start();
        started.add(process);
        return process;
    }

    public Result run(String... arguments) throws IOException {
        return runWithInput("", arguments);
    }

    public Result runWithInput(String input, String... arguments) throws IOException {
        Path in = Files.writeString(Files.createTempFile(folder, "in-", ".txt"), input);
        Path err = Files.createTempFile(folder, "err-", ".txt");
        Process process = start(command(arguments).redirectInput(in.toFile()).redirectError(err.toFile()));
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Result(Launcher.awaitExit(process, Duration.ofMinutes(1)), out, Files.readString(err));
    }

    /** The output of a command that must succeed. */
    public String output(String... arguments) throws IOException {
        Result result = run(arguments);
        assertThat(result.status())
                .as("%s said: %s", List.of(arguments), result.err())
                .isZero();
        return result.out();
    }

    @Override
    public void close() {
        started.forEach(Process::destroy);
        started.forEach(process -> Launcher.awaitExit(process, Duration.ofSeconds(20)));
    }
}
