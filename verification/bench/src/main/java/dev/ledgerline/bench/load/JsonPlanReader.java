package dev.ledgerline.bench.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.PlanEnd;
import dev.ledgerline.bench.model.Fingerprint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Reads a plan in JSON Lines, cut into pieces at line ends. */
final class JsonPlanReader {
    private static final int PIECE_BYTES = 256 << 10;
    private static final String BEFORE_PATH = "{\"add\":{\"path\":\"";
    private static final String BEFORE_SIZE = "\",\"size\":";

    /** Most plans end in their first piece or two, and a new buffer for each would cost more than reading it. */
    private static final BlockingQueue<byte[]> SPARE = new ArrayBlockingQueue<>(128);

    private final Pieces pieces = new Pieces();
    private volatile @Nullable PlanEnd end;

    private JsonPlanReader() {}

    static Answer read(InputStream in) throws IOException {
        return new JsonPlanReader().readAll(in);
    }

    private Answer readAll(InputStream in) throws IOException {
        byte[] buffer = newBuffer();
        int filled = in.readNBytes(buffer, 0, 1);
        long firstBytesNanos = System.nanoTime();
        while ((filled += in.readNBytes(buffer, filled, PIECE_BYTES - filled)) == PIECE_BYTES) {
            int cut = afterLastLine(buffer);
            byte[] next = newBuffer();
            filled -= cut;
            System.arraycopy(buffer, cut, next, 0, filled);
            add(buffer, cut);
            buffer = next;
        }
        long lastBytesNanos = System.nanoTime();
        add(buffer, filled);
        Fingerprint files = pieces.sum();
        PlanEnd stated = end;
        if (stated == null || stated.files() != files.files()) {
            throw new IOException("The plan has " + files.files() + " files, and ends with " + stated + ".");
        }
        return new Answer(stated.version(), files, firstBytesNanos, lastBytesNanos);
    }

    private static byte[] newBuffer() {
        return Objects.requireNonNullElseGet(SPARE.poll(), () -> new byte[PIECE_BYTES]);
    }

    private static int afterLastLine(byte[] buffer) throws IOException {
        for (int at = buffer.length; at > 0; at--) {
            if (buffer[at - 1] == '\n') {
                return at;
            }
        }
        throw new IOException("A line of the plan is longer than " + buffer.length + " bytes.");
    }

    private void add(byte[] lines, int length) {
        pieces.add(() -> {
            Fingerprint.Builder files = new Fingerprint.Builder();
            // Searching a string uses the processor's vector instructions, and this one has a character for each byte.
            String text = new String(lines, 0, length, StandardCharsets.ISO_8859_1);
            boolean hasEscapes = text.indexOf('\\') >= 0;
            for (int from = 0, to; from < length; from = to + 1) {
                to = text.indexOf('\n', from);
                to = to < 0 ? length : to;
                // The first line of each piece is parsed in full, as a sample.
                if (from == 0 || hasEscapes || !readPlainAdd(text, lines, from, to, files)) {
                    parse(lines, from, to, files);
                }
            }
            SPARE.offer(lines);
            return files.build();
        });
    }

    /** Takes a line that begins with the path and the size, without parsing the rest. Returns false for any other. */
    private static boolean readPlainAdd(String text, byte[] lines, int from, int to, Fingerprint.Builder files) {
        int path = from + BEFORE_PATH.length();
        int pathEnd = text.indexOf('"', path);
        if (!text.startsWith(BEFORE_PATH, from)
                || pathEnd > to
                || !text.startsWith(BEFORE_SIZE, pathEnd)
                || !text.startsWith("}}", to - 2)) {
            return false;
        }
        long size = 0;
        int at = pathEnd + BEFORE_SIZE.length();
        for (; lines[at] >= '0' && lines[at] <= '9'; at++) {
            size = size * 10 + lines[at] - '0';
        }
        if (lines[at] != ',') {
            return false;
        }
        files.add(lines, path, pathEnd - path, size);
        return true;
    }

    private void parse(byte[] lines, int from, int to, Fingerprint.Builder files) throws IOException {
        try (JsonParser parser = Json.mapper().createParser(lines, from, to - from)) {
            while (parser.nextToken() != null) {
                boolean isAdd = "add".equals(parser.nextFieldName());
                parser.nextToken();
                if (isAdd) {
                    readAdd(parser, files);
                } else {
                    end = parser.readValueAs(PlanEnd.class);
                }
                parser.nextToken();
            }
        }
    }

    private static void readAdd(JsonParser parser, Fingerprint.Builder files) throws IOException {
        String path = "";
        long size = -1;
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            switch (parser.currentName()) {
                case "path" -> path = parser.nextTextValue();
                case "size" -> size = parser.nextLongValue(-1);
                default -> {
                    parser.nextToken();
                    parser.skipChildren();
                }
            }
        }
        files.add(path, size);
    }
}
