package dev.ledgerline.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code verification/model} with an engine whose shell is on the tests' class path. */
public final class ModelRun {
    private static final Path CHECKOUT = Path.of(System.getProperty("checkout", ".."));

    private ModelRun() {}

    /** The {@code shell} is a class and its arguments. */
    public static void assertFindsNothing(Path folder, String engine, List<String> shell, String... options)
            throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("env", "python3", "-c", "import pyiceberg")
                                .start()
                                .waitFor()
                        == 0,
                "There is no Python with PyIceberg.");
        Path output = folder.resolve("output");
        ProcessBuilder command = new ProcessBuilder(
                        "python3",
                        "-uB",
                        CHECKOUT.resolve("verification/model/main.py").toString(),
                        folder.toString(),
                        "--" + engine,
                        System.getProperty("java.home") + "/bin/java",
                        "@" + Files.write(folder.resolve("shell.arguments"), argumentsFor(shell)))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        command.command().addAll(List.of(options));
        command.environment().put("PYTHONPATH", CHECKOUT.resolve("python/src").toString());
        Process process = command.start();
        try {
            boolean passed = process.waitFor(12, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(passed).as("%s", Files.readString(output)).isTrue();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    private static List<String> argumentsFor(List<String> shell) {
        List<String> all = new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
        all.addAll(List.of("-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8"));
        all.addAll(List.of("-cp", System.getProperty("java.class.path")));
        all.addAll(shell);
        return all.stream().map(argument -> '"' + argument + '"').toList();
    }
}
