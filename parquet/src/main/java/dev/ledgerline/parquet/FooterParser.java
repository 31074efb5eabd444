package dev.ledgerline.parquet;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TList;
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
    private static final int LONGEST_ARROW_SCHEMA_BYTES = 1 << 20;
    private static final int LONGEST_LIST = 1 << 20;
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
    private final Set<String> columns;
    private final Consumer<StoredChunk> chunks;

    /** The leaves of the wanted columns, by their place in a row group. */
    private final Map<Integer, Leaf> wanted = new HashMap<>();

    /** The path of each leaf outside lists and maps, by its place. Readers skip row groups by no other. */
    private final Map<Integer, List<String>> filterable = new HashMap<>();

    /** The places of those with a chunk that is said to hold only nulls. */
    private final BitSet ofNulls = new BitSet();

    /** The places of the leaves of texts and bytes. Arrow reads no others as dictionaries. */
    private final BitSet ofBytes = new BitSet();

    private final Set<String> boundedNulls = new HashSet<>();
    private final List<String> path = new ArrayList<>();
    private List<List<String>> nullDictionaries = List.of();
    private boolean hasBounds;
    private int leaves;

    private record Leaf(StoredScalar scalar, int levels, int definedLevel) {}

    private FooterParser(
            String name, InputStream in, int schemaBytes, Set<String> columns, Consumer<StoredChunk> chunks)
            throws IOException, TException {
        this.columns = columns;
        this.chunks = chunks;
        this.name = name;
        this.in = in;
        this.schemaBytes = schemaBytes;
        length = in.available();
        thrift = new TCompactProtocol(
                new TIOStreamTransport(in), Math.min(length, LONGEST_BOUND_BYTES), Math.min(length, LONGEST_LIST));
    }

    /** @param in knows exactly how much it has {@code available} */
    static StoredFooter parse(
            String name, InputStream in, int schemaBytes, Set<String> columns, Consumer<StoredChunk> chunks)
            throws TException {
        try {
            return new FooterParser(name, in, schemaBytes, columns, chunks).footer();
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
                    node(0, false, 0, 0);
                }
                case 3 -> records = thrift.readI64();
                case 4 -> {
                    for (int left = thrift.readListBegin().size; left > 0; left--) {
                        rowGroup();
                    }
                }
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
        Set<String> doubted = !hasBounds && Origin.miscountsNulls(createdBy)
                ? ofNulls.stream().mapToObj(this::columnAt).collect(Collectors.toSet())
                : boundedNulls;
        // Engines know for themselves when the deprecated bounds can be used.
        return new StoredFooter(schema, records, Origin.of(createdBy, metadata, false), doubted, nullDictionaries);
    }

    private String columnAt(int place) {
        return Objects.requireNonNull(filterable.get(place)).get(0);
    }

    private void node(int depth, boolean inWantedColumn, int levelsAbove, int definedAbove)
            throws IOException, TException {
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
        boolean isWanted = inWantedColumn || (depth == 1 && columns.contains(element.getName()));
        int levels = depth == 0 ? 0 : Math.max(levelsAbove, levelsOf(element));
        int defined = depth == 0 ? 0 : definedAbove + Math.min(1, levelsOf(element));
        path.add(element.getName());
        if (element.isSetType() && element.getNum_children() == 0) {
            if (levels == 1) {
                filterable.put(leaves, List.copyOf(path.subList(1, path.size())));
                ofBytes.set(leaves, element.getType() == Type.BYTE_ARRAY);
            }
            if (isWanted) {
                wanted.put(leaves, new Leaf(StoredScalar.of(element), levels, defined));
            }
            leaves++;
        }
        for (int left = element.getNum_children(); left > 0; left--) {
            node(depth + 1, isWanted, levels, defined);
        }
        path.remove(depth);
    }

    private static int levelsOf(SchemaElement element) {
        FieldRepetitionType repetition = element.getRepetition_type();
        return repetition == FieldRepetitionType.REPEATED ? 2 : repetition == FieldRepetitionType.OPTIONAL ? 1 : 0;
    }

    private void rowGroup() throws TException {
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            if (field.id != 1) {
                TProtocolUtil.skip(thrift, field.type);
                continue;
            }
            TList list = thrift.readListBegin();
            for (int place = 0; place < list.size; place++) {
                if (wanted.containsKey(place) || filterable.containsKey(place)) {
                    columnChunk(place);
                } else {
                    TProtocolUtil.skip(thrift, list.elemType);
                }
            }
        }
        thrift.readStructEnd();
    }

    /** The generated reader would insist on fields that some writers leave out. */
    private void columnChunk(int place) throws TException {
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            if (field.id != 3) {
                TProtocolUtil.skip(thrift, field.type);
                continue;
            }
            Leaf leaf = wanted.get(place);
            ColumnMetaData chunk = new ColumnMetaData();
            if (leaf == null) {
                readCounts(chunk);
            } else {
                chunk.read(thrift);
                chunks.accept(new StoredChunk(leaf.scalar, leaf.levels, leaf.definedLevel, chunk));
            }
            hasBounds |= StoredChunk.hasBounds(chunk);
            if (filterable.containsKey(place) && StoredChunk.countsOnlyNulls(chunk)) {
                ofNulls.set(place);
                if (StoredChunk.hasBounds(chunk)) {
                    boundedNulls.add(columnAt(place));
                }
            }
        }
        thrift.readStructEnd();
    }

    private void readCounts(ColumnMetaData chunk) throws TException {
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            if (field.id == 5) {
                chunk.setNum_values(thrift.readI64());
            } else if (field.id == 12) {
                chunk.setStatistics(new Statistics()).getStatistics().read(thrift);
            } else {
                TProtocolUtil.skip(thrift, field.type);
            }
        }
        thrift.readStructEnd();
    }

    private void keyValue() throws IOException, TException {
        String key = "";
        String value = "";
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != STOP_TYPE; field = thrift.readFieldBegin()) {
            switch (field.id) {
                case 1 -> key = startOfText();
                case 2 -> {
                    if (key.equals(ArrowSchema.KEY) && ofNulls.intersects(ofBytes)) {
                        findNullDictionaries();
                    } else {
                        value = startOfText();
                    }
                }
                default -> TProtocolUtil.skip(thrift, field.type);
            }
        }
        thrift.readStructEnd();
        if (Origin.KEYS.contains(key)) {
            metadata.put(key, value);
        }
    }

    /** Under a schema that is too long to hold, any of them may be one. */
    private void findNullDictionaries() throws IOException, TException {
        List<List<String>> paths =
                ofNulls.stream().filter(ofBytes::get).mapToObj(filterable::get).toList();
        byte[] arrow = startOfBytes(LONGEST_ARROW_SCHEMA_BYTES);
        nullDictionaries =
                arrow.length < LONGEST_ARROW_SCHEMA_BYTES ? ArrowSchema.dictionariesAmong(paths, arrow) : paths;
    }

    private String startOfText() throws IOException, TException {
        return new String(startOfBytes(LONGEST_KEPT_TEXT), StandardCharsets.UTF_8);
    }

    /** A text may hold a writer's whole schema. Its length is stored like an integer, but without the zigzag. */
    private byte[] startOfBytes(int longest) throws IOException, TException {
        int zigzagged = thrift.readI32();
        int bytes = (zigzagged << 1) ^ (zigzagged >> 31);
        byte[] start = in.readNBytes(Math.min(bytes, longest));
        in.skipNBytes((long) bytes - start.length);
        return start;
    }
}
