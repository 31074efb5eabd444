package dev.ledgerline.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.model.Fingerprint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.RecordBatch;

/** Spells out the paths of compact batches that have one dictionary of templates. Thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // A body wraps a whole array.
record CompactBatches(RecordBatch dictionary, ByteBuffer texts) {
    private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);
    private static final int MOST_PATH_BYTES = 1024;

    /** A path whose digits are overwritten for each file, or into which the rest goes at {@code gap}. */
    private static final class Template {
        final ByteBuffer path = ByteBuffer.allocate(MOST_PATH_BYTES);
        final int[] digitPlaces;
        int gap = -1;

        Template(JsonNode pieces) {
            IntStream.Builder places = IntStream.builder();
            for (JsonNode piece : pieces) {
                gap = piece.isNull() ? path.position() : gap;
                IntStream.range(path.position(), path.position() + piece.intValue())
                        .forEach(places);
                path.put(piece.isTextual() ? piece.textValue().getBytes(UTF_8) : new byte[piece.intValue()]);
            }
            digitPlaces = places.build().toArray();
        }
    }

    Fingerprint fingerprint(RecordBatch batch, ByteBuffer body) {
        Template[] templates = new Template[(int) dictionary.length()];
        Arrays.setAll(templates, this::template);
        int ids = start(batch, 1);
        int offsets = start(batch, 3);
        int rests = start(batch, 4);
        int sizes = start(batch, 6);
        ByteBuffer joined = ByteBuffer.allocate(MOST_PATH_BYTES);
        Fingerprint.Builder files = new Fingerprint.Builder();
        for (int row = 0, rows = (int) batch.length(); row < rows; row++) {
            Template template = templates[body.getShort(ids + row * Short.BYTES)];
            int rest = rests + body.getInt(offsets + row * Integer.BYTES);
            ByteBuffer path = template.path;
            spell(body.array(), rest, template.digitPlaces, path.array());
            if (template.gap >= 0) {
                path = joined.clear()
                        .put(path.array(), 0, template.gap)
                        .put(body.array(), rest, rests + body.getInt(offsets + (row + 1) * Integer.BYTES) - rest)
                        .put(path.array(), template.gap, path.position() - template.gap);
            }
            files.add(path.array(), 0, path.position(), body.getLong(sizes + row * Long.BYTES));
        }
        return files.build();
    }

    private static void spell(byte[] rests, int rest, int[] places, byte[] path) {
        for (int i = 0; i < places.length; i += 2) {
            int pair = rests[rest + i / 2];
            path[places[Math.min(i + 1, places.length - 1)]] = DIGITS[pair & 15];
            path[places[i]] = DIGITS[(pair >> 4) & 15];
        }
    }

    private Template template(int id) {
        int from = texts.getInt(start(dictionary, 1) + id * Integer.BYTES);
        int to = texts.getInt(start(dictionary, 1) + (id + 1) * Integer.BYTES);
        try {
            return new Template(Json.mapper()
                    .readTree(texts.array(), start(dictionary, 2) + from, to - from)
                    .path("path"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int start(RecordBatch batch, int buffer) {
        return (int) batch.buffers(buffer).offset();
    }
}
