package dev.ledgerline.peers;

import dev.ledgerline.api.Json;
import dev.ledgerline.command.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Works on a table of real rows. It keeps the table open between calls, and each call sees the newest version. */
interface RowsEngine {
    /** The one value of a query. */
    String query(String sql);

    /** Upserts a Parquet file's events, and returns how many it found. */
    long merge(Path source);

    /** One in a process of its own, which takes a request on each line and ends with its input. */
    final class Remote implements RowsEngine, AutoCloseable {
        static final String ANSWER = "answer: ";

        private final Process process;
        private final Duration patience;

        Remote(Process process, Duration patience) {
            this.patience = patience;
            this.process = process;
        }

        @Override
        public String query(String sql) {
            return ask("query", sql);
        }

        @Override
        public long merge(Path source) {
            return Long.parseLong(ask("merge", source.toString()));
        }

        private String ask(String verb, String argument) {
            try {
                process.outputWriter()
                        .append(Json.mapper().writeValueAsString(List.of(verb, argument)))
                        .append('\n')
                        .flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            CompletableFuture<Void> deadline = CompletableFuture.runAsync(
                    process.toHandle()::destroyForcibly,
                    CompletableFuture.delayedExecutor(patience.toSeconds(), TimeUnit.SECONDS));
            long start = System.nanoTime();
            try {
                return process.inputReader()
                        .lines()
                        .filter(line -> line.startsWith(ANSWER))
                        .findFirst()
                        .orElseThrow(() -> new IllegalStateException("No answer in "
                                + Duration.ofNanos(System.nanoTime() - start).toSeconds() + " s."))
                        .substring(ANSWER.length());
            } finally {
                deadline.cancel(false);
            }
        }

        @Override
        public void close() throws IOException {
            process.outputWriter().close();
            Launcher.awaitExit(process, Duration.ofSeconds(30));
        }
    }
}
