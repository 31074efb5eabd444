package dev.ledgerline.core.sort;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionParser;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.Runs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks and sorts any number of actions into a {@link Change} of at most one run of adds and one of removes. Nothing
 * reaches the table's store before {@link #finish}. After a failure, only {@link #close} may be called.
 *
 * <p>One thread at a time may use it. Calls may wait for memory, so none may run on the pool of {@code Cores}.
 */
public final class ChangeBuilder implements AutoCloseable {
    public static final int MAX_LINE_BYTES = 2 << 20;
    /** A run up to this size travels inside the change, and is no object of its own. */
    public static final int INLINE_LIMIT_BYTES = 256 << 10;

    private static final int FIRST_READ_BYTES = 64 << 10;

    private final Runs target;
    private final long bornSlot;
    private final Sorter sorter;
    private final LineJoiner lines;
    private boolean usable = true;

    public ChangeBuilder(TableDefinition table, Runs target, long bornSlot, Resources resources) {
        this(ActionSchema.of(table), target, bornSlot, resources);
    }

    public ChangeBuilder(ActionSchema schema, Runs target, long bornSlot, Resources resources) {
        this.target = target;
        this.bornSlot = bornSlot;
        sorter = new Sorter(schema, resources);
        lines = new LineJoiner(sorter);
    }

    /** Takes the next bytes of JSON Lines, cut anywhere. The caller may reuse the array afterwards. */
    public void feed(byte[] text, int offset, int length) {
        begin();
        sorter.wake();
        lines.feed(text, offset, offset + length);
        sorter.rest();
        usable = true;
    }

    /** Reads JSON Lines to the stream's end, and leaves it open. A stream that breaks is a bad request. */
    public void readJsonLines(InputStream in) {
        try {
            // Reserved only once it proves to be large, so that hundreds of uploads can wait without holding the
            // budget.
            byte[] text = in.readNBytes(FIRST_READ_BYTES);
            if (text.length == FIRST_READ_BYTES) {
                sorter.expectMany();
                sorter.holdText(sorter.roundBytes());
                feed(text, 0, text.length);
                feedRest(in, new byte[sorter.roundBytes()]);
            } else {
                feed(text, 0, text.length);
            }
        } catch (IOException e) {
            usable = false;
            throw ActionParser.refusal(
                    ErrorCode.BAD_REQUEST, sorter.nextLine(), "the actions are cut off here or later (" + e + ").");
        }
        begin();
        lines.flush();
        usable = true;
    }

    /**
     * Adds a file. Like each call to {@link #remove}, it counts as a line in messages.
     *
     * @param stats the JSON of an action's {@code stats}
     */
    public void add(
            String path,
            long size,
            long modificationTime,
            Map<String, ? extends @Nullable String> partitionValues,
            @Nullable String stats,
            boolean dataChange) {
        add(path, size, modificationTime, partitionValues, stats, Map.of(), dataChange);
    }

    /** The same with keys: by column, whatever is written as their JSON. */
    public void add(
            String path,
            long size,
            long modificationTime,
            Map<String, ? extends @Nullable String> partitionValues,
            @Nullable String stats,
            Map<String, ?> keys,
            boolean dataChange) {
        feedAction("add", path, dataChange, json -> {
            json.writeNumberField("size", size);
            json.writeNumberField("modificationTime", modificationTime);
            json.writeObjectField("partitionValues", partitionValues);
            json.writeStringField("stats", stats);
            if (!keys.isEmpty()) {
                json.writeObjectField("keys", keys);
            }
        });
    }

    public void remove(String path) {
        remove(path, true);
    }

    public void remove(String path, boolean dataChange) {
        feedAction("remove", path, dataChange, json -> {});
    }

    /** Makes the runs durable and frees the builder's memory and spills. A failure leaves no object behind. */
    public Change finish() {
        begin();
        try (sorter) {
            lines.flush();
            return sorter.finish(target, bornSlot);
        }
    }

    /** That of {@link dev.ledgerline.core.action.ActionDigest#ofPaths}, once it is finished. */
    public long pathDigest() {
        return sorter.pathDigest();
    }

    @Override
    public void close() {
        usable = false;
        sorter.close();
    }

    private void feedRest(InputStream in, byte[] buffer) throws IOException {
        int length;
        while ((length = in.readNBytes(buffer, 0, buffer.length)) > 0) {
            feed(buffer, 0, length);
        }
    }

    /** Goes through the text form, so that every way in has the same checks and gives the same digest. */
    private void feedAction(String kind, String path, boolean dataChange, Fields more) {
        ByteArrayOutputStream line = new ByteArrayOutputStream(256);
        try (JsonGenerator json = Json.mapper().createGenerator(line)) {
            json.writeStartObject();
            json.writeObjectFieldStart(kind);
            json.writeStringField("path", path);
            json.writeBooleanField("dataChange", dataChange);
            more.writeTo(json);
            json.writeEndObject();
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        feed(line.toByteArray(), 0, line.size());
    }

    /** Leaves the builder unusable until the call succeeds, so that a swallowed failure cannot commit half a change. */
    private void begin() {
        if (!usable) {
            throw new IllegalStateException("This change has failed, or is finished or closed");
        }
        usable = false;
    }

    private interface Fields {
        void writeTo(JsonGenerator json) throws IOException;
    }
}
