package dev.ledgerline.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs the outside programs of these tests. */
final class Programs {
    private Programs() {}

    /** Runs one of the Python scripts on a table, or skips the test. */
    static String withDeltaRs(String script, Path table) throws IOException, InterruptedException {
        return with("DELTA_RS_PYTHON", "python/" + script, table);
    }

    /** @param variable names the Python */
    static String with(String variable, String script, Path folder) throws IOException, InterruptedException {
        String python = System.getenv().getOrDefault(variable, "");
        assumeTrue(Files.isRegularFile(Path.of(python)), variable + " names no Python");
        return run(new ProcessBuilder(python, "src/test/" + script, folder.toString()));
    }

    static String withPyIceberg(String script, Path folder) throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("env", "python3", "-c", "import pyiceberg")
                                .start()
                                .waitFor()
                        == 0,
                "There is no Python with PyIceberg.");
        return run(new ProcessBuilder("python3", "src/test/" + script, folder.toString()));
    }

    /** Returns what the program printed. It must succeed. */
    static String run(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true).start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("%s printed:%n%s", command.command(), printed)
                .isZero();
        return printed;
    }
}
