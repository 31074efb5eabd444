package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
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
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/**
 * The start of a Parquet footer, without the row groups after it. Parquet's own reader would allocate whatever a damaged
 * footer asks for, so this one takes the elements one by one.
 */
record Footer(FileColumn schema, long records) {
    /** Holds most footers whole, so that they cost one request. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    private static final int LONGEST_SCHEMA_BYTES = 256 << 10;
    private static final int DEEPEST = 200;
    private static final int TRAILER_BYTES = 8;
    private static final ByteBuffer MAGIC = ByteBuffer.wrap("PAR1".getBytes(StandardCharsets.US_ASCII));
    private static final short SCHEMA_FIELD = 2;
    private static final short RECORDS_FIELD = 3;

    /** Thrift's own names for these are not in Parquet's copy of it. */
    private static final byte STOP_TYPE = 0;

    private static final byte LONG_TYPE = 10;
    private static final byte LIST_TYPE = 15;

    static {
        TProtocolUtil.setMaxSkipDepth(DEEPEST);
    }

    /**
     * Null if the file is absent or is no Parquet, which every client finds out for itself.
     *
     * @param statedSize saves a request when it is right. Clients do not all rely on it, so it may be wrong
     */
    static @Nullable Footer of(Store store, String name, long statedSize) {
        try {
            Footer footer = endingAt(store, name, statedSize);
            long size = footer == null ? store.size(name) : statedSize;
            return size == statedSize ? footer : endingAt(store, name, size);
        } finally {
            store.distrust(name);
        }
    }

    private static @Nullable Footer endingAt(Store store, String name, long size) {
        if (size < TRAILER_BYTES) {
            return null;
        }
        try {
            byte[] tail = new byte[(int) Math.min(size, FIRST_READ_BYTES)];
            store.read(name, size - tail.length, tail, 0, tail.length);
            int end = tail.length - TRAILER_BYTES;
            int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
            if (!MAGIC.equals(ByteBuffer.wrap(tail, end + 4, 4)) || length < 0 || length > size - TRAILER_BYTES) {
                return null;
            }
            return length <= end
                    ? parse(new ByteArrayInputStream(tail, end - length, length))
                    : ofLongFooter(store, name, size - TRAILER_BYTES - length, length);
        } catch (CorruptException | TException absentOrDamaged) {
            return null;
        }
    }

    private static Footer ofLongFooter(Store store, String name, long offset, int length) throws TException {
        byte[] start = new byte[Math.min(length, LONGEST_SCHEMA_BYTES)];
        store.read(name, offset, start, 0, start.length);
        try {
            return parse(new ByteArrayInputStream(start));
        } catch (TTransportException cutOff) {
            if (start.length == length) {
                throw cutOff;
            }
            throw LedgerlineException.tooLarge(name + " has a Parquet schema of over 256 KiB, which the Iceberg catalog"
                    + " cannot check. Read this table with Ledgerline's Spark connector.");
        }
    }

    private static Footer parse(ByteArrayInputStream footer) throws TException {
        int bytes = footer.available();
        try {
            return read(new TCompactProtocol(new TIOStreamTransport(footer), bytes, bytes));
        } catch (RuntimeException unchecked) {
            // Thrift does not check every length that it reads.
            throw new TException(unchecked);
        }
    }

    private static Footer read(TProtocol thrift) throws TException {
        FileColumn schema = null;
        long records = -1;
        thrift.readStructBegin();
        while (schema == null || records < 0) {
            TField field = thrift.readFieldBegin();
            if (field.type == STOP_TYPE) {
                throw new TException("The footer lacks its schema or its number of rows.");
            } else if (field.id == SCHEMA_FIELD && field.type == LIST_TYPE) {
                thrift.readListBegin();
                schema = node(thrift, 0);
            } else if (field.id == RECORDS_FIELD && field.type == LONG_TYPE) {
                records = thrift.readI64();
            } else {
                TProtocolUtil.skip(thrift, field.type);
            }
        }
        return new Footer(schema, records);
    }

    private static FileColumn node(TProtocol thrift, int depth) throws TException {
        if (depth > DEEPEST) {
            throw new TException("The schema is nested too deeply.");
        }
        SchemaElement element = new SchemaElement();
        element.read(thrift);
        List<FileColumn> children = new ArrayList<>();
        while (children.size() < element.getNum_children()) {
            children.add(node(thrift, depth + 1));
        }
        return new FileColumn(element.getName(), element.isSetField_id() ? element.getField_id() : null, children);
    }
}
