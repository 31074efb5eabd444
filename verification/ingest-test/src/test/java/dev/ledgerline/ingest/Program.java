package dev.ledgerline.ingest;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A process that is started again, as a supervisor would, until it has succeeded. */
final class Program {
    private final ProcessBuilder command;
    private volatile Process process;

    Program(ProcessBuilder command, Path log) throws IOException {
        this.command = command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
        process = command.start();
    }

    boolean hasSucceeded() {
        return !process.isAlive() && process.exitValue() == 0;
    }

    void revive() throws IOException {
        if (!process.isAlive() && !hasSucceeded()) {
            process = command.start();
        }
    }

    /** {@link Process#onExit} would wait for whichever process has taken the id of one that has ended. */
    void kill() {
        if (process.isAlive()) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
        }
        try {
            if (!process.destroyForcibly().waitFor(1, TimeUnit.MINUTES)) {
                throw new IllegalStateException("Process " + process.pid() + " outlived its kill.");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
