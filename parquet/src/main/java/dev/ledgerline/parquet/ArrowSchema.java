package dev.ledgerline.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** Looks into the schema that Arrow's writers leave in a footer: a flat buffer, by the slots of {@code Schema.fbs}. */
final class ArrowSchema {
    static final String KEY = "ARROW:schema";

    private static final int MESSAGE_HEADER = 2;
    private static final int SCHEMA_FIELDS = 1;
    private static final int FIELD_NAME = 0;
    private static final int FIELD_DICTIONARY = 4;
    private static final int FIELD_CHILDREN = 5;
    private static final int ABSENT = 0;

    private final ByteBuffer bytes;

    private ArrowSchema(byte[] base64) {
        bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Those of the fields that Arrow reads as dictionaries. None if the schema is malformed, as Arrow then says. */
    static List<List<String>> dictionariesAmong(List<List<String>> paths, byte[] base64) {
        try {
            return paths.stream().filter(new ArrowSchema(base64)::isDictionary).toList();
        } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return List.of();
        }
    }

    private boolean isDictionary(List<String> path) {
        // A length comes first, after a marker unless the writer is old.
        int message = follow(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        int fields = slot(slot(message, MESSAGE_HEADER), SCHEMA_FIELDS);
        int field = ABSENT;
        for (String name : path) {
            field = named(fields, ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8)));
            fields = slot(field, FIELD_CHILDREN);
        }
        return slot(field, FIELD_DICTIONARY) != ABSENT;
    }

    private int named(int fields, ByteBuffer name) {
        for (int i = 1; fields != ABSENT && i <= bytes.getInt(fields); i++) {
            int field = follow(fields + i * Integer.BYTES);
            int text = slot(field, FIELD_NAME);
            if (text != ABSENT && name.equals(bytes.slice(text + Integer.BYTES, bytes.getInt(text)))) {
                return field;
            }
        }
        return ABSENT;
    }

    /** Where a table's slot points to. */
    private int slot(int table, int slot) {
        if (table == ABSENT) {
            return ABSENT;
        }
        int offsets = table - bytes.getInt(table);
        int place = (2 + slot) * Character.BYTES;
        int offset = place < bytes.getChar(offsets) ? bytes.getChar(offsets + place) : 0;
        return offset == 0 ? ABSENT : follow(table + offset);
    }

    private int follow(int pointer) {
        return pointer + bytes.getInt(pointer);
    }
}
