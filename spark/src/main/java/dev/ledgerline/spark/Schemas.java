package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.CharType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.OptionConverters;

/** Translates schemas. Ledgerline spells them as Delta Lake does, which is as Spark does. */
public final class Schemas {
    private static final String COLUMN_MAPPING = "delta.columnMapping.";

    private Schemas() {}

    public static StructType toSpark(List<Field> fields) {
        JsonNode struct = Json.mapper().valueToTree(Map.of("type", "struct", "fields", fields));
        return (StructType) DataType.fromJson(struct.toString());
    }

    public static List<Field> fields(StructType schema) {
        StructType plain = withLengthsAsMetadata(schema);
        if (plain.existsRecursively(type -> type instanceof StringType text && !text.isUTF8BinaryCollation())) {
            throw LedgerlineException.badRequest(
                    "Ledgerline orders strings by their bytes, so a column cannot have a collation.");
        }
        JsonNode struct = Json.readRequest(plain.json().getBytes(UTF_8), JsonNode.class);
        // A query's columns carry the storage names of their sources, which two of them may share.
        for (JsonNode metadata : struct.findValues("metadata")) {
            ((ObjectNode) metadata).properties().removeIf(entry -> entry.getKey()
                    .startsWith(COLUMN_MAPPING));
        }
        return List.of(Json.readRequest(Json.toBytes(struct.path("fields")), Field[].class));
    }

    public static boolean differInCommentsAtMost(List<Field> fields, StructType schema) {
        JsonNode struct = Json.readRequest(schema.json().getBytes(UTF_8), JsonNode.class);
        List<Field> others = List.of(Json.readRequest(Json.toBytes(struct.path("fields")), Field[].class));
        return toSpark(Comments.without(fields)).equals(toSpark(Comments.without(others)));
    }

    /** By the default settings, since a session's can have Spark keep CHAR and VARCHAR as types. */
    private static StructType withLengthsAsMetadata(StructType schema) {
        return SQLConf.withExistingConf(
                new SQLConf(), () -> CharVarcharUtils.replaceCharVarcharWithStringInSchema(schema));
    }

    /** Spark ignores a CHAR's padding in comparisons and other engines do not, so each would miss the other's rows. */
    static void requireUnpadded(StructType newColumns) {
        for (StructField column : withLengthsAsMetadata(newColumns).fields()) {
            if (isPadded(column)) {
                throw LedgerlineException.badRequest(
                        "The column '" + column.name() + "' cannot be a CHAR(n), whose padding"
                                + " only Spark ignores. Make it a STRING or a VARCHAR(n), and take padding off with rtrim.");
            }
        }
    }

    /** Whether the column is, or holds, a CHAR(n). */
    public static boolean isPadded(StructField column) {
        return CharVarcharUtils.getRawType(column.metadata())
                .exists(type -> type.existsRecursively(CharType.class::isInstance));
    }

    /** The n of a CHAR(n) column. */
    public static Optional<Integer> charLength(StructField column) {
        return OptionConverters.toJava(CharVarcharUtils.getRawType(column.metadata()))
                .map(type -> type instanceof CharType padded ? padded.length() : null);
    }

    public static StructType select(StructType schema, List<String> names) {
        return new StructType(names.stream().map(schema::apply).toArray(StructField[]::new));
    }

    public static StructType without(StructType schema, Collection<String> names) {
        return select(
                schema,
                Stream.of(schema.fieldNames())
                        .filter(name -> !names.contains(name))
                        .toList());
    }

    /** The name that a field has in Parquet files, which differs in a table imported with column mapping. */
    static String physicalName(StructField field) {
        return field.metadata().contains(Field.PHYSICAL_NAME_KEY)
                ? field.metadata().getString(Field.PHYSICAL_NAME_KEY)
                : field.name();
    }

    /** {@code part}, which is {@code whole} with some fields pruned, under the names that Parquet files use. */
    public static StructType physical(StructType part, StructType whole) {
        StructType renamed = new StructType();
        for (StructField field : part.fields()) {
            StructField known = whole.apply(field.name());
            renamed = renamed.add(
                    physicalName(known), physicalType(field.dataType(), known.dataType()), field.nullable());
        }
        return renamed;
    }

    private static DataType physicalType(DataType part, DataType whole) {
        if (part instanceof StructType struct) {
            return physical(struct, (StructType) whole);
        }
        if (part instanceof ArrayType array) {
            return new ArrayType(
                    physicalType(array.elementType(), ((ArrayType) whole).elementType()), array.containsNull());
        }
        if (part instanceof MapType map) {
            MapType known = (MapType) whole;
            return new MapType(
                    physicalType(map.keyType(), known.keyType()),
                    physicalType(map.valueType(), known.valueType()),
                    map.valueContainsNull());
        }
        return part;
    }
}
