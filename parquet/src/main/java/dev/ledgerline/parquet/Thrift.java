package dev.ledgerline.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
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

    /** A text may hold a writer's whole schema. Its length is stored like an integer, but without the zigzag. */
    String startOfText(int longestBytes) throws TException {
        int zigzagged = readI32();
        int bytes = (zigzagged << 1) ^ (zigzagged >> 31);
        try {
            byte[] start = in.readNBytes(Math.min(bytes, longestBytes));
            in.skipNBytes((long) bytes - start.length);
            return new String(start, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new TException(e);
        }
    }
}
