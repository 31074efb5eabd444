package dev.ledgerline.api.schema;

import java.util.List;
import java.util.stream.Stream;

/**
 * A column, a field of a struct, or a member of an array or a map, with the id that it has for good.
 *
 * @param field a member is called {@code element}, {@code key} or {@code value}
 * @param statisticsKey its {@link Leaf#ordinal}, or {@link #NO_KEY} if it is no leaf
 * @param children a struct's fields, an array's element, or a map's key and value
 */
public record FieldNode(Field field, int id, int statisticsKey, List<FieldNode> children) {
    public static final int NO_KEY = -1;

    public FieldNode {
        children = List.copyOf(children);
    }

    /** This node and all below it, depth first. */
    public Stream<FieldNode> all() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(FieldNode::all));
    }

    /** The fields of the children of a node of this type. */
    static List<Field> fieldsIn(DataType type) {
        if (type instanceof DataType.Struct struct) {
            return struct.fields();
        } else if (type instanceof DataType.Array array) {
            return List.of(Field.of("element", array.elementType()));
        } else if (type instanceof DataType.Map map) {
            return List.of(Field.of("key", map.keyType()), Field.of("value", map.valueType()));
        }
        return List.of();
    }
}
