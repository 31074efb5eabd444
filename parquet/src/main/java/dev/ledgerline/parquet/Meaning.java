package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a leaf's numbers or bytes stand for, where Parquet has no annotation for it and the writer says so elsewhere in
 * the footer.
 *
 * @param fractionDigits for a count of time, 0 if its unit is the second and 9 if it is the nanosecond
 * @param name what messages call it
 */
public record Meaning(Kind kind, int fractionDigits, String name) {
    /** For a leaf that means what Parquet says. */
    static final Meaning AS_STORED = of(Kind.AS_STORED, "");

    /** How the stored value gives one of a table's types. */
    @SuppressWarnings("ImmutableEnumChecker") // Types and List.of are immutable, but not marked so.
    public enum Kind {
        AS_STORED(Primitive.STRING),
        /** In seconds. */
        DURATION(new DataType.Decimal(28, 9), Primitive.LONG),
        TIMESTAMP(Primitive.TIMESTAMP, Primitive.LONG),
        LOCAL_TIMESTAMP(Primitive.TIMESTAMP_NTZ, Primitive.LONG),
        DATE(Primitive.DATE, Primitive.LONG),
        SECOND_OF_DAY(Primitive.STRING, Primitive.INTEGER),
        /** Sixteen bytes, the least significant first. */
        INT128(new DataType.Decimal(38, 0), Primitive.BINARY),
        UINT128(new DataType.Decimal(38, 0), Primitive.BINARY),
        UUID(Primitive.STRING, Primitive.BINARY),
        BOOLEAN(Primitive.BOOLEAN, Primitive.BYTE),
        /** Equal stored values may mean different things in two files, and no table's type tells them apart. */
        OTHER(Primitive.STRING);

        final DataType type;

        /** A leaf of another type has an annotation of its own, which decides. */
        final List<DataType> storedAs;

        Kind(DataType type, DataType... storedAs) {
            this.type = type;
            this.storedAs = List.of(storedAs);
        }
    }

    static Meaning of(Kind kind, String name) {
        return new Meaning(kind, 0, name);
    }

    /** By a footer's metadata: those of each column's leaves, depth first, for the columns that have any. */
    public static Map<String, List<Meaning>> notedIn(Map<String, String> metadata) {
        Map<String, List<Meaning>> columns = new TreeMap<>();
        columns.putAll(SparkSchema.meanings(metadata.getOrDefault(SparkSchema.KEY, "")));
        columns.putAll(ArrowSchema.meanings(metadata.getOrDefault(ArrowSchema.KEY, "")));
        columns.values().removeIf(leaves -> leaves.stream().allMatch(AS_STORED::equals));
        return columns;
    }
}
