package dev.ledgerline.core.plan.encode;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.DictionaryKind;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** A plan as an Arrow stream. The schema's metadata has the version. */
record ArrowFormat(TableDefinition table, long version, StatsColumns stats, ImportedFiles imported, boolean isCompact)
        implements PlanFormat {
    @Override
    public ByteBuffer header() {
        FlatBufferBuilder flat = new FlatBufferBuilder();
        IntStream.Builder fields = isCompact ? compactFields(flat) : plainFields(flat);
        if (!stats.isNone()) {
            fields.add(text(flat, "stats", true));
        }
        if (table.mayHaveDeletionVectors()) {
            fields.add(text(flat, "deletionVector", true));
        }
        if (stats.hasChecksums()) {
            fields.add(number(flat, EntryChecksum.FIELD, Long.SIZE, true));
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

    private IntStream.Builder plainFields(FlatBufferBuilder flat) {
        int entries = field(flat, "entries", false, Type.Struct_, text(flat, "key", false), text(flat, "value", true));
        IntStream.Builder fields = IntStream.builder()
                .add(text(flat, "path", false))
                .add(number(flat, "size", Long.SIZE, true))
                .add(number(flat, "modificationTime", Long.SIZE, true))
                .add(field(flat, "partitionValues", false, Type.Map, entries));
        return table.root() == null ? fields : fields.add(text(flat, "root", true));
    }

    private static IntStream.Builder compactFields(FlatBufferBuilder flat) {
        int ids = DictionaryEncoding.createDictionaryEncoding(
                flat, 0, Int.createInt(flat, Short.SIZE, true), false, DictionaryKind.DenseArray);
        return IntStream.builder()
                .add(describe(flat, "template", false, Type.Utf8, noParameters(flat), ids))
                .add(field(flat, "rest", false, Type.Binary))
                .add(number(flat, "size", Long.SIZE, true))
                .add(number(flat, "timeOffset", Integer.SIZE, false));
    }

    private static int number(FlatBufferBuilder flat, String name, int bits, boolean isSigned) {
        return describe(flat, name, false, Type.Int, Int.createInt(flat, bits, isSigned), 0);
    }

    private static int text(FlatBufferBuilder flat, String name, boolean nullable) {
        return field(flat, name, nullable, Type.Utf8);
    }

    private static int field(FlatBufferBuilder flat, String name, boolean nullable, byte type, int... children) {
        return describe(flat, name, nullable, type, noParameters(flat), 0, children);
    }

    private static int describe(
            FlatBufferBuilder flat,
            String name,
            boolean nullable,
            byte type,
            int parameters,
            int dictionary,
            int... children) {
        return Field.createField(
                flat,
                flat.createString(name),
                nullable,
                type,
                parameters,
                dictionary,
                Field.createChildrenVector(flat, children),
                0);
    }

    private static int noParameters(FlatBufferBuilder flat) {
        flat.startTable(0);
        return flat.endTable();
    }

    @Override
    public Encoder newEncoder() {
        return isCompact ? new CompactArrowEncoder(table, stats, imported) : new ArrowEncoder(table, stats, imported);
    }

    @Override
    public ByteBuffer trailer(long files) {
        return ArrowFrames.last();
    }

    @Override
    public RowSizes sizes() {
        return RowSizes.of(table, stats);
    }
}
