package dev.ledgerline.parquet;

import dev.ledgerline.parquet.Meaning.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Looks into the schema that Arrow's writers leave in a footer. A malformed one says nothing, as Arrow reports it. */
final class ArrowSchema {
    static final String KEY = "ARROW:schema";

    private static final int DEEPEST = 200;

    private final Schema schema;

    /** The fields of a damaged schema may hold each other. */
    private int visitsLeft;

    private ArrowSchema(byte[] base64) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64)).order(ByteOrder.LITTLE_ENDIAN);
        visitsLeft = bytes.limit();
        // A length comes first, after a marker unless the writer is old.
        bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        schema = (Schema) Objects.requireNonNull(Message.getRootAsMessage(bytes).header(new Schema()));
    }

    /** Those of the fields that Arrow reads as dictionaries. */
    static List<List<String>> dictionariesAmong(List<List<String>> paths, byte[] base64) {
        try {
            return paths.stream().filter(new ArrowSchema(base64)::isDictionary).toList();
        } catch (RuntimeException malformed) {
            return List.of();
        }
    }

    /** Those of each column's leaves. */
    static Map<String, List<Meaning>> meanings(String base64) {
        try {
            return base64.isEmpty() ? Map.of() : new ArrowSchema(base64.getBytes(StandardCharsets.US_ASCII)).meanings();
        } catch (RuntimeException malformed) {
            return Map.of();
        }
    }

    private boolean isDictionary(List<String> path) {
        Field.Vector fields = schema.fieldsVector();
        Field field = null;
        for (String name : path) {
            field = named(fields, ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8)));
            if (field == null) {
                return false;
            }
            fields = field.childrenVector();
        }
        return field != null && field.dictionary() != null;
    }

    private static @Nullable Field named(Field.@Nullable Vector fields, ByteBuffer name) {
        for (int i = 0; fields != null && i < fields.length(); i++) {
            if (name.equals(fields.get(i).nameAsByteBuffer())) {
                return fields.get(i);
            }
        }
        return null;
    }

    private Map<String, List<Meaning>> meanings() {
        Map<String, List<Meaning>> columns = new HashMap<>();
        for (int i = 0; i < schema.fieldsLength(); i++) {
            List<Meaning> leaves = new ArrayList<>();
            collect(schema.fields(i), Meaning.AS_STORED, leaves, 0);
            columns.put(Objects.requireNonNullElse(schema.fields(i).name(), ""), leaves);
        }
        return columns;
    }

    private void collect(Field field, Meaning above, List<Meaning> leaves, int depth) {
        if (depth > DEEPEST || --visitsLeft < 0) {
            throw new IllegalArgumentException("The schema is no tree.");
        }
        Meaning extension = above.kind() == Kind.AS_STORED ? ofExtension(field) : above;
        if (field.childrenLength() == 0) {
            leaves.add(extension.kind() == Kind.AS_STORED ? ofType(field) : extension);
        }
        // The ends of runs are not stored in Parquet.
        for (int i = field.typeType() == Type.RunEndEncoded ? 1 : 0; i < field.childrenLength(); i++) {
            collect(field.children(i), extension, leaves, depth + 1);
        }
    }

    /** An extension without parameters gives each stored value one meaning, so storing it confuses nothing. */
    private static Meaning ofExtension(Field field) {
        Map<String, String> metadata = new HashMap<>();
        for (int i = 0; i < field.customMetadataLength(); i++) {
            KeyValue entry = field.customMetadata(i);
            metadata.put(entry.key(), Objects.requireNonNullElse(entry.value(), ""));
        }
        String name = metadata.getOrDefault("ARROW:extension:name", "");
        boolean hasParameters =
                !metadata.getOrDefault("ARROW:extension:metadata", "").matches("|\\{}");
        return switch (name) {
            case "", "arrow.json" -> Meaning.AS_STORED;
            case "arrow.uuid" -> Meaning.of(Kind.UUID, "UUID");
            case "arrow.bool8" -> Meaning.of(Kind.BOOLEAN, "boolean in a byte");
            default -> hasParameters ? Meaning.of(Kind.OTHER, name) : Meaning.AS_STORED;
        };
    }

    private static Meaning ofType(Field field) {
        return switch (field.typeType()) {
            case Type.Duration -> count(Kind.DURATION, ((Duration) field.type(new Duration())).unit(), "duration");
            case Type.Timestamp -> {
                Timestamp type = (Timestamp) field.type(new Timestamp());
                boolean isLocal =
                        Objects.requireNonNullElse(type.timezone(), "").isEmpty();
                yield count(isLocal ? Kind.LOCAL_TIMESTAMP : Kind.TIMESTAMP, type.unit(), "count of time since 1970");
            }
            case Type.Date ->
                ((Date) field.type(new Date())).unit() == DateUnit.MILLISECOND
                        ? count(Kind.DATE, TimeUnit.MILLISECOND, "date in milliseconds")
                        : Meaning.AS_STORED;
            case Type.Time ->
                ((Time) field.type(new Time())).unit() == TimeUnit.SECOND
                        ? Meaning.of(Kind.SECOND_OF_DAY, "time of day")
                        : Meaning.AS_STORED;
            case Type.Interval -> Meaning.of(Kind.OTHER, "calendar interval");
            case Type.Int -> {
                Int type = (Int) field.type(new Int());
                yield type.bitWidth() <= Long.SIZE
                        ? Meaning.AS_STORED
                        : Meaning.of(type.isSigned() ? Kind.INT128 : Kind.UINT128, "number of 128 bits");
            }
            default -> Meaning.AS_STORED;
        };
    }

    private static Meaning count(Kind kind, short unit, String name) {
        return unit >= TimeUnit.SECOND && unit <= TimeUnit.NANOSECOND
                ? new Meaning(kind, 3 * unit, name)
                : Meaning.of(Kind.OTHER, name + " in an unknown unit");
    }
}
