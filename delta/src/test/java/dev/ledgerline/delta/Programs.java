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
        String python = System.getenv().getOrDefault("DELTA_RS_PYTHON", "");
        assumeTrue(Files.isRegularFile(Path.of(python)), "DELTA_RS_PYTHON names no Python with deltalake and polars");
        return run(new ProcessBuilder(python, "src/test/python/" + script, table.toString()));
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
