package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.command.Launcher;
import dev.ledgerline.command.TemporaryFolders;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The processes of a local cluster, with their temporary directories. Their logs go to this process's, each line under
 * its sender's name.
 */
final class ChildProcesses {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Path folder;
    private final List<Process> processes = new ArrayList<>();
    private volatile boolean stopping;

    ChildProcesses() throws IOException {
        folder = Files.createTempDirectory("ledgerline-cluster-");
    }

    synchronized Process start(String command, int number, String... options) throws IOException {
        String name = command + "-" + number;
        List<String> arguments = new ArrayList<>(
                List.of(command, "--local-dir", folder.resolve(name).toString()));
        arguments.addAll(List.of(options));
        Process process = Launcher.command(arguments).start();
        processes.add(process);
        new Thread(() -> relayLog(name, process), name).start();
        return process;
    }

    private void relayLog(String name, Process process) {
        System.err.println(name + " is process " + process.pid());
        try (BufferedReader log = process.errorReader(UTF_8)) {
            for (String line = log.readLine(); line != null; line = log.readLine()) {
                System.err.println(name + " | " + line);
            }
        } catch (IOException e) {
            System.err.println(name + " | the log was cut off: " + e.getMessage());
        }
        int status = Launcher.awaitExit(process, PATIENCE);
        if (!stopping) {
            System.err.println(name + " ended with status " + status);
        }
    }

    boolean isStopping() {
        return stopping;
    }

    /** Asks all to stop, kills those that do not, and deletes their directories. */
    synchronized void stop() {
        stopping = true;
        // Through the handle, the pipes stay open for their last words.
        processes.forEach(process -> process.toHandle().destroy());
        processes.forEach(process -> Launcher.awaitExit(process, PATIENCE));
        TemporaryFolders.delete(folder);
    }
}
