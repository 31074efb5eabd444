package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Which stored types each Delta reader handles, among those that {@linkplain StoredTypes#misfit fit} the table's. A result
 * is the rest of a sentence that starts with the file. Immutable.
 */
final class ReadableTypes {
    private static final int INT32_DIGITS = 9;
    private static final int INT64_DIGITS = 18;

    private static final Map<DataType, Set<DataType>> POLARS_CASTS = Map.of(
            Primitive.BYTE, Set.of(Primitive.SHORT, Primitive.INTEGER, Primitive.LONG),
            Primitive.SHORT, Set.of(Primitive.INTEGER, Primitive.LONG),
            Primitive.INTEGER, Set.of(Primitive.LONG),
            Primitive.FLOAT, Set.of(Primitive.DOUBLE),
            Primitive.TIMESTAMP, Set.of(Primitive.TIMESTAMP_NTZ),
            Primitive.TIMESTAMP_NTZ, Set.of(Primitive.TIMESTAMP));

    private final List<Field> columns;

    /** Without arrays and maps, into which no reader pushes a filter. */
    private final List<Field> filterable;

    ReadableTypes(TableDefinition table) {
        columns = table.schema().stream()
                .filter(column -> !table.partitionBy().contains(column.name()))
                .toList();
        filterable = withoutCollections(columns);
    }

    /** Spark cuts a filter's decimal to the file's integer. With one that the file's bytes cannot hold, it fails. */
    Optional<String> unfitForSpark(StoredSchema file) {
        return firstOutside(
                file,
                filterable,
                (leaf, wanted) -> !(wanted instanceof DataType.Decimal decimal)
                        || leaf.form() == StoredScalar.Form.NULLS
                        || switch (leaf.element().getType()) {
                            case INT32 -> decimal.precision() <= INT32_DIGITS;
                            case INT64 -> decimal.precision() <= INT64_DIGITS;
                            default -> leaf.isDecimalInBytes();
                        });
    }

    /** delta-rs cuts a filter's time to the file's unit. */
    Optional<String> unfitForDeltaRs(StoredSchema file) {
        return firstOutside(file, filterable, (leaf, wanted) -> !leaf.isInMilliseconds());
    }

    Optional<String> unfitForPolars(StoredSchema file) {
        return firstOutside(
                file,
                columns,
                (leaf, wanted) -> !leaf.isInMilliseconds()
                        && (leaf.type().equals(wanted)
                                || POLARS_CASTS
                                        .getOrDefault(leaf.type(), Set.of())
                                        .contains(wanted)));
    }

    private static Optional<String> firstOutside(
            StoredSchema file, List<Field> fields, BiPredicate<StoredScalar, DataType> isRight) {
        return fields.stream()
                .flatMap(column -> StoredTypes.firstOutside(file, column, isRight).stream())
                .findFirst();
    }

    private static List<Field> withoutCollections(List<Field> fields) {
        return fields.stream()
                .filter(field -> field.type().isScalar() || field.type() instanceof DataType.Struct)
                .map(field -> field.type() instanceof DataType.Struct struct
                        ? field.withType(new DataType.Struct(withoutCollections(struct.fields())))
                        : field)
                .toList();
    }
}
