package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** Outside programs that some tests need. {@code .ci/run} installs them; without one, its test is skipped. */
final class Programs {
    private Programs() {}

    static Path find(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseGet(() -> abort(name + " is not on the PATH"));
    }

    /** Python with these modules installed, set up to reach that coordinator and nothing else. */
    static ProcessBuilder python(String modules, Served served, String... arguments)
            throws IOException, InterruptedException {
        String python = find("python3").toString();
        assumeTrue(
                new ProcessBuilder(python, "-c", "import " + modules).start().waitFor() == 0,
                "Python lacks one of " + modules);
        ProcessBuilder command = new ProcessBuilder(python, "-B");
        command.command().addAll(Arrays.asList(arguments));
        command.environment()
                .putAll(Map.of(
                        "LEDGERLINE_COORDINATOR", served.url(),
                        "PYTHONUTF8", "1",
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "no_proxy", "127.0.0.1"));
        return command;
    }

    /** Runs a program that must succeed, and returns what it printed. */
    static String run(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
