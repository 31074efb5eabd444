package dev.ledgerline.check.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;

/** A process that can be harmed and started again. Thread-safe. */
class Program {
    private final ProcessBuilder builder;
    private final Path log;
    private volatile Process process;

    /** Starts the process, without waiting for it. */
    Program(ProcessBuilder builder, Path log) throws IOException {
        this.builder = builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
        this.log = log;
        process = builder.start();
    }

    /** Runs a tool to its end, and says whether it succeeded. */
    static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command)
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.INHERIT)
                        .start()
                        .waitFor()
                == 0;
    }

    static boolean signal(Process process, String name) throws IOException, InterruptedException {
        return process.isAlive() && succeeds("bash", "-c", "kill -" + name + " " + process.pid());
    }

    Process process() {
        return process;
    }

    void start() throws IOException {
        process = builder.start();
    }

    void startReplacing(String oldWord, String newWord) throws IOException {
        Collections.replaceAll(builder.command(), oldWord, newWord);
        start();
    }

    /** Starts it again if it has ended by itself, and says how it ended. */
    Optional<String> revive() throws IOException {
        if (process.isAlive()) {
            return Optional.empty();
        }
        String end = describeEnd();
        start();
        return Optional.of(end);
    }

    private String describeEnd() {
        return "a process ended by itself with status " + process.exitValue() + ". See " + log;
    }

    void awaitAnswer(String url) throws InterruptedException {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (Http.get(url, "").isEmpty()) {
            if (!process.isAlive() || System.nanoTime() > deadline) {
                throw new IllegalStateException("Nothing is served at " + url + ". See " + log);
            }
            Thread.sleep(50);
        }
    }

    void signal(String name) throws IOException, InterruptedException {
        if (!signal(process, name)) {
            throw new IllegalStateException(
                    "Cannot send SIG" + name + ": " + (process.isAlive() ? "kill failed. See " + log : describeEnd()));
        }
    }

    void awaitExit() throws InterruptedException {
        process.waitFor();
    }

    void destroy() {
        process.destroyForcibly().onExit().join();
    }
}
