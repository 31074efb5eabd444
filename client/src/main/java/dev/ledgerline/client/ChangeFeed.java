package dev.ledgerline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.transport.Response;
import dev.ledgerline.client.transport.Transport;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes commits to a caller exactly once, across broken connections. Every coordinator lists a commit in the order in
 * which it is stored, so a second reply resumes by skipping as many lines as were passed on.
 */
final class ChangeFeed {
    private long passedLines;
    private long skipLines;
    private @Nullable String tableId;

    static Transport.Reader<Long> ofOneCommit(ActionSink sink) {
        ChangeFeed feed = new ChangeFeed();
        return reply -> {
            ActionReader lines = feed.resume(reply);
            while (lines.advance() != ActionReader.Kind.END) {
                lines.requireMore();
                if (feed.isNew()) {
                    lines.passTo(sink);
                }
            }
            return feed.passedLines;
        };
    }

    /** Reads the next range of the same table. */
    Transport.Reader<Long> ofRange(ChangeListener listener, VersionFloor floor) {
        passedLines = 0;
        return reply -> {
            ActionReader lines = resume(reply);
            for (ActionReader.Kind kind = lines.advance(); kind != ActionReader.Kind.END; kind = lines.advance()) {
                lines.requireMore();
                if (!isNew()) {
                    continue;
                }
                if (kind == ActionReader.Kind.COMMIT) {
                    CommitInfo commit = Json.mapper().treeToValue(lines.object(), CommitInfo.class);
                    floor.raise(reply, commit.version());
                    Callbacks.run(() -> listener.commit(commit));
                }
                lines.passTo(listener);
            }
            return lines.object().path("version").asLong();
        };
    }

    /** Copies the lines as they came, which is several times faster than reading their statistics. */
    Transport.Reader<Long> copyingTo(OutputStream out, VersionFloor floor) {
        passedLines = 0;
        return reply -> {
            resumeAt(reply);
            // Latin-1 carries any bytes through unchanged.
            BufferedReader lines = new BufferedReader(new InputStreamReader(reply.body(), ISO_8859_1), 1 << 16);
            String line = requireLine(lines);
            while (!line.startsWith("{\"end\"")) {
                // Only a line that another follows is known to be whole.
                String next = requireLine(lines);
                if (isNew()) {
                    if (line.startsWith("{\"commit\"")) {
                        floor.raise(reply, versionIn(line, "commit"));
                    }
                    write(line, out);
                }
                line = next;
            }
            return versionIn(line, "end");
        };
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
        return true;
    }
}
