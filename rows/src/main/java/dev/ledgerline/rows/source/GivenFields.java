package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a field that a row leaves out from one that it sets to null. Each row of a merge's source has a mask: a text
 * with a 1 or a 0 for each of the table's {@link #paths}. Arrays and maps are given whole or not at all.
 */
public final class GivenFields {
    /** The column that holds the mask. */
    public static final String MASK = "ledgerline$given";

    private GivenFields() {}

    /** Every column, each followed by the fields of its structs. */
    public static List<String> paths(List<Field> columns) {
        List<String> paths = new ArrayList<>();
        addPaths("", columns, paths);
        return paths;
    }

    /** A field's path, given that of its struct. For a column, {@code parent} is empty. */
    public static String path(String parent, Field field) {
        return parent + Sql.name(field.name()) + ".";
    }

    /** A condition on the mask: whether its row gives the field at this position of the paths. */
    public static String isGiven(int position) {
        return "%s[%s] = '1'".formatted(MASK, position + 1);
    }

    /** @param cells by the table's columns, with null for one that is left out and a map for a struct */
    static String mask(List<Field> columns, @Nullable Object[] cells) {
        StringBuilder mask = new StringBuilder();
        for (int i = 0; i < cells.length; i++) {
            mark(columns.get(i).type(), cells[i], mask);
        }
        return mask.toString();
    }

    /** A cell that gives every field of this type. */
    static Object cellOf(DataType type) {
        return type instanceof DataType.Struct struct
                ? struct.fields().stream().collect(Collectors.toMap(Field::name, field -> cellOf(field.type())))
                : Cells.Blank.NULL;
    }

    private static void addPaths(String parent, List<Field> fields, List<String> paths) {
        for (Field field : fields) {
            paths.add(path(parent, field));
            if (field.type() instanceof DataType.Struct struct) {
                addPaths(path(parent, field), struct.fields(), paths);
            }
        }
    }

    private static void mark(DataType type, @Nullable Object cell, StringBuilder mask) {
        mask.append(cell == null ? '0' : '1');
        if (type instanceof DataType.Struct struct) {
            for (Field field : struct.fields()) {
                mark(field.type(), member(cell, field.name()), mask);
            }
        }
    }

    private static @Nullable Object member(@Nullable Object cell, String name) {
        if (cell instanceof Map<?, ?> members) {
            for (Map.Entry<?, ?> member : members.entrySet()) {
                if (name.equalsIgnoreCase(member.getKey().toString())) {
                    return member.getValue() == null ? Cells.Blank.NULL : member.getValue();
                }
            }
        }
        // A null struct clears all of its fields.
        return cell instanceof Map<?, ?> ? null : cell;
    }
}
