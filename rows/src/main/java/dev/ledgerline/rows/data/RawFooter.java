package dev.ledgerline.rows.data;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * The schema and the statistics in a Parquet footer, as they are stored. It walks the footer by the field numbers of
 * {@code parquet.thrift}, because Parquet's generated classes do not know the count of NaNs yet.
 */
final class RawFooter {
    private static final int TRAILER_BYTES = 8;
    private static final int MAGIC = ('P' << 24) | ('A' << 16) | ('R' << 8) | '1';
    private static final byte STOP_TYPE = 0;

    /** Depth first, from the root. */
    final List<SchemaElement> schema = new ArrayList<>();

    final List<RowGroup> rowGroups = new ArrayList<>();

    static final class RowGroup {
        /** One for each leaf of the schema. */
        final List<Chunk> chunks = new ArrayList<>();

        long rows;
    }

    /** The deprecated bounds are left out, since they order bytes as signed. */
    static final class Chunk {
        @Nullable
        Long nulls;

        @Nullable
        Long nans;

        @Nullable
        ByteBuffer minimum;

        @Nullable
        ByteBuffer maximum;
    }

    private interface Step {
        void run() throws TException;
    }

    private interface FieldReader {
        void read(TField field) throws TException;
    }

    private final TProtocol thrift;

    private RawFooter(byte[] footer) throws TException {
        thrift = new TCompactProtocol(
                new TIOStreamTransport(new ByteArrayInputStream(footer)), footer.length, footer.length);
        fields(field -> {
            switch (field.id) {
                case 2 -> elements(this::schemaElement);
                case 4 -> elements(this::rowGroup);
                default -> skip(field);
            }
        });
    }

    static RawFooter of(Path path) throws IOException, TException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            long end = file.length() - TRAILER_BYTES;
            ByteBuffer trailer = ByteBuffer.wrap(read(file, Math.max(0, end), TRAILER_BYTES));
            int length = Integer.reverseBytes(trailer.getInt());
            if (trailer.getInt() != MAGIC || length < 0 || length > end) {
                throw new IOException("It does not end as a Parquet file does");
            }
            return new RawFooter(read(file, end - length, length));
        }
    }

    private static byte[] read(RandomAccessFile file, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        return bytes;
    }

    private void schemaElement() throws TException {
        SchemaElement element = new SchemaElement();
        element.read(thrift);
        schema.add(element);
    }

    private void rowGroup() throws TException {
        RowGroup group = new RowGroup();
        fields(field -> {
            switch (field.id) {
                case 1 -> elements(() -> group.chunks.add(chunk()));
                case 3 -> group.rows = thrift.readI64();
                default -> skip(field);
            }
        });
        rowGroups.add(group);
    }

    private Chunk chunk() throws TException {
        Chunk chunk = new Chunk();
        Step statistics = () -> fields(field -> {
            switch (field.id) {
                case 3 -> chunk.nulls = thrift.readI64();
                case 5 -> chunk.maximum = thrift.readBinary();
                case 6 -> chunk.minimum = thrift.readBinary();
                case 9 -> chunk.nans = thrift.readI64();
                default -> skip(field);
            }
        });
        Step metadata = () -> onlyField(12, statistics);
        onlyField(3, metadata);
        return chunk;
    }

    private void onlyField(int id, Step reader) throws TException {
        fields(field -> {
            if (field.id == id) {
                reader.run();
            } else {
                skip(field);
            }
        });
    }

    private void fields(FieldReader reader) throws TException {
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            reader.read(field);
        }
        thrift.readStructEnd();
    }

    private void elements(Step reader) throws TException {
        for (int left = thrift.readListBegin().size; left > 0; left--) {
            reader.run();
        }
    }

    private void skip(TField field) throws TException {
        TProtocolUtil.skip(thrift, field.type);
    }
}
