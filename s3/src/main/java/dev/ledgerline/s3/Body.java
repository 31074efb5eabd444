package dev.ledgerline.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The bytes that a GET brings: {@code length} of them, out of an object of {@code objectBytes}.
 */
record Body(InputStream stream, long length, long objectBytes) {
    /** Consumes a body. It is called again if the body breaks off. */
    interface Reader<T> {
        T read(Body body) throws IOException;
    }

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");

    static Body whole(GetObjectResponse reply, InputStream stream) {
        return new Body(stream, reply.contentLength(), reply.contentLength());
    }

    /** Checks that the reply is the range asked for, since HTTP lets a server ignore it and send everything. */
    static Body range(GetObjectResponse reply, InputStream stream, long offset, long length) throws IOException {
        Matcher range = CONTENT_RANGE.matcher(String.valueOf(reply.contentRange()));
        boolean partial = range.matches();
        long start = partial ? Long.parseLong(range.group(1)) : 0;
        long objectBytes = partial ? Long.parseLong(range.group(2)) : reply.contentLength();
        long expected = Math.max(0, Math.min(length, objectBytes - offset));
        if (reply.contentLength() != expected || (expected > 0 && start != offset)) {
            throw new IOException("the server did not send the range that was asked for");
        }
        return new Body(stream, expected, objectBytes);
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
