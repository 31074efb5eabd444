package dev.ledgerline.core.plan.encode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.run.codec.BytesVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code partitionValues} map of a batch, from the JSON text that runs keep. For one thread. */
final class ArrowPartitions {
    private static final int MOST_REMEMBERED = 256;
    private static final int MOST_REMEMBERED_BYTES = 64 << 10;

    /** A power of two. */
    private static final int RECENT_IDS = 64;

    private final List<String> columns;
    private final byte[][] names;
    private final ArrowText values = new ArrowText();
    private final Map<ByteBuffer, byte[][]> parsed = new HashMap<>();

    // Every row has the same keys, so these are written once, and each batch takes as much as it needs.
    private final ArrowText keys = new ArrowText();
    private ByteBuffer offsets = ArrowFrames.allocate(0);

    // The values of some ids in one dictionary, each at its id's lowest bits.
    private @Nullable BytesVector dictionary;
    private final int[] recentIds = new int[RECENT_IDS];
    private final byte[][][] recentValues = new byte[RECENT_IDS][][];

    private int parsedBytes;
    private int rows;

    ArrowPartitions(List<String> columns) {
        this.columns = columns;
        this.names = columns.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    /** Exactly {@code count} rows must be added. */
    void start(int count) {
        if (offsets.capacity() <= count * Integer.BYTES) {
            writeKeys(count + count / 8);
        }
        values.start(count * names.length);
        rows = count;
        dictionary = null;
    }

    private void writeKeys(int capacity) {
        offsets = ArrowFrames.allocate((capacity + 1) * Integer.BYTES).putInt(0);
        keys.start(capacity * names.length);
        for (int row = 1; row <= capacity; row++) {
            offsets.putInt(row * names.length);
            for (byte[] name : names) {
                keys.add(name);
            }
        }
    }

    void add(BytesVector texts, int id) {
        int slot = id & (RECENT_IDS - 1);
        if (texts != dictionary || recentIds[slot] != id) {
            remember(texts, id, slot);
        }
        for (byte[] value : recentValues[slot]) {
            values.add(value);
        }
    }

    private void remember(BytesVector texts, int id, int slot) {
        if (texts != dictionary) {
            dictionary = texts;
            Arrays.fill(recentIds, -1);
            Arrays.fill(recentValues, null);
        }
        if (parsed.size() == MOST_REMEMBERED || parsedBytes > MOST_REMEMBERED_BYTES) {
            parsed.clear();
            parsedBytes = 0;
        }
        byte[] text = texts.get(id);
        recentValues[slot] = parsed.computeIfAbsent(ByteBuffer.wrap(text), unused -> parse(text));
        recentIds[slot] = id;
    }

    private byte[][] parse(byte[] text) {
        parsedBytes += text.length;
        try {
            JsonNode object = Json.mapper().readTree(text);
            byte[][] tuple = new byte[names.length][];
            for (int i = 0; i < tuple.length; i++) {
                if (object.hasNonNull(columns.get(i))) {
                    tuple[i] = object.path(columns.get(i)).asText().getBytes(UTF_8);
                }
            }
            return tuple;
        } catch (IOException e) {
            throw new UncheckedIOException("A run holds partition values that are not JSON", e);
        }
    }

    void addTo(ArrowFrames frames) {
        frames.addArray(rows, 0, ArrowText.NO_NULLS, offsets.slice(0, (rows + 1) * Integer.BYTES));
        frames.addArray(rows * names.length, 0, ArrowText.NO_NULLS);
        keys.addFirstTo(rows * names.length, frames);
        values.addTo(frames);
    }
}
