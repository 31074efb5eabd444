package dev.ledgerline.core.condition;

import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression.Operator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A column whose values are listed in a key set.
 *
 * @param isKeyColumn whether a file's keys decide, where it has them. Otherwise only its bounds do
 */
public record SetColumn(Leaf leaf, Facet facet, boolean isKeyColumn) {
    /** Longer than any bound that is kept. */
    private static final int JUDGED_CHARACTERS = 300;

    /** Longer than any partition value. */
    private static final int JUDGED_PARTITION_BYTES = 1025;

    private static final Set<DataType> HASHED = Set.of(
            Primitive.BYTE, Primitive.SHORT, Primitive.INTEGER, Primitive.LONG, Primitive.STRING, Primitive.BINARY);

    /** By a column's own name, or else by the dotted path of a struct's field. */
    public static SetColumn named(String name, TableDefinition table) {
        boolean isTopLevel =
                table.schema().stream().anyMatch(field -> field.name().equalsIgnoreCase(name));
        return at(isTopLevel ? List.of(name) : List.of(name.split("\\.", -1)), table);
    }

    static SetColumn at(List<String> path, TableDefinition table) {
        Binder binder = new Binder(table);
        Leaf leaf = binder.leafAt(path);
        if (!leaf.type().isScalar()) {
            throw LedgerlineException.badRequest(
                    "The column '" + leaf.name() + "' is an array or a map, and can have no key set.");
        }
        return new SetColumn(leaf, binder.valuesOf(path), table.keyLeaves().contains(leaf));
    }

    public int ordinal() {
        return leaf.ordinal();
    }

    public String name() {
        return leaf.name();
    }

    public boolean isText() {
        return leaf.type() == Primitive.STRING || leaf.type() == Primitive.BINARY;
    }

    public boolean isFloating() {
        return leaf.type() == Primitive.FLOAT || leaf.type() == Primitive.DOUBLE;
    }

    /** The SQL term that uses a set. */
    public String isIn(String setId) {
        return leaf.path().stream()
                .map(step -> '"' + step.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(".", "", " IN (KEY_SET('" + setId + "'))"));
    }

    /** The literal that a number's text stands for. */
    public static Number number(String text) {
        return Literals.number(text);
    }

    /** What a file's bounds must meet if it holds this literal. Both ends are closed. */
    public Staircase.Step stepOf(Object literal) {
        KeyPosition position = KeyPosition.of(literal, leaf.type(), name());
        if (facet.aspect() == Facet.Aspect.PARTITION_VALUE) {
            position = position.cutTo(JUDGED_PARTITION_BYTES);
        } else if (leaf.type() == Primitive.BINARY) {
            // Writers spell the bounds of a binary column as they please.
            position = KeyPosition.ofPrefix("");
        } else if (isText() && literal instanceof String text && text.length() >= JUDGED_CHARACTERS) {
            position = KeyPosition.ofPrefix(text.substring(0, text.offsetByCodePoints(JUDGED_CHARACTERS, -1)));
        }
        return position.test(Operator.EQUAL).steps().get(0);
    }

    /** The same for a floating column at the versions at which it has {@code type}. */
    public Staircase.Step stepOf(Object literal, Primitive type) {
        return KeyPosition.of(literal, type, name())
                .test(Operator.EQUAL)
                .steps()
                .get(0);
    }

    /** The hash of a literal that {@link #stepOf} has taken, or none if no file's keys can have it. */
    public long[] hashOf(Object literal) {
        KeyHashes hashes = new KeyHashes();
        if (HASHED.contains(leaf.type())) {
            KeyPosition.addHash(literal, leaf.type(), hashes);
        }
        return hashes.toArray();
    }

    /** Keeps the files whose bounds meet one of these steps. */
    public Condition admitting(List<Staircase.Step> steps) {
        return new Condition(Rule.term(facet, Staircase.of(steps)), List.of());
    }
}
