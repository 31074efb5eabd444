package dev.ledgerline.parquet;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TList;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TStruct;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * A footer whose schema can be changed, and which gains an entry of metadata. The rest is kept byte for byte, since
 * Parquet's generated classes would drop what they do not know yet, such as the count of NaNs.
 */
final class FooterEdit {
    private static final short SCHEMA = 2;
    private static final short METADATA = 5;

    // Thrift's own names for its types are not in Parquet's copy.
    private static final byte STRUCT_TYPE = 12;
    private static final byte LIST_TYPE = 15;

    private final byte[] footer;
    private final List<SchemaElement> schema = new ArrayList<>();
    private final List<KeyValue> metadata = new ArrayList<>();
    private final List<Kept> others = new ArrayList<>();

    private record Kept(TField field, int start, int end) {}

    FooterEdit(byte[] footer, Consumer<List<SchemaElement>> changeSchema) throws TException {
        this.footer = footer;
        Thrift thrift = new Thrift(new ByteArrayInputStream(footer), footer.length, footer.length);
        thrift.fields(field -> {
            switch (field.id) {
                case SCHEMA -> read(thrift, SchemaElement::new, schema);
                case METADATA -> read(thrift, KeyValue::new, metadata);
                default -> {
                    int start = thrift.position();
                    thrift.skip(field);
                    others.add(new Kept(field, start, thrift.position()));
                }
            }
        });
        changeSchema.accept(schema);
    }

    /** The footer, with {@code entry} as the last of its metadata. */
    byte[] with(KeyValue entry) throws TException {
        List<KeyValue> entries = new ArrayList<>(metadata);
        entries.add(entry);
        ByteArrayOutputStream out = new ByteArrayOutputStream(footer.length);
        TProtocol thrift = new TCompactProtocol(new TIOStreamTransport(out));
        thrift.writeStructBegin(new TStruct());
        // Some readers need the fields in order.
        copy(0, SCHEMA, thrift, out);
        write(thrift, SCHEMA, schema);
        copy(SCHEMA, METADATA, thrift, out);
        write(thrift, METADATA, entries);
        copy(METADATA, Integer.MAX_VALUE, thrift, out);
        thrift.writeFieldStop();
        return out.toByteArray();
    }

    private void copy(int after, int before, TProtocol thrift, ByteArrayOutputStream out) throws TException {
        for (Kept kept : others) {
            if (kept.field.id > after && kept.field.id < before) {
                thrift.writeFieldBegin(kept.field);
                out.write(footer, kept.start, kept.end - kept.start);
            }
        }
    }

    private static <T extends TBase<?, ?>> void read(Thrift thrift, Supplier<T> empty, List<T> into) throws TException {
        thrift.elements(index -> {
            T element = empty.get();
            element.read(thrift);
            into.add(element);
        });
    }

    private static void write(TProtocol thrift, short id, List<? extends TBase<?, ?>> elements) throws TException {
        thrift.writeFieldBegin(new TField("", LIST_TYPE, id));
        thrift.writeListBegin(new TList(STRUCT_TYPE, elements.size()));
        for (TBase<?, ?> element : elements) {
            element.write(thrift);
        }
    }
}
