package dev.ledgerline.server.iceberg;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one record or header of an Avro file, within fixed limits. Avro's own reader allocates whatever a length or a
 * count asks for. Not thread-safe.
 */
final class AvroValues {
    private static final int MOST_KEPT_BYTES = 1 << 20;
    private static final int BYTES_PER_VALUE = 24;
    private static final int MOST_VALUES = 1 << 20;
    private static final int DEEPEST = 16;

    /** Most of a manifest's entry. A file's footer tells the same. */
    private static final Set<String> UNUSED_FIELDS = Set.of(
            "column_sizes", "value_counts", "null_value_counts", "lower_bounds", "upper_bounds", "split_offsets");

    private final InputStream in;
    private final BinaryDecoder decoder;
    private long keptBytes;
    private int values;

    private interface Item {
        void read() throws IOException;
    }

    /** It reads no byte ahead. */
    AvroValues(InputStream in) {
        this.in = in;
        this.decoder = DecoderFactory.get().directBinaryDecoder(in, null);
    }

    long length() throws IOException {
        long length = decoder.readLong();
        if (length < 0) {
            throw new IOException("a length is negative");
        }
        return length;
    }

    /** The entries of a header that have these keys. */
    Map<String, String> metadata(Set<String> keys) throws IOException {
        Map<String, String> entries = new HashMap<>();
        forEachItem(() -> {
            String key = text(true);
            String value = text(keys.contains(key));
            if (keys.contains(key)) {
                entries.put(key, value);
            }
        });
        return entries;
    }

    @Nullable
    Object read(Schema schema) throws IOException {
        return read(schema, true, 0);
    }

    /** What is not kept comes back empty. */
    private @Nullable Object read(Schema schema, boolean isKept, int depth) throws IOException {
        if (++values > MOST_VALUES || depth > DEEPEST) {
            throw new IOException("a record has too many values, or is nested too deeply");
        }
        count(isKept ? BYTES_PER_VALUE : 0);
        return switch (schema.getType()) {
            case NULL -> null;
            case BOOLEAN -> decoder.readBoolean();
            case INT -> decoder.readInt();
            case LONG -> decoder.readLong();
            case FLOAT -> decoder.readFloat();
            case DOUBLE -> decoder.readDouble();
            case STRING -> text(isKept);
            case BYTES -> ByteBuffer.wrap(bytes(length(), isKept));
            case FIXED -> new GenericData.Fixed(schema, bytes(schema.getFixedSize(), isKept));
            case UNION -> read(branchOf(schema), isKept, depth + 1);
            case ARRAY -> array(schema.getElementType(), isKept, depth + 1);
            case RECORD -> record(schema, isKept, depth + 1);
            case MAP, ENUM -> throw new IOException("no manifest has a value of the type " + schema.getType());
        };
    }

    private Schema branchOf(Schema union) throws IOException {
        long index = length();
        if (index >= union.getTypes().size()) {
            throw new IOException("a value has none of its field's types");
        }
        return union.getTypes().get((int) index);
    }

    private GenericData.Record record(Schema schema, boolean isKept, int depth) throws IOException {
        GenericData.Record record = new GenericData.Record(schema);
        for (Schema.Field field : schema.getFields()) {
            record.put(field.pos(), read(field.schema(), isKept && !UNUSED_FIELDS.contains(field.name()), depth));
        }
        return record;
    }

    private List<@Nullable Object> array(Schema element, boolean isKept, int depth) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        forEachItem(() -> {
            Object value = read(element, isKept, depth);
            if (isKept) {
                elements.add(value);
            }
        });
        return elements;
    }

    /** Items come in counted groups. A negative count is followed by the group's length in bytes. */
    private void forEachItem(Item item) throws IOException {
        for (long count = decoder.readLong(); count != 0; count = decoder.readLong()) {
            if (count < 0) {
                length();
            }
            for (long left = Math.abs(count); left > 0; left--) {
                item.read();
            }
        }
    }

    private String text(boolean isKept) throws IOException {
        return new String(bytes(length(), isKept), StandardCharsets.UTF_8);
    }

    private byte[] bytes(long length, boolean isKept) throws IOException {
        if (!isKept) {
            in.skipNBytes(length);
            return new byte[0];
        }
        count(length);
        byte[] bytes = new byte[(int) length];
        decoder.readFixed(bytes);
        return bytes;
    }

    private void count(long bytes) throws IOException {
        if (bytes > MOST_KEPT_BYTES - keptBytes) {
            throw new IOException("a record takes over " + (MOST_KEPT_BYTES >> 20) + " MiB");
        }
        keptBytes += bytes;
    }
}
