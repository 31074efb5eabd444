package dev.ledgerline.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.run.codec.LittleEndian;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/**
 * Walks one footer by the field numbers of {@code parquet.thrift}, and hands its chunks over one at a time. Parquet's own
 * reader would keep every row group, and allocate whatever a damaged footer asks for.
 */
final class FooterParser {
    /** Holds most footers whole, so that they cost one request. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    private static final int LONGEST_KEPT_TEXT = 256;

    private final String name;
    private final Limits limits;
    private final Thrift thrift;
    private final Predicate<String> columns;
    private final Consumer<StoredChunk> chunks;
    private final List<SchemaElement> schema = new ArrayList<>();
    private final Set<SchemaElement> unknownAnnotations = new HashSet<>();
    private final Map<String, String> metadata = new HashMap<>();

    /** By their places in a row group. */
    private final List<Leaf> leaves = new ArrayList<>();

    /** The places of the leaves with a chunk that is said to hold only nulls. */
    private final BitSet ofNulls = new BitSet();

    /** The places of those where such a chunk has bounds all the same. */
    private final BitSet boundedNulls = new BitSet();

    /** The places of the leaves that may hold a value which is no byte, and no short. */
    private final BitSet beyondBytes = new BitSet();

    private final BitSet beyondShorts = new BitSet();

    private String createdBy = "";
    private long records = -1;
    private long rowsInGroups;
    private boolean hasBounds;
    private boolean hasOnlyDeprecatedBounds;
    private boolean hasColumnOrders;
    private @Nullable String obstacle;

