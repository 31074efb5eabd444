package dev.ledgerline.api.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Visits every field of a schema, however deep, since column mapping applies to all of them. */
public final class Fields {
    private Fields() {}

    /** Changes each field, after the fields inside it. */
    public static List<Field> map(List<Field> fields, UnaryOperator<Field> change) {
        List<Field> changed = new ArrayList<>();
        for (Field field : fields) {
            changed.add(change.apply(
                    new Field(field.name(), map(field.type(), change), field.nullable(), field.metadata())));
        }
        return changed;
    }

    /** Each field, after the fields inside it. */
    public static List<Field> all(List<Field> fields) {
        List<Field> all = new ArrayList<>();
        map(fields, field -> {
            all.add(field);
            return field;
        });
        return all;
    }

    public static DataType map(DataType type, UnaryOperator<Field> change) {
        if (type instanceof DataType.Struct struct) {
            return new DataType.Struct(map(struct.fields(), change));
        }
        if (type instanceof DataType.Array array) {
            return new DataType.Array(map(array.elementType(), change), array.containsNull());
        }
        if (type instanceof DataType.Map map) {
            return new DataType.Map(map(map.keyType(), change), map(map.valueType(), change), map.valueContainsNull());
        }
        return type;
    }

    /** The fields of a leaf's path, from its column down. */
    public static List<Field> along(List<Field> columns, Leaf leaf) {
        List<Field> along = new ArrayList<>();
        List<Field> siblings = columns;
        for (String name : leaf.path()) {
            Field field = siblings.stream()
                    .filter(each -> each.name().equals(name))
                    .findFirst()
                    .orElseThrow();
            along.add(field);
            siblings = field.type() instanceof DataType.Struct struct ? struct.fields() : List.of();
        }
        return along;
    }

    /** The greatest {@link Field#mappingId}, which is 0 without column mapping. */
    public static int greatestMappingId(List<Field> fields) {
        return all(fields).stream().mapToInt(Field::mappingId).max().orElse(0);
    }
}
