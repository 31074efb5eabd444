package dev.ledgerline.rows.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.parquet.Meaning;
import dev.ledgerline.parquet.Origin;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * The schema, the statistics and the writer in a Parquet footer, as they are stored. It walks the footer by the field numbers of
 * {@code parquet.thrift}, because Parquet's generated classes do not know the count of NaNs yet.
 */
public final class RawFooter {
    private static final int TRAILER_BYTES = 8;
    private static final int MAGIC = ('P' << 24) | ('A' << 16) | ('R' << 8) | '1';
    private static final byte STOP_TYPE = 0;

    public final List<RowGroup> rowGroups = new ArrayList<>();

    private final List<SchemaElement> schema = new ArrayList<>();
    private final Map<String, String> metadata = new HashMap<>();
    private final Set<SchemaElement> unknownAnnotations = new HashSet<>();
    private @Nullable String obstacle;
    private String createdBy = "";
    private boolean hasOnlyDeprecatedBounds;
    private boolean hasBounds;
    private boolean hasGroupOfNulls;
    private boolean hasBoundedNulls;

    public static final class RowGroup {
        /** One for each leaf of the schema. */
        public final List<Chunk> chunks = new ArrayList<>();

        public long rows;
    }

    /** The deprecated bounds are left out, since they order bytes as signed. */
    public static final class Chunk {
        public @Nullable Long nulls;

        public @Nullable Long nans;

        public @Nullable ByteBuffer minimum;

        public @Nullable ByteBuffer maximum;

        private boolean hasDeprecatedBounds;
        private long values;
        private boolean isFixed;
        private @Nullable String obstacle;
    }

    private interface Step {
        void run() throws TException;
    }

    private interface FieldReader {
        void read(TField field) throws TException;
    }

    private final TProtocol thrift;

    /** Without them, Parquet leaves the meaning of bounds undefined. */
    private boolean hasColumnOrders;

    private RawFooter(byte[] footer) throws TException {
        thrift = new TCompactProtocol(
                new TIOStreamTransport(new ByteArrayInputStream(footer)), footer.length, footer.length);
        fields(field -> {
            switch (field.id) {
                case 2 -> elements(this::schemaElement);
                case 4 -> elements(this::rowGroup);
                case 5 -> elements(this::keyValue);
                case 6 -> createdBy = thrift.readString();
                case 7 -> {
                    hasColumnOrders = true;
                    skip(field);
                }
                default -> skip(field);
            }
        });
    }

    /** Reads a file, which refusals call by {@code name}. */
    public static RawFooter of(Path path, String name) {
        try {
            return new RawFooter(bytesOf(path));
        } catch (FileNotFoundException e) {
            // The fault may be this machine's alone, so another worker should try.
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "Cannot open " + e.getMessage() + ". 'ledgerline verify --data' lists a table's missing files.",
                    e);
        } catch (IOException | TException | RuntimeException e) {
            // Thrift does not check every length that it reads.
            throw unreadable(name, e);
        }
    }

    public static LedgerlineException unreadable(String name, Exception cause) {
        return new LedgerlineException(
                ErrorCode.BAD_REQUEST, name + " cannot be read as Parquet (" + cause + "). Is it cut short?", cause);
    }

    public ParquetFile.Layout layout() {
        Origin origin = Origin.of(createdBy, metadata, hasOnlyDeprecatedBounds || !hasColumnOrders);
        boolean doubtsNulls = hasBoundedNulls || (hasGroupOfNulls && !hasBounds && Origin.miscountsNulls(createdBy));
        return new ParquetFile.Layout(
                schema,
                origin,
                doubtsNulls && !origin.hasReliableStatistics(),
                Meaning.notedIn(metadata),
                unknownAnnotations,
                obstacle);
    }

    /** The bytes that end a file after a footer of this length. */
    static byte[] trailer(int length) {
        return ByteBuffer.allocate(TRAILER_BYTES)
                .putInt(Integer.reverseBytes(length))
                .putInt(MAGIC)
                .array();
    }

    static byte[] bytesOf(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            long end = file.length() - TRAILER_BYTES;
            ByteBuffer trailer = ByteBuffer.wrap(read(file, Math.max(0, end), TRAILER_BYTES));
            int length = Integer.reverseBytes(trailer.getInt());
            if (trailer.getInt() != MAGIC || length < 0 || length > end) {
                throw new IOException("It does not end as a Parquet file does");
            }
            return read(file, end - length, length);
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
        if (element.isSetLogicalType() && !element.getLogicalType().isSet()) {
            // Such a one can be neither compared nor written.
            element.unsetLogicalType();
            unknownAnnotations.add(element);
        }
        schema.add(element);
    }

    private void keyValue() throws TException {
        KeyValue entry = new KeyValue();
        entry.read(thrift);
        metadata.put(entry.getKey(), Objects.requireNonNullElse(entry.getValue(), ""));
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
                case 1, 2 -> {
                    chunk.hasDeprecatedBounds = true;
                    skip(field);
                }
                case 3 -> chunk.nulls = thrift.readI64();
                case 5 -> chunk.maximum = thrift.readBinary();
                case 6 -> chunk.minimum = thrift.readBinary();
                case 9 -> chunk.nans = thrift.readI64();
                default -> skip(field);
            }
        });
        Step column = () -> fields(field -> {
            switch (field.id) {
                case 1 -> chunk.isFixed = thrift.readI32() == Type.FIXED_LEN_BYTE_ARRAY.getValue();
                case 2 -> elements(() -> encoding(chunk));
                case 3 -> elements(() -> pathStep(chunk));
                case 5 -> chunk.values = thrift.readI64();
                case 12 -> statistics.run();
                default -> skip(field);
            }
        });
        onlyField(3, column);
        hasOnlyDeprecatedBounds |= chunk.hasDeprecatedBounds && chunk.minimum == null;
        boolean isBounded = chunk.minimum != null || chunk.maximum != null;
        boolean isOfNulls = chunk.nulls != null && chunk.values > 0 && chunk.nulls == chunk.values;
        hasBounds |= isBounded;
        hasGroupOfNulls |= isOfNulls;
        hasBoundedNulls |= isBounded && isOfNulls;
        return chunk;
    }

    private void encoding(Chunk chunk) throws TException {
        Encoding encoding = Encoding.findByValue(thrift.readI32());
        if (encoding == null || (encoding == Encoding.BYTE_STREAM_SPLIT && chunk.isFixed)) {
            chunk.obstacle = encoding == null ? "an encoding newer than this release" : "the encoding " + encoding;
        }
    }

    private void pathStep(Chunk chunk) throws TException {
        String name = thrift.readString();
        if (obstacle == null && chunk.obstacle != null) {
            obstacle = "the column '%s' has %s, which cannot be read for its type.".formatted(name, chunk.obstacle);
        }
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
