package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.StatementHandler;
import dev.ledgerline.command.StatementWorker;
import dev.ledgerline.command.TaskHandler;
import dev.ledgerline.command.Worker;
import dev.ledgerline.core.disk.Resources;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        description =
                "Run one worker, in the foreground. It may be stopped or killed at any time: its tasks go to others.")
final class WorkerCommand implements Callable<Integer> {
    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Option(
            names = "--tasks",
            paramLabel = "N",
            defaultValue = "${env:LEDGERLINE_TASKS:-1}",
            description = "How many tasks to work on at once (LEDGERLINE_TASKS; now ${DEFAULT-VALUE}).")
    private int tasks;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (tasks < 1) {
            throw LedgerlineException.badRequest("--tasks must be 1 or more.");
        }
        List<TaskHandler> handlers = ServiceLoader.load(TaskHandler.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        Resources resources = local.open();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            LoggerFactory.getLogger(WorkerCommand.class)
                    .info(
                            "Stopping. Unless an error precedes this, it got SIGTERM, SIGINT or SIGHUP, or its cluster has ended.");
            resources.disk().close();
        }));
        try (LedgerlineClient client = coordinators.connect();
                Worker worker = new Worker(client, resources, handlers);
                StatementWorker unusedStatements = StatementWorker.start(
                        client,
                        ServiceLoader.load(StatementHandler.class).findFirst().orElseThrow(),
                        tasks + 1)) {
            LoggerFactory.getLogger(WorkerCommand.class).info("Taking tasks from {}", coordinators.urls());
            CompletionService<Integer> loops = new ExecutorCompletionService<>(Executors.newFixedThreadPool(tasks));
            for (int i = 0; i < tasks; i++) {
                Future<Integer> unused = loops.submit(() -> {
                    worker.work();
                    return 0;
                });
            }
            return loops.take().get();
        }
    }
}
