package dev.ledgerline.api.schema;

import static dev.ledgerline.api.LedgerlineException.badRequest;
import static dev.ledgerline.api.LedgerlineException.tooLarge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the leaves that {@code indexColumns} and {@code keyColumns} name, and refuses those that cannot serve. */
final class IndexedColumns {

    private IndexedColumns() {}

    static List<Leaf> byBounds(List<String> names, List<Leaf> leaves) {
        List<Leaf> found = find("indexColumns", names, leaves, TableDefinition.MAX_INDEX_COLUMNS);
        for (Leaf leaf : found) {
            if (!leaf.type().isScalar()) {
                throw badRequest("indexColumns names '" + leaf.name() + "', whose type " + leaf.type()
                        + " has no bounds to index. Leave it out.");
            }
        }
        return found;
    }

    static List<Leaf> byValues(List<String> names, List<Leaf> leaves, List<String> partitionBy) {
        List<Leaf> found = find("keyColumns", names, leaves, TableDefinition.MAX_KEY_COLUMNS);
        for (Leaf leaf : found) {
            String start = "keyColumns names '" + leaf.name() + "', ";
            if (leaf.path().size() > 1) {
                throw badRequest(start + "which lies in a struct. A key column must be a top-level column.");
            }
            if (!leaf.type().canBeKey()) {
                throw badRequest(start + "whose type is " + leaf.type()
                        + ". A key column holds whole numbers, strings or binary. Use indexColumns for other types.");
            }
            if (partitionBy.contains(leaf.name())) {
                throw badRequest(start + "which partitions the table, so plans on it are exact already. Leave it out.");
            }
        }
        return found;
    }

    private static List<Leaf> find(String setting, List<String> names, List<Leaf> leaves, int limit) {
        if (names.size() > limit) {
            throw tooLarge(setting + " names " + names.size() + " columns. The limit is " + limit + ".");
        }
        List<Leaf> found = new ArrayList<>();
        for (String name : names) {
            Leaf leaf = find(setting, name, leaves);
            if (found.contains(leaf)) {
                throw badRequest(setting + " names '" + name + "' twice.");
            }
            found.add(leaf);
        }
        return List.copyOf(found);
    }

    /** A column with a dot in its name can be spelled like a struct's field. The older of the two keeps the name. */
    static Leaf find(String setting, @Nullable String name, List<Leaf> leaves) {
        return leaves.stream()
                .filter(leaf -> leaf.name().equalsIgnoreCase(name))
                .min(Comparator.comparingInt(Leaf::ordinal))
                .orElseThrow(() -> badRequest(setting + " names '" + name
                        + "', which is not one of the table's columns, or is a struct. Spell it as the schema does,"
                        + " and a struct's field as STRUCT.FIELD."));
    }
}
