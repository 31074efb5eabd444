package dev.ledgerline.client;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.client.transport.Request;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** The actions of a commit or of a task's result, in a form that can be sent again after a failure. */
public final class Actions {
    private static final String JSON_LINES = PlanFormat.JSON_LINES.mediaType();
    private static final int LARGEST_BUFFERED_COUNT = 256;
    private static final int MOST_BUFFERED_KEYS = 1 << 20;
    private static final int COPY_BYTES = 64 << 10;

    private final UnaryOperator<Request> attach;

    private Actions(UnaryOperator<Request> attach) {
        this.attach = attach;
    }

    public static Actions none() {
        return jsonLines(new byte[0]);
    }

    public static Actions of(Collection<DataFile> adds, Collection<String> removes) {
        Consumer<ActionSink> source = sink -> {
            adds.forEach(sink::add);
            removes.forEach(sink::remove);
        };
        boolean isSmall = adds.size() + removes.size() <= LARGEST_BUFFERED_COUNT
                && adds.stream()
                                .flatMap(file -> file.keys().values().stream())
                                .mapToLong(Keys::count)
                                .sum()
                        <= MOST_BUFFERED_KEYS;
        return isSmall ? buffered(source) : streamed(source);
    }

    /** Calls {@code source} once, now, and keeps its actions in memory. */
    public static Actions buffered(Consumer<ActionSink> source) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ActionLines lines = new ActionLines(bytes)) {
            source.accept(lines);
        }
        return jsonLines(bytes.toByteArray());
    }

    /**
     * Sends any number of actions as {@code source} gives them. It is called once for each attempt, and must give the
     * same actions each time. If it throws, that attempt commits nothing. The caller gets the exception, or
     * {@code outcome_unknown} if an earlier attempt may have arrived.
     */
    public static Actions streamed(Consumer<ActionSink> source) {
        return new Actions(request -> request.body(JSON_LINES, out -> {
            ActionLines lines = new ActionLines(new BufferedOutputStream(out, COPY_BYTES));
            source.accept(lines);
            lines.flush();
        }));
    }

    /** Actions that are already JSON Lines. The array must not change until they have been sent. */
    public static Actions jsonLines(byte[] lines) {
        return new Actions(request -> request.body(JSON_LINES, lines));
    }

    /**
     * Streams JSON Lines in pieces, which may be cut anywhere. Each attempt iterates anew, and must get the same text.
     */
    public static Actions jsonLines(Iterable<byte[]> pieces) {
        return new Actions(request -> request.body(JSON_LINES, out -> {
            for (byte[] piece : pieces) {
                out.write(piece);
            }
        }));
    }

    /** Streams a file of JSON Lines. */
    public static Actions jsonLines(Path file) {
        return jsonLines(file, bytes -> {});
    }

    /** Streams a file of JSON Lines, and tells {@code sentBytes} how far the current attempt has come. */
    public static Actions jsonLines(Path file, LongConsumer sentBytes) {
        return new Actions(request -> request.body(JSON_LINES, out -> copy(file, out, sentBytes)));
    }

    /** A handle on runs that the caller has written to the store itself. */
    public static Actions handle(byte[] handle) {
        return new Actions(request ->
                request.body("application/vnd.ledgerline.change", handle).lengthy());
    }

    /** Runs {@code check} before each attempt. If it throws, the effect is that of a {@link #streamed} source that does. */
    public Actions checkedBy(Runnable check) {
        return new Actions(request -> attachTo(request).checkedBy(check));
    }

    /** Says whether the caller finds every added file before each attempt, which saves the coordinator its own look. */
    public Actions withFilesSeen(boolean areSeen) {
        return areSeen ? new Actions(request -> attachTo(request).header(Sender.FILES_SEEN_HEADER, "true")) : this;
    }

    Request attachTo(Request request) {
        return attach.apply(request);
    }

    private static void copy(Path file, OutputStream out, LongConsumer sentBytes) {
        byte[] buffer = new byte[COPY_BYTES];
        try (InputStream in = Files.newInputStream(file)) {
            long total = 0;
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                out.write(buffer, 0, count);
                total += count;
                sentBytes.accept(total);
            }
        } catch (IOException e) {
            // If it was the connection that broke, the transport knows, and ignores this.
            throw new LedgerlineException(ErrorCode.BAD_REQUEST, "Cannot read the actions in " + file + ": " + e, e);
        }
    }
}
