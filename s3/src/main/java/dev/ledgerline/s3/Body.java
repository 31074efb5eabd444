package dev.ledgerline.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * The bytes that a GET brings: {@code length} of them, out of an object of {@code objectBytes}.
 */
record Body(InputStream stream, long length, long objectBytes) {
    /** Consumes a body. It is called again if the body breaks off. */
    interface Reader<T> {
        T read(Body body) throws IOException;
    }

    /** The same, for a body that is yet to be checked against the head of its reply. */
    interface ReplyReader<T> {
        T read(SdkHttpResponse reply, InputStream stream) throws IOException;
    }

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");

    static Body whole(SdkHttpResponse reply, InputStream stream) throws IOException {
        long length = lengthOf(reply);
        return new Body(stream, length, length);
    }

    /** Checks that the reply is the range asked for, since HTTP lets a server ignore it and send everything. */
    static Body range(SdkHttpResponse reply, InputStream stream, long offset, long length) throws IOException {
        Matcher range =
                CONTENT_RANGE.matcher(reply.firstMatchingHeader("Content-Range").orElse(""));
        boolean partial = range.matches();
        long start = partial ? Long.parseLong(range.group(1)) : 0;
        long objectBytes = partial ? Long.parseLong(range.group(2)) : lengthOf(reply);
        long expected = Math.max(0, Math.min(length, objectBytes - offset));
        if (lengthOf(reply) != expected || (expected > 0 && start != offset)) {
            throw new IOException("the server did not send the range that was asked for");
        }
        return new Body(stream, expected, objectBytes);
    }

    private static long lengthOf(SdkHttpResponse reply) throws IOException {
        return Long.parseLong(reply.firstMatchingHeader("Content-Length")
                .orElseThrow(() -> new IOException("the reply does not give its length")));
    }

    /** Drops the connection. Closing the stream would fetch all that is left. */
    void abort() {
        if (stream instanceof Abortable connection) {
            connection.abort();
        }
    }

    /** Reads the next {@code count} bytes, and returns that count. */
    int read(byte[] into, int at, int count) throws IOException {
        if (stream.readNBytes(into, at, count) < count) {
            throw new EOFException("the reply broke off");
        }
        return count;
    }
}
