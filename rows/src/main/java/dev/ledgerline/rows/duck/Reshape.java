package dev.ledgerline.rows.duck;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiPredicate;

/**
 * Writes the SQL that turns a value of one type into another, through any nesting, and that refuses a null where the
 * target allows none. DuckDB's own cast would drop unknown fields of a struct and round numbers.
 */
public final class Reshape {
    /** Changes only the names of struct fields. */
    public static final Reshape RENAME = new Reshape(Matching.BY_POSITION, (value, from, to, column) -> value);

    private enum Matching {
        BY_POSITION,
        BY_NAME,
        SELECTING,
        EACH_SCALAR
    }

    private final Matching matching;
    private final Scalars scalars;

    /** Converts a value between two different scalar types. */
    @FunctionalInterface
    public interface Scalars {
        String convert(String value, DataType from, DataType to, String column);
    }

    private Reshape(Matching matching, Scalars scalars) {
        this.matching = matching;
        this.scalars = scalars;
    }

    /** Matches struct fields by name, in any letter case. A missing one is null, and an unknown one is refused. */
    public static Reshape byName(Scalars scalars) {
        return new Reshape(Matching.BY_NAME, scalars);
    }

    /** Like {@link #byName}, but an unknown field is left out. */
    public static Reshape selecting(Scalars scalars) {
        return new Reshape(Matching.SELECTING, scalars);
    }

    /** Between a type and itself, converts every scalar, depth first. */
    public static Reshape eachScalar(Scalars scalars) {
        return new Reshape(Matching.EACH_SCALAR, scalars);
    }

    /** Says where two types differ, other than by fields that one of them lacks. */
    public static List<String> differences(DataType from, DataType to, String column) {
        return differences(from, to, column, (one, other) -> false);
    }

    /** The same, but for the pairs of scalar types that are {@code accepted}. */
    public static List<String> differences(
            DataType from, DataType to, String column, BiPredicate<DataType, DataType> accepted) {
        List<String> differences = new ArrayList<>();
        Scalars note = (value, one, other, path) -> {
            if (!accepted.test(one, other)) {
                differences.add("the column '%s' is a %s, but the table's is a %s".formatted(path, one, other));
            }
            return value;
        };
        selecting(note).value("", from, to, column);
        return differences;
    }

    /** Converts {@code value} for the column {@code to}. */
    public String column(String value, DataType from, Field to) {
        return convert(value, from, to.type(), to.nullable(), to.name(), 0);
    }

    /** Converts {@code value}, which belongs to the named column and may be null. */
    public String value(String value, DataType from, DataType to, String column) {
        return convert(value, from, to, true, column, 0);
    }

    private String convert(String value, DataType from, DataType to, boolean nullable, String column, int depth) {
        boolean stays = matching != Matching.EACH_SCALAR && Types.plain(from).equals(to);
        String converted = stays ? value : convertPresent(value, from, to, column, depth);
        return nullable
                ? converted
                : "coalesce(%s, %s)".formatted(converted, Sql.refusal("The column '" + column + "' may not be null."));
    }

    private String convertPresent(String value, DataType from, DataType to, String column, int depth) {
        String item = "item$" + depth;
        if (from instanceof DataType.Struct source && to instanceof DataType.Struct target) {
            return "CASE WHEN %s IS NOT NULL THEN %s END"
                    .formatted(value, struct(value, source.fields(), target.fields(), column, depth));
        }
        if (from instanceof DataType.Array source && to instanceof DataType.Array target) {
            String element =
                    convert(item, source.elementType(), target.elementType(), target.containsNull(), column, depth + 1);
            return "list_transform(%s, lambda %s: %s)".formatted(value, item, element);
        }
        if (from instanceof DataType.Map source && to instanceof DataType.Map target) {
            String key = convert(member(item, "key"), source.keyType(), target.keyType(), true, column, depth + 1);
            String held = convert(
                    member(item, "value"),
                    source.valueType(),
                    target.valueType(),
                    target.valueContainsNull(),
                    column,
                    depth + 1);
            return "map_from_entries(list_transform(map_entries(%s), lambda %s: {'key': %s, 'value': %s}))"
                    .formatted(value, item, key, held);
        }
        return scalars.convert(value, from, to, column);
    }

    private String struct(String value, List<Field> from, List<Field> to, String column, int depth) {
        for (Field field : from) {
            if (matching == Matching.BY_NAME && named(to, field.name()).isEmpty()) {
                throw LedgerlineException.badRequest(
                        "The table's column '%s' has no field '%s'.".formatted(column, field.name()));
            }
        }
        boolean byPosition = matching == Matching.BY_POSITION || matching == Matching.EACH_SCALAR;
        StringJoiner fields = new StringJoiner(", ", "{", "}");
        for (int i = 0; i < to.size(); i++) {
            Field target = to.get(i);
            Optional<Field> source = byPosition ? Optional.of(from.get(i)) : named(from, target.name());
            String held = source.map(field -> member(value, field.name())).orElse(Sql.cast("NULL", target.type()));
            DataType type = source.orElse(target).type();
            String path = column + "." + target.name();
            fields.add(Sql.text(target.name()) + ": "
                    + convert(held, type, target.type(), target.nullable(), path, depth));
        }
        return fields.toString();
    }

    public static String member(String struct, String name) {
        return "struct_extract(" + struct + ", " + Sql.text(name) + ")";
    }

    private static Optional<Field> named(List<Field> fields, String name) {
        return fields.stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .findFirst();
    }
}
