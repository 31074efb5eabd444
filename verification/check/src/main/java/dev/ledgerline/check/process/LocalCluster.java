package dev.ledgerline.check.process;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Usage;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.load.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Coordinators and workers on loopback that share a store and demand tokens. */
public final class LocalCluster implements AutoCloseable {
    private static final String BACKUPS = "-backups";

    private final List<Coordinator> coordinators = new CopyOnWriteArrayList<>();
    private final List<Program> workers = new CopyOnWriteArrayList<>();
    private final Tokens tokens = Tokens.random();
    private final Thread cleanUpOnInterrupt = new Thread(this::destroy);
    private final Path directory;
    private final ClusterOptions options;
    private final Optional<Network> network;
    private final Store store;

    public LocalCluster(Path directory, ClusterOptions options) throws IOException, InterruptedException {
        this.directory = directory.toAbsolutePath();
        this.options = options;
        Store near = options.minio.isPresent()
                ? Store.onMinio(options.minio.get(), this.directory)
                : Store.inDirectory(this.directory);
        store = options.distant && near.isRemote() ? near.behindRelay(options.launcher, this.directory) : near;
        Runtime.getRuntime().addShutdownHook(cleanUpOnInterrupt);
        network = options.partitions ? Optional.of(new Network(store.port())) : Optional.empty();
    }

    public void start(int coordinatorCount, int workerCount) throws IOException, InterruptedException {
        tokens.save(directory.resolve("tokens"));
        // The launcher builds what is stale on its first call.
        Program.succeeds(options.launcher.toString(), "worker", "--help");
        Program.succeeds(options.firstLauncher().toString(), "worker", "--help");
        store.awaitHealth();
        for (int number = 0; number < coordinatorCount; number++) {
            startCoordinator(directory.resolve("coordinator-" + number));
        }
        for (Coordinator coordinator : coordinators) {
            coordinator.awaitHealth();
        }
        for (int number = 0; number < workerCount; number++) {
            Path home = directory.resolve("worker-" + number);
            List<String> arguments =
                    List.of("worker", "--local-dir", home.resolve("local").toString());
            workers.add(new Program(client(arguments, tokens.write(), home), home.resolve("log")));
        }
    }

    private void startCoordinator(Path home) throws IOException, InterruptedException {
        int port = Network.freePort();
        ProcessBuilder command = ledgerline(
                network.isPresent() ? network.get().enrol(port) : List.of(),
                List.of(
                        "coordinator",
                        "--store",
                        store.location(),
                        "--memory",
                        options.limits.memoryMib + "MiB",
                        "--spill-cap",
                        options.limits.spillCapMib + "MiB",
                        "--token-file",
                        directory.resolve("tokens").toString()));
        // The coordinators of an earlier release would refuse the option.
        command.environment().put("LEDGERLINE_PROOF", coordinators.size() < options.witnesses ? "witnesses" : "store");
        coordinators.add(new Coordinator(command, port, home));
    }

    /** A worker or a command. These would run on other machines, so they give way to the coordinators. */
    ProcessBuilder client(List<String> arguments, String token, Path home) throws IOException {
        List<String> urls = new ArrayList<>(urls());
        Collections.shuffle(urls);
        ProcessBuilder command = ledgerline(List.of("nice"), arguments);
        command.environment()
                .putAll(Map.of(
                        "LEDGERLINE_COORDINATOR",
                        String.join(",", urls),
                        "LEDGERLINE_TOKEN",
                        token,
                        "LEDGERLINE_JAVA_OPTS",
                        "-Djava.io.tmpdir=" + Files.createDirectories(home.resolve("temporary"))));
        return command;
    }

    private ProcessBuilder ledgerline(List<String> prefix, List<String> arguments) {
        ProcessBuilder command = new ProcessBuilder(new ArrayList<>(prefix));
        command.command().add(options.firstLauncher().toString());
        command.command().addAll(arguments);
        command.environment().putAll(store.environment());
        return command;
    }

    /** Stops a process as an operator would, and starts it with the release under test. */
    void upgrade(Program program) throws IOException, InterruptedException {
        program.signal("TERM");
        program.awaitExit();
        program.startReplacing(options.firstLauncher().toString(), options.launcher.toString());
    }

    /** Switches the store to the format of the release under test, and returns whether that succeeded. */
    boolean upgradeStore() throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(options.launcher.toString(), "upgrade", "--store", store.location())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("upgrade.log").toFile()));
        command.environment().putAll(store.environment());
        return command.start().waitFor() == 0;
    }

    String location() {
        return store.location();
    }

    public Target target(String table) {
        return new Target(urls(), tokens, table, store.isRemote() ? Optional.empty() : Optional.of(store.folder()));
    }

    /** Shows a table's objects by name, without the product's help. With MinIO each is a folder. */
    public Path folderOf(String table) {
        return store.folder().resolve(table);
    }

    /** Reads and changes the store behind the product's back. */
    public Shelf openShelf() {
        return store.isRemote() ? new BucketShelf(store.environment()) : new DirectoryShelf();
    }

    /** A second store, beside the one of the tables. */
    public String backupStore() {
        return store.location() + BACKUPS;
    }

    /** Like {@link #folderOf}, in the {@link #backupStore}. */
    public Path backupFolderOf(String table) {
        return Path.of(store.folder() + BACKUPS, table);
    }

    /** With {@code --pause-sequencers}, the table's sequencer sleeps through {@code change}. */
    public void behindSequencersBack(String table, Recorder recorder, Crowd.Step change)
            throws IOException, InterruptedException {
        Optional<Coordinator> victim = options.pausesSequencers ? sequencer(table) : Optional.empty();
        if (victim.isEmpty()) {
            change.run();
            return;
        }
        long start = recorder.now();
        Shell.pause(victim.get().process(), change);
        recorder.add(new Fault(
                start, recorder.now(), "pause_across_a_change", victim.get().url(), false));
    }

    public void sample() {
        coordinators.forEach(Coordinator::sample);
    }

    public List<Usage> usage() {
        return coordinators.stream()
                .flatMap(coordinator -> coordinator.usage(options.limits).stream())
                .toList();
    }

    List<Coordinator> coordinators() {
        return coordinators;
    }

    List<Program> workers() {
        return workers;
    }

    Optional<Network> network() {
        return network;
    }

    /** The ways in which this cluster's coordinators can be cut off. */
    List<Network.Cut> cuts() {
        return Stream.of(Network.Cut.values())
                .filter(cut -> network.isPresent() && (store.isRemote() || !cut.needsStoreServer()))
                .toList();
    }

    Path directory() {
        return directory;
    }

    Optional<Coordinator> sequencer(String table) throws IOException, InterruptedException {
        String description =
                Http.get(urls().get(0) + "/v1/tables/" + table, tokens.read()).orElse("{}");
        String url = new ObjectMapper().readTree(description).path("sequencer").asText();
        return coordinators.stream()
                .filter(coordinator -> coordinator.url().equals(url))
                .findFirst();
    }

    private List<String> urls() {
        return coordinators.stream().map(Coordinator::url).toList();
    }

    private void destroy() {
        workers.forEach(Program::destroy);
        coordinators.forEach(Program::destroy);
        store.servers().forEach(Program::destroy);
    }

    @Override
    public void close() {
        destroy();
        Runtime.getRuntime().removeShutdownHook(cleanUpOnInterrupt);
    }
}
