package dev.ledgerline.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Walks the structures of a footer, and allocates no more than its limits whatever a damaged one asks for. */
final class Thrift extends TCompactProtocol {
    static final int DEEPEST = 200;

    private static final int LONGEST_LIST = 1 << 20;

    /** Thrift's own name for it is not in Parquet's copy. */
    private static final byte STOP_TYPE = 0;

    static {
        TProtocolUtil.setMaxSkipDepth(DEEPEST);
    }

    private final InputStream in;
    private final int length;
    private final int longestValueBytes;

    interface FieldReader {
        void read(TField field) throws TException;
    }

    interface ElementReader {
        void read(int index) throws TException;
    }

    /** @param in has {@code length} bytes, and knows exactly how many are {@code available} */
    Thrift(InputStream in, int length, int longestValueBytes) throws TException {
        super(new TIOStreamTransport(in), Math.min(length, longestValueBytes), Math.min(length, LONGEST_LIST));
        this.in = in;
        this.length = length;
        this.longestValueBytes = longestValueBytes;
    }

    void fields(FieldReader reader) throws TException {
        readStructBegin();
        for (TField field = readFieldBegin(); field.type != STOP_TYPE; field = readFieldBegin()) {
            reader.read(field);
        }
        readStructEnd();
    }

    void elements(ElementReader reader) throws TException {
        for (int index = 0, size = readListBegin().size; index < size; index++) {
            reader.read(index);
        }
    }

    void skip(TField field) throws TException {
        TProtocolUtil.skip(this, field.type);
    }

    int position() throws TException {
        try {
            return length - in.available();
        } catch (IOException e) {
            throw new TException(e);
        }
    }

    /** A longer value than the limit counts as absent. Thrift applies its own limit only to texts. */
    @Override
    public @Nullable ByteBuffer readBinary() throws TException {
        int bytes = readLength();
        try {
            if (bytes < 0 || bytes > in.available()) {
                throw new TException("A value is longer than what holds it");
            } else if (bytes > longestValueBytes) {
                in.skipNBytes(bytes);
                return null;
            }
            return ByteBuffer.wrap(in.readNBytes(bytes));
        } catch (IOException e) {
            throw new TException(e);
        }
    }

    /** It is stored like an integer, but without the zigzag. */
    private int readLength() throws TException {
        int zigzagged = readI32();
        return (zigzagged << 1) ^ (zigzagged >> 31);
    }

    /** A text may hold a writer's whole schema. */
    String startOfText(int longestBytes) throws TException {
        int bytes = readLength();
        try {
            byte[] start = in.readNBytes(Math.min(bytes, longestBytes));
            in.skipNBytes((long) bytes - start.length);
            return new String(start, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new TException(e);
        }
    }
}
