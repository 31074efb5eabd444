package dev.ledgerline.core.plan;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.RowSizes;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** A plan as an Arrow stream. The columns are the fields of an {@code add}; the schema's metadata has the version. */
record ArrowFormat(TableDefinition table, long version, boolean withStats) implements PlanFormat {
    @Override
    public ByteBuffer header() {
        FlatBufferBuilder flat = new FlatBufferBuilder();
        int entries = field(flat, "entries", false, Type.Struct_, text(flat, "key", false), text(flat, "value", true));
        IntStream.Builder fields = IntStream.builder()
                .add(text(flat, "path", false))
                .add(field(flat, "size", false, Type.Int))
                .add(field(flat, "modificationTime", false, Type.Int))
                .add(field(flat, "partitionValues", false, Type.Map, entries));
        if (table.root() != null) {
            fields.add(text(flat, "root", true));
        }
        if (withStats) {
            fields.add(text(flat, "stats", true));
        }
        int columns = Schema.createFieldsVector(flat, fields.build().toArray());
        int versionEntry =
                KeyValue.createKeyValue(flat, flat.createString("version"), flat.createString(Long.toString(version)));
        int metadata = Schema.createCustomMetadataVector(flat, new int[] {versionEntry});
        Schema.startSchema(flat);
        Schema.addFields(flat, columns);
        Schema.addCustomMetadata(flat, metadata);
        return ArrowFrames.schema(flat, Schema.endSchema(flat));
    }

    private static int text(FlatBufferBuilder flat, String name, boolean nullable) {
        return field(flat, name, nullable, Type.Utf8);
    }

    private static int field(FlatBufferBuilder flat, String name, boolean nullable, byte type, int... children) {
        int parameters = type == Type.Int ? Int.createInt(flat, Long.SIZE, true) : noParameters(flat);
        return Field.createField(
                flat,
                flat.createString(name),
                nullable,
                type,
                parameters,
                0,
                Field.createChildrenVector(flat, children),
                0);
    }

    private static int noParameters(FlatBufferBuilder flat) {
        flat.startTable(0);
        return flat.endTable();
    }

    @Override
    public Encoder newEncoder() {
        return new ArrowEncoder(table, withStats);
    }

    @Override
    public ByteBuffer trailer(long files) {
        return ArrowFrames.last();
    }

    @Override
    public RowSizes sizes() {
        return RowSizes.of(table, withStats);
    }
}
