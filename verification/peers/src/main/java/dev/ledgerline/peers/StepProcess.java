package dev.ledgerline.peers;

import dev.ledgerline.api.Json;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.command.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs one step of one contestant in a JVM of its own, which leaves its figures in a file. */
public final class StepProcess {
    private static final String FIGURES_FILE = "figures.json";
    private static final Duration LONGEST_STEP = Duration.ofHours(12);
    private static final String LAUNCHER = "ledgerline.launcher";

    private StepProcess() {}

    static List<Figure> run(Contestant.Name name, Step step, Scenario scenario, Workspace workspace)
            throws IOException {
        ProcessBuilder command = java(
                StepProcess.class,
                name.heapMebibytes(step, scenario),
                workspace,
                name.name(),
                step.name(),
                scenario.folder().toString(),
                Json.mapper().writeValueAsString(scenario.spec()),
                Json.mapper().writeValueAsString(scenario.cores()));
        // A server gets the cores, and its clients the others.
        CpuSet allowed = step == Step.BUILD || step == Step.SERVED_PLANS ? CpuSet.UNPINNED : scenario.cores();
        int status = Launcher.awaitExit(workspace.start(allowed.pin(command).inheritIO()), LONGEST_STEP);
        if (status != 0) {
            throw new IOException(name.title + " failed in the step " + step + ", with exit status " + status + ".");
        }
        return List.of(
                Json.mapper().readValue(scenario.folder().resolve(FIGURES_FILE).toFile(), Figure[].class));
    }

    static ProcessBuilder java(Class<?> main, long heapMebibytes, Workspace workspace, String... arguments) {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-D" + LAUNCHER + "=" + System.getProperty(LAUNCHER),
                "-Djava.io.tmpdir=" + workspace.newFolder("temporary"),
                "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
        command.command().addAll(List.of(arguments));
        command.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        return command;
    }

    /** Takes the contestant, the step, the folder, and the table's specification and the cores as JSON. */
    public static void main(String[] arguments) {
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            thread.getThreadGroup().uncaughtException(thread, failure);
            System.exit(1);
        });
        try {
            Path folder = Path.of(arguments[2]);
            Scenario scenario = new Scenario(
                    new Shipments(Json.mapper().readValue(arguments[3], TableSpec.class)),
                    folder,
                    Json.mapper().readValue(arguments[4], CpuSet.class));
            List<Figure> figures =
                    Contestant.Name.valueOf(arguments[0]).in(scenario).run(Step.valueOf(arguments[1]));
            Json.mapper().writeValue(folder.resolve(FIGURES_FILE).toFile(), figures);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // The peers leave pools of threads running.
        System.exit(0);
    }
}
