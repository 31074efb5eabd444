package dev.ledgerline.check.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a history as JSON Lines, and keeps its clock. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private static final ObjectWriter JSON = new ObjectMapper().writerFor(Event.class);

    private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private final Writer out;

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    public long now() {
        return originMicros + System.nanoTime() / 1000;
    }

    public void add(Event event) {
        try {
            out.write(JSON.writeValueAsString(event) + "\n"); // A Writer's calls are atomic.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
