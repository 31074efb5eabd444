package dev.ledgerline.cli;

import static dev.ledgerline.command.Counts.count;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.StandardOutput;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Run coordinators and workers on this machine, as separate processes. Ctrl-C stops them.")
final class ClusterCommand implements Callable<Integer> {
    @Option(names = "--coordinators", paramLabel = "N", description = "How many coordinators (${DEFAULT-VALUE}).")
    private int coordinators = 3;

    @Option(names = "--workers", paramLabel = "N", description = "How many workers (${DEFAULT-VALUE}).")
    private int workers = 4;

    @Option(
            names = "--store",
            paramLabel = "STORE",
            defaultValue = "${env:LEDGERLINE_STORE:-.local/store}",
            description = "A directory, or s3://bucket/prefix (LEDGERLINE_STORE; now ${DEFAULT-VALUE}).")
    private String store = "";

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first coordinator's port, which the others follow; 0 is any free ones. By default "
                    + CoordinatorOptions.DEFAULT_PORT + ", where that is free.")
    private @Nullable Integer firstPort;

    @Option(
            names = "--coordinator-memory",
            paramLabel = "SIZE",
            description = "Each coordinator's --memory (${DEFAULT-VALUE}).")
    private String memory = "1GiB";

    @Mixin
    private ProofOption proof = new ProofOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (coordinators < 1 || workers < 0) {
            throw LedgerlineException.badRequest("A cluster needs 1 or more coordinators, and 0 or more workers.");
        }
        ChildProcesses children = new ChildProcesses();
        Runtime.getRuntime().addShutdownHook(new Thread(children::stop));
        List<Process> started = new ArrayList<>();
        for (int i = 0; i < coordinators; i++) {
            started.add(children.start(
                    "coordinator",
                    i,
                    "--store",
                    store,
                    "--listen",
                    "127.0.0.1:" + port(i),
                    "--memory",
                    memory,
                    "--proof",
                    proof.value().name()));
        }
        List<String> urls = new ArrayList<>();
        for (Process coordinator : started) {
            urls.add(awaitUrl(coordinator));
        }
        for (int i = 0; i < workers; i++) {
            children.start("worker", i, "--coordinator", String.join(",", urls));
        }
        StandardOutput.print("""
                %s and %s are serving %s. Ctrl-C stops them.
                The status page is at %s/. In another shell:

                export LEDGERLINE_COORDINATOR=%s

                """.formatted(
                        count(coordinators, "coordinator"),
                        count(workers, "worker"),
                        store,
                        urls.get(0),
                        String.join(",", urls)));
        for (Process coordinator : started) {
            coordinator.waitFor();
        }
        return children.isStopping() ? 0 : ExitCodes.FAILED;
    }

    private int port(int coordinator) {
        if (firstPort != null) {
            return firstPort == 0 ? 0 : firstPort + coordinator;
        }
        try (ServerSocket free =
                new ServerSocket(CoordinatorOptions.DEFAULT_PORT + coordinator, 1, InetAddress.getLoopbackAddress())) {
            return free.getLocalPort();
        } catch (IOException taken) {
            return 0;
        }
    }

    private static String awaitUrl(Process coordinator) throws IOException {
        BufferedReader output = coordinator.inputReader(UTF_8);
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            if (line.startsWith(CoordinatorCommand.READY)) {
                return line.substring(CoordinatorCommand.READY.length());
            }
        }
        throw new LedgerlineException(ErrorCode.INTERNAL, "A coordinator did not start, for the reason above.");
    }
}
