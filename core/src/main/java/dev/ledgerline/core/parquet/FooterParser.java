package dev.ledgerline.core.parquet;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.SchemaElement;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Walks one footer by the field numbers of {@code parquet.thrift}, in bounded memory. Parquet's own reader would keep
 * every row group, and allocate whatever a damaged footer asks for.
 */
final class FooterParser {
    private static final int LONGEST_BOUND_BYTES = 1 << 20;
    private static final int LONGEST_KEPT_TEXT = 256;
    private static final int DEEPEST = 200;

    /** Thrift's own name for it is not in Parquet's copy. */
    private static final byte STOP_TYPE = 0;

    static {
        TProtocolUtil.setMaxSkipDepth(DEEPEST);
    }

    private final String name;
    private final InputStream in;
    private final int length;
    private final int schemaBytes;
    private final TProtocol thrift;
    private final List<SchemaElement> schema = new ArrayList<>();
    private final Map<String, String> metadata = new HashMap<>();

    private FooterParser(String name, InputStream in, int schemaBytes) throws IOException, TException {
        this.name = name;
        this.in = in;
        this.schemaBytes = schemaBytes;
        length = in.available();
        thrift = new TCompactProtocol(new TIOStreamTransport(in), Math.min(length, LONGEST_BOUND_BYTES), length);
    }

    /** @param in knows exactly how much it has {@code available} */
    static StoredFooter parse(String name, InputStream in, int schemaBytes) throws TException {
        try {
            return new FooterParser(name, in, schemaBytes).footer();
        } catch (LedgerlineException e) {
            throw e;
        } catch (IOException | RuntimeException unchecked) {
            // Thrift does not check every length that it reads.
            throw new TException(unchecked);
        }
    }

    private StoredFooter footer() throws IOException, TException {
        long records = -1;
        String createdBy = "";
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            switch (field.id) {
                case 2 -> {
                    thrift.readListBegin();
                    node(0);
                }
                case 3 -> records = thrift.readI64();
                case 5 -> {
                    for (int left = thrift.readListBegin().size; left > 0; left--) {
                        keyValue();
                    }
                }
                case 6 -> createdBy = startOfText();
                default -> TProtocolUtil.skip(thrift, field.type);
            }
        }
        if (schema.isEmpty() || records < 0) {
            throw new TException("The footer lacks its schema or its number of rows.");
        }
        // Engines know for themselves when the deprecated bounds can be used.
        return new StoredFooter(schema, records, Origin.of(createdBy, metadata, false));
    }

    private void node(int depth) throws IOException, TException {
        if (depth > DEEPEST) {
            throw new TException("The schema is nested too deeply.");
        }
        if (length - in.available() > schemaBytes) {
            throw LedgerlineException.tooLarge(name + " has a Parquet schema of over " + (schemaBytes >> 10)
                    + " KiB, which cannot be checked here." + " Read this table with Ledgerline's Spark connector.");
        }
        SchemaElement element = new SchemaElement();
        element.read(thrift);
        schema.add(element);
        for (int left = element.getNum_children(); left > 0; left--) {
            node(depth + 1);
        }
    }

    private void keyValue() throws IOException, TException {
        String key = "";
        String value = "";
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            switch (field.id) {
                case 1 -> key = startOfText();
                case 2 -> value = startOfText();
                default -> TProtocolUtil.skip(thrift, field.type);
            }
        }
        thrift.readStructEnd();
        if (Origin.KEYS.contains(key)) {
            metadata.put(key, value);
        }
    }

    /** A text may hold a writer's whole schema. Its length is stored like an integer, but without the zigzag. */
    private String startOfText() throws IOException, TException {
        int zigzagged = thrift.readI32();
        int bytes = (zigzagged << 1) ^ (zigzagged >> 31);
        byte[] start = in.readNBytes(Math.min(bytes, LONGEST_KEPT_TEXT));
        in.skipNBytes((long) bytes - start.length);
        return new String(start, StandardCharsets.UTF_8);
    }
}
