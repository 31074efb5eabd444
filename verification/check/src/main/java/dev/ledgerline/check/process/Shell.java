package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.load.Crowd;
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

    /** What is done to a command once it has started. */
    public interface Harm {
        Harm NONE = process -> false;

        /** Returns whether it killed the command. */
        boolean inflict(Process process) throws IOException, InterruptedException;
    }

    /** Runs a command to its end, and harms it if it still runs after {@code harmAfter}. */
    public Result run(List<String> arguments, String input, Optional<Duration> harmAfter)
            throws IOException, InterruptedException {
        return run(
                arguments,
                input,
                process -> harmAfter.isPresent()
                        && !process.waitFor(harmAfter.get().toMillis(), TimeUnit.MILLISECONDS)
                        && killOrPause(process));
    }

    public Result run(List<String> arguments, String input, Harm harm) throws IOException, InterruptedException {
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
            boolean killed = harm.inflict(process);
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
        pause(process, () -> Thread.sleep(ThreadLocalRandom.current().nextInt(2_000, 8_000)));
        return false;
    }

    /** Does {@code meanwhile} also if the process has ended. */
    public static void pause(Process process, Crowd.Step meanwhile) throws IOException, InterruptedException {
        Program.signal(process, "STOP");
        try {
            meanwhile.run();
        } finally {
            Program.signal(process, "CONT");
        }
    }

    /** A kill can cut a character in half. */
    private static String text(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
