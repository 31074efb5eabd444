package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Command;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Runs the product's commands as a user would, and now and then kills or pauses one. Thread-safe. */
public record Shell(LocalCluster cluster, String token) {
    /** Stands in the arguments for the file that holds the input. */
    public static final String INPUT = "input.csv";

    private static final Duration LONGEST = Duration.ofMinutes(5);

    public record Result(int status, String output, String errors) {}

    /** Runs a command to its end, and harms it if it still runs after {@code harmAfter}. */
    public Result run(List<String> arguments, String input, Optional<Duration> harmAfter)
            throws IOException, InterruptedException {
        Path home = Files.createTempDirectory(cluster.directory(), "command-");
        Path file = Files.writeString(home.resolve(INPUT), input);
        Process process = cluster.client(
                        arguments.stream()
                                .map(word -> word.equals(INPUT) ? file.toString() : word)
                                .toList(),
                        token,
                        home)
                .redirectOutput(home.resolve("output").toFile())
                .redirectError(home.resolve("errors").toFile())
                .start();
        try {
            boolean killed = harmAfter.isPresent()
                    && !process.waitFor(harmAfter.get().toMillis(), TimeUnit.MILLISECONDS)
                    && killOrPause(process);
            if (!process.waitFor(LONGEST.toSeconds(), TimeUnit.SECONDS)) {
                return new Result(Command.OVERDUE, "", "It still ran after " + LONGEST);
            }
            return new Result(
                    killed ? Command.KILLED : process.exitValue(),
                    text(home.resolve("output")),
                    text(home.resolve("errors")));
        } finally {
            process.destroyForcibly().waitFor();
            Folders.delete(home);
        }
    }

    private static boolean killOrPause(Process process) throws IOException, InterruptedException {
        if (ThreadLocalRandom.current().nextInt(3) > 0) {
            process.destroyForcibly();
            return true;
        }
        Program.signal(process, "STOP");
        Thread.sleep(ThreadLocalRandom.current().nextInt(2_000, 8_000));
        Program.signal(process, "CONT");
        return false;
    }

    /** A kill can cut a character in half. */
    private static String text(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
