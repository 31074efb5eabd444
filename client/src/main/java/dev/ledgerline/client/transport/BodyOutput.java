package dev.ledgerline.client.transport;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The stream that a request's body is written to. It knows whether the connection broke, which no exception can tell:
 * a body may wrap or swallow that one, and may throw an {@code IOException} of its own.
 */
final class BodyOutput extends OutputStream {
    private final OutputStream out;
    private @Nullable IOException broken;

    private BodyOutput(OutputStream out) {
        this.out = out;
    }

    /** Returns only if the body is whole. Throws an {@code IOException} only if {@code out} did. */
    static void write(Request.Body body, OutputStream out) throws IOException {
        BodyOutput watched = new BodyOutput(out);
        try {
            body.writeTo(watched);
        } catch (IOException e) {
            watched.requireIntact();
            throw new UncheckedIOException(e);
        } catch (RuntimeException e) {
            watched.requireIntact();
            throw e;
        }
        watched.requireIntact();
    }

    private void requireIntact() throws IOException {
        if (broken != null) {
            throw broken;
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int at, int length) throws IOException {
        try {
            out.write(bytes, at, length);
        } catch (IOException e) {
            broken = e;
            throw e;
        }
    }
}
