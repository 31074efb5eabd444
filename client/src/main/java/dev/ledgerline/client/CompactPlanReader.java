package dev.ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a plan in {@link PlanFormat#COMPACT_ARROW}, a batch at a time. */
@SuppressWarnings("ByteBufferBackingArray") // A message's body wraps a whole array.
final class CompactPlanReader {
    private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);
    private static final int MOST_PATH_BYTES = 4096;

    // The buffers of a batch. Each column begins with one for its nulls, and one of text or bytes has its offsets next.
    private static final int TEMPLATE_IDS = 1;
    private static final int REST_OFFSETS = 3;
    private static final int RESTS = 4;
    private static final int SIZES = 6;
    private static final int TIME_OFFSETS = 8;
    private static final int FIRST_TEXT = 9;
    private static final int BUFFERS_PER_TEXT = 3;
    private static final int BUFFERS_PER_NUMBER = 2;

    private final ArrowMessages messages;
    private int[] buffers = {};
    private final byte[] path = new byte[MOST_PATH_BYTES];
    private Template[] templates = {};
    private int rows;
    private int row;
    private boolean hasVectors;
    private boolean hasChecksums;

    /** Each piece of a path is its {@code texts[i]} and then {@code digits[i]} digits, or the whole rest if that is -1. */
    private static final class Template {
        final byte[][] texts;
        final int[] digits;
        final long modificationTime;
        final Map<String, @Nullable String> partitionValues;
        final @Nullable String root;

        Template(JsonNode json) {
            JsonNode pieces = json.path("path");
            texts = new byte[pieces.size()][];
            digits = new int[pieces.size()];
            for (int i = 0; i < pieces.size(); i++) {
                JsonNode piece = pieces.get(i);
                texts[i] = (piece.isTextual() ? piece.textValue() : "").getBytes(UTF_8);
                digits[i] = piece.isNull() ? -1 : piece.intValue();
            }
            modificationTime = json.path("modificationTime").longValue();
            Map<String, @Nullable String> values = new LinkedHashMap<>();
            json.path("partitionValues")
                    .properties()
                    .forEach(
                            value -> values.put(value.getKey(), value.getValue().asText(null)));
            partitionValues = Collections.unmodifiableMap(values);
            root = json.path("root").textValue();
        }
    }

    CompactPlanReader(InputStream body) {
        messages = new ArrowMessages(body);
    }

    /** Null at the end marker. */
    @Nullable
    DataFile next() throws IOException {
        try {
            return row < rows || nextBatch() ? read(messages.body(), row++) : null;
        } catch (IndexOutOfBoundsException malformed) {
            throw new IOException("The reply is malformed", malformed);
        }
    }

    private boolean nextBatch() throws IOException {
        for (int type = messages.next(); type != ArrowMessages.END; type = messages.next()) {
            if (type == ArrowMessages.SCHEMA) {
                hasVectors = messages.hasColumn("deletionVector");
                hasChecksums = messages.hasColumn(EntryChecksum.FIELD);
            } else if (type == ArrowMessages.DICTIONARY) {
                readTemplates(messages.body());
            } else if (type == ArrowMessages.BATCH && messages.rows() > 0) {
                buffers = messages.buffers();
                rows = messages.rows();
                row = 0;
                return true;
            }
        }
        return false;
    }

    private void readTemplates(ByteBuffer body) throws IOException {
        int[] places = messages.buffers();
        templates = new Template[Objects.checkIndex(messages.rows(), Short.MAX_VALUE + 1)];
        for (int i = 0, at = places[1]; i < templates.length; i++, at += Integer.BYTES) {
            int length = body.getInt(at + Integer.BYTES) - body.getInt(at);
            templates[i] = new Template(Json.mapper().readTree(body.array(), places[2] + body.getInt(at), length));
        }
    }

    private DataFile read(ByteBuffer body, int index) throws IOException {
        Template template = templates[body.getShort(buffers[TEMPLATE_IDS] + index * Short.BYTES)];
        int offset = buffers[REST_OFFSETS] + index * Integer.BYTES;
        long checksum =
                hasChecksums ? body.getLong(buffers[buffers.length - 1] + index * Long.BYTES) : EntryChecksum.NONE;
        int statsEnd = buffers.length - (hasChecksums ? BUFFERS_PER_NUMBER : 0) - (hasVectors ? BUFFERS_PER_TEXT : 0);
        String vector = hasVectors ? text(body, statsEnd, index) : null;
        return new DataFile(
                path(
                        template,
                        body.array(),
                        buffers[RESTS] + body.getInt(offset),
                        body.getInt(offset + Integer.BYTES) - body.getInt(offset)),
                body.getLong(buffers[SIZES] + index * Long.BYTES),
                template.modificationTime
                        + Integer.toUnsignedLong(body.getInt(buffers[TIME_OFFSETS] + index * Integer.BYTES)),
                template.partitionValues,
                statsEnd > FIRST_TEXT ? text(body, FIRST_TEXT, index) : null,
                true,
                template.root,
                Map.of(),
                vector == null ? null : Json.mapper().readValue(vector, DeletionVector.class),
                checksum == EntryChecksum.NONE ? null : checksum);
    }

    private String path(Template template, byte[] bytes, int rest, int restLength) {
        int length = 0;
        for (int piece = 0, digit = 0; piece < template.texts.length; piece++) {
            byte[] text = template.texts[piece];
            System.arraycopy(text, 0, path, length, text.length);
            length += text.length;
            if (template.digits[piece] < 0) {
                System.arraycopy(bytes, rest, path, length, restLength);
                length += restLength;
            }
            for (int end = digit + template.digits[piece]; digit < end; digit++) {
                path[length++] = DIGITS[(bytes[rest + (digit >>> 1)] >>> ((~digit & 1) << 2)) & 15];
            }
        }
        return new String(path, 0, length, UTF_8);
    }

    /** JSON that is not null is never empty. */
    private @Nullable String text(ByteBuffer body, int firstBuffer, int index) {
        int offset = buffers[firstBuffer + 1] + index * Integer.BYTES;
        int length = body.getInt(offset + Integer.BYTES) - body.getInt(offset);
        return length == 0
                ? null
                : new String(body.array(), buffers[firstBuffer + 2] + body.getInt(offset), length, UTF_8);
    }
}