    /**
     * Bounds the memory.
     *
     * @param schemaBytes a longer schema is refused
     * @param valueBytes of a bound, or of the schema that a writer has left in the metadata
     */
    record Limits(int schemaBytes, int valueBytes) {
        static final Limits NONE = new Limits(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** @param scalar null unless its chunks are wanted */
    private record Leaf(
            List<String> path,
            Type type,
            int levels,
            int definedLevel,
            @Nullable StoredScalar scalar) {
        /** Readers skip row groups by no leaf in a list or a map. */
        boolean isFilterable() {
            return levels == 1;
        }
    }

    private FooterParser(
            String name, Limits limits, Thrift thrift, Predicate<String> columns, Consumer<StoredChunk> chunks) {
        this.name = name;
        this.limits = limits;
        this.thrift = thrift;
        this.columns = columns;
        this.chunks = chunks;
    }

    /** @param columns chooses, by their names in the file, the columns whose chunks are handed over */
    static FooterParser parse(FileBytes file, Limits limits, Predicate<String> columns, Consumer<StoredChunk> chunks)
            throws TException {
        byte[] tail = file.tail(FIRST_READ_BYTES);
        long start = Trailer.footerStart(tail, file.size());
        if (start < 0) {
            throw new TException("It does not end as a Parquet file does");
        }
        int length = (int) (file.size() - Trailer.BYTES - start);
        int startInTail = tail.length - Trailer.BYTES - length;
        InputStream in = startInTail >= 0
                ? new ByteArrayInputStream(tail, startInTail, length)
                : new RangeStream(file, start, length);
        try {
            return new FooterParser(file.name(), limits, new Thrift(in, length, limits.valueBytes), columns, chunks)
                    .walk();
        } catch (LedgerlineException e) {
            throw e;
        } catch (RuntimeException unchecked) {
            // Thrift does not check every length that it reads.
            throw new TException(unchecked);
        }
    }

    /** For those who judge how other engines read the file. They know when the deprecated bounds can be used. */
    StoredFooter footer() {
        Set<String> doubted =
                filterable(doubtedNulls()).map(leaf -> leaf.path.get(0)).collect(Collectors.toSet());
        Origin origin = Origin.of(createdBy, metadata, false);
        return new StoredFooter(
                schema,
                records,
                origin,
                doubted,
                nullDictionaries(),
                origin.hasReliableStatistics() ? narrowIntegers() : Map.of());
    }

    /** For those who read the file with DuckDB. Without column orders, the meaning of bounds is undefined. */
    ParquetFile.Layout layout() {
        Origin origin = Origin.of(createdBy, metadata, hasOnlyDeprecatedBounds || !hasColumnOrders);
        boolean doubtsNulls = !doubtedNulls().isEmpty() && !origin.hasReliableStatistics();
        return new ParquetFile.Layout(
                schema, origin, doubtsNulls, Meaning.notedIn(metadata), unknownAnnotations, obstacle);
    }

    /** Some writers state another total. */
    long rowsInGroups() {
        return rowsInGroups;
    }

    private Map<Integer, Primitive> narrowIntegers() {
        Map<Integer, Primitive> narrow = new HashMap<>();
        for (int place = beyondShorts.nextClearBit(0);
                place < leaves.size();
                place = beyondShorts.nextClearBit(place + 1)) {
            if (leaves.get(place).type == Type.INT32) {
                narrow.put(place, beyondBytes.get(place) ? Primitive.SHORT : Primitive.BYTE);
            }
        }
        return narrow;
    }

    private void noteWidth(int place, byte @Nullable [] bound) {
        int value = bound == null || bound.length != Integer.BYTES ? Integer.MAX_VALUE : LittleEndian.getInt(bound, 0);
        beyondBytes.set(place, beyondBytes.get(place) || value != (byte) value);
        beyondShorts.set(place, beyondShorts.get(place) || value != (short) value);
    }

    private BitSet doubtedNulls() {
        return !hasBounds && Origin.miscountsNulls(createdBy) ? ofNulls : boundedNulls;
    }

    /** Arrow reads only texts and bytes as dictionaries. Under a schema that is too long to hold, any may be one. */
    private List<List<String>> nullDictionaries() {
        String arrow = metadata.get(ArrowSchema.KEY);
        List<List<String>> paths = filterable(ofNulls)
                .filter(leaf -> leaf.type == Type.BYTE_ARRAY)
                .map(Leaf::path)
                .toList();
        if (arrow == null || paths.isEmpty()) {
            return List.of();
        }
        return arrow.length() < limits.valueBytes
                ? ArrowSchema.dictionariesAmong(paths, arrow.getBytes(US_ASCII))
                : paths;
    }

    private Stream<Leaf> filterable(BitSet places) {
        return places.stream().mapToObj(leaves::get).filter(Leaf::isFilterable);
    }

    private FooterParser walk() throws TException {
        thrift.fields(field -> {
            hasColumnOrders |= field.id == 7;
            switch (field.id) {
                case 2 -> {
                    thrift.readListBegin();
                    children(element(), List.of(), 0, 0);
                }
                case 3 -> records = thrift.readI64();
                case 4 -> thrift.elements(index -> rowGroup());
                case 5 -> thrift.elements(index -> keyValue());
                case 6 -> createdBy = thrift.startOfText(LONGEST_KEPT_TEXT);
                default -> thrift.skip(field);
            }
        });
        if (schema.isEmpty() || records < 0) {
            throw new TException("The footer lacks its schema or its number of rows");
        }
        return this;
    }

    private void children(SchemaElement parent, List<String> parentPath, int levelsAbove, int definedAbove)
            throws TException {
        if (parentPath.size() >= Thrift.DEEPEST) {
            throw new TException("The schema is nested too deeply");
        }
        for (int left = parent.getNum_children(); left > 0; left--) {
            SchemaElement element = element();
            List<String> path = new ArrayList<>(parentPath);
            path.add(element.getName());
            int levels = Math.max(levelsAbove, levelsOf(element));
            int defined = definedAbove + Math.min(1, levelsOf(element));
            if (element.isSetType() && element.getNum_children() == 0) {
                StoredScalar scalar = columns.test(path.get(0)) ? StoredScalar.of(element) : null;
                leaves.add(new Leaf(List.copyOf(path), element.getType(), levels, defined, scalar));
            }
            children(element, path, levels, defined);
        }
    }

    private SchemaElement element() throws TException {
        if (thrift.position() > limits.schemaBytes) {
            throw LedgerlineException.tooLarge(name + " has a Parquet schema of over " + (limits.schemaBytes >> 10)
                    + " KiB, which cannot be checked here. Read this table with Ledgerline's Spark connector.");
        }
        SchemaElement element = new SchemaElement();
        element.read(thrift);
        if (element.isSetLogicalType() && !element.getLogicalType().isSet()) {
            // One that is newer than this reader can be neither compared nor written.
            element.unsetLogicalType();
            unknownAnnotations.add(element);
        }
        schema.add(element);
        return element;
    }

    private static int levelsOf(SchemaElement element) {
        FieldRepetitionType repetition = element.getRepetition_type();
        return repetition == FieldRepetitionType.REPEATED ? 2 : repetition == FieldRepetitionType.OPTIONAL ? 1 : 0;
    }

    private void rowGroup() throws TException {
        thrift.fields(field -> {
            switch (field.id) {
                case 1 -> thrift.elements(place -> chunk(place, new ChunkParser(thrift)));
                case 3 -> rowsInGroups += thrift.readI64();
                default -> thrift.skip(field);
            }
        });
    }

    private void chunk(int place, ChunkParser parsed) {
        if (place >= leaves.size()) {
            return;
        }
        Leaf leaf = leaves.get(place);
        ColumnMetaData chunk = parsed.chunk();
        Statistics statistics = chunk.getStatistics();
        hasBounds |= StoredChunk.hasBounds(chunk);
        hasOnlyDeprecatedBounds |=
                statistics != null && (statistics.isSetMin() || statistics.isSetMax()) && !statistics.isSetMin_value();
        if (StoredChunk.countsOnlyNulls(chunk)) {
            ofNulls.set(place);
            if (StoredChunk.hasBounds(chunk)) {
                boundedNulls.set(place);
            }
        } else if (leaf.type == Type.INT32 && (StoredChunk.hasBounds(chunk) || !parsed.holdsNoValue())) {
            noteWidth(place, statistics == null ? null : statistics.getMin_value());
            noteWidth(place, statistics == null ? null : statistics.getMax_value());
        }
        if (obstacle == null && parsed.obstacle() != null) {
            obstacle = "the column '%s' has %s, which cannot be read for its type."
                    .formatted(leaf.path.get(0), parsed.obstacle());
        }
        if (leaf.scalar != null) {
            chunk.setType(leaf.type).setPath_in_schema(leaf.path);
            chunks.accept(new StoredChunk(leaf.scalar, leaf.levels, leaf.definedLevel, chunk, parsed.nans()));
        }
    }

    private void keyValue() throws TException {
        String[] entry = {"", ""};
        thrift.fields(field -> {
            switch (field.id) {
                case 1 -> entry[0] = thrift.startOfText(LONGEST_KEPT_TEXT);
                case 2 -> entry[1] = thrift.startOfText(keptBytesOf(entry[0]));
                default -> thrift.skip(field);
            }
        });
        if (keptBytesOf(entry[0]) > 0) {
            metadata.put(entry[0], entry[1]);
        }
    }

    /** A reader with limits needs a writer's schema only to find {@link #nullDictionaries}. */
    private int keptBytesOf(String key) {
        boolean isArrow = key.equals(ArrowSchema.KEY);
        if (limits.equals(Limits.NONE) ? isArrow || key.equals(SparkSchema.KEY) : isArrow && !ofNulls.isEmpty()) {
            return limits.valueBytes;
        }
        return Origin.KEYS.contains(key) ? LONGEST_KEPT_TEXT : 0;
    }
}
