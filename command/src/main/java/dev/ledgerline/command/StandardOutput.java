package dev.ledgerline.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Standard output for long listings. Unlike {@code System.out}, it reports failures, so a full disk is not a success.
 */
public final class StandardOutput extends OutputStream {
    /** The other end of a pipe has read all that it wants, as {@code head} does. */
    public static final class ReaderGone extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final OutputStream out = new FileOutputStream(FileDescriptor.out);

    public static void print(String text) throws IOException {
        new StandardOutput().write(text.getBytes(UTF_8));
    }

    /** Tells of a write that has landed. A failure to do so must not fail the command, or a script would write again. */
    public static void printOutcome(String text) {
        try {
            print(text);
        } catch (IOException e) {
            System.err.print("ledgerline: the command succeeded, but standard output did not take its result: " + text);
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
            throw "Broken pipe".equals(e.getMessage()) ? new ReaderGone() : e;
        }
    }
}
