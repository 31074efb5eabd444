package dev.ledgerline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import dev.ledgerline.client.transport.Transport;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Passes commits to a caller exactly once, across broken connections. Every coordinator lists a commit in the order in
 * which it is stored, so a second reply begins at the last commit, and skips as many of its lines as were passed on.
 */
final class ChangeFeed {
    private long passedLines;
    private long skipLines;
    private @Nullable String tableId;

    private boolean hasAdvanced;
    private long version;
    private long linesBeforeVersion;

    static Transport.Reader<Long> ofOneCommit(ActionSink sink) {
        ChangeFeed feed = new ChangeFeed();
        return feed.resumable(UnaryOperator.identity(), reply -> {
            ActionReader lines = feed.resume(reply);
            while (lines.advance() != ActionReader.Kind.END) {
                lines.requireMore();
                if (feed.isNew()) {
                    lines.passTo(sink);
                }
            }
            return feed.passedLines;
        });
    }

    /** Reads the next range of the same table. {@code after} makes the request for the versions after one. */
    Transport.Reader<Long> ofRange(ChangeListener listener, VersionFloor floor, LongFunction<Request> after) {
        return range(after, reply -> {
            ActionReader lines = resume(reply);
            for (ActionReader.Kind kind = lines.advance(); kind != ActionReader.Kind.END; kind = lines.advance()) {
                lines.requireMore();
                if (!isNew()) {
                    continue;
                }
                if (kind == ActionReader.Kind.COMMIT) {
                    CommitInfo commit = Json.mapper().treeToValue(lines.object(), CommitInfo.class);
                    begin(commit.version(), reply, floor);
                    Callbacks.run(() -> listener.commit(commit));
                }
                lines.passTo(listener);
            }
            return lines.object().path("version").asLong();
        });
    }

    /** Copies the lines as they came, which is several times faster than reading their statistics. */
    Transport.Reader<Long> copyingTo(OutputStream out, VersionFloor floor, LongFunction<Request> after) {
        return range(after, reply -> {
            resumeAt(reply);
            // Latin-1 carries any bytes through unchanged.
            BufferedReader lines = new BufferedReader(new InputStreamReader(reply.body(), ISO_8859_1), 1 << 16);
            String line = requireLine(lines);
            while (!line.startsWith("{\"end\"")) {
                // Only a line that another follows is known to be whole.
                String next = requireLine(lines);
                if (isNew()) {
                    if (line.startsWith("{\"commit\"")) {
                        begin(versionIn(line, "commit"), reply, floor);
                    }
                    write(line, out);
                }
                line = next;
            }
            return versionIn(line, "end");
        });
    }

    private Transport.Reader<Long> range(LongFunction<Request> after, Transport.Reader<Long> reader) {
        passedLines = 0;
        hasAdvanced = false;
        return resumable(
                broken -> {
                    passedLines -= linesBeforeVersion;
                    linesBeforeVersion = 0;
                    return after.apply(version - 1);
                },
                reader);
    }

    private Transport.Reader<Long> resumable(UnaryOperator<Request> rest, Transport.Reader<Long> reader) {
        return new Transport.Reader<>() {
            @Override
            public Long read(Response reply) throws IOException {
                return reader.read(reply);
            }

            @Override
            public Optional<Request> rest(Request broken) {
                Optional<Request> next = hasAdvanced ? Optional.of(rest.apply(broken)) : Optional.empty();
                hasAdvanced = false;
                return next;
            }
        };
    }

    private void begin(long next, Response reply, VersionFloor floor) {
        version = next;
        linesBeforeVersion = passedLines - 1;
        floor.raise(reply, next);
    }

    private static String requireLine(BufferedReader lines) throws IOException {
        String line = lines.readLine();
        if (line == null) {
            throw new EOFException("The reply has no end line");
        }
        return line;
    }

    private static long versionIn(String line, String kind) throws IOException {
        return Json.mapper().readTree(line).path(kind).path("version").asLong();
    }

    private static void write(String line, OutputStream out) {
        Callbacks.run(() -> {
            out.write(line.getBytes(ISO_8859_1));
            out.write('\n');
        });
    }

    private ActionReader resume(Response reply) throws IOException {
        resumeAt(reply);
        return new ActionReader(reply.body());
    }

    private void resumeAt(Response reply) {
        String replyId = VersionFloor.tableId(reply);
        if (tableId != null && !tableId.equals(replyId)) {
            throw LedgerlineException.notFound(
                    "The table was dropped while its changes were being read. Another table has its name now.");
        }
        tableId = replyId;
        skipLines = passedLines;
    }

    private boolean isNew() {
        if (skipLines > 0) {
            skipLines--;
            return false;
        }
        passedLines++;
        hasAdvanced = true;
        return true;
    }
}
