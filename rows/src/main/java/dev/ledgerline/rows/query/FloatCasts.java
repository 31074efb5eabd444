package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/**
 * Places the casts that make comparisons with a {@code float} exact. A literal is known by its end, in bytes from the
 * start of the statement.
 */
final class FloatCasts {
    /** What the bound plan shows a literal to be. If it is bound more than once, the last of these counts. */
    enum Kind {
        OTHER,
        FLOAT,
        DOUBLE
    }

    /** An expression, with the literals that are its operands. */
    private record Operation(JsonNode node, List<Integer> literals) {}

    private final Map<Integer, Kind> kinds = new HashMap<>();

    void note(JsonNode literal, Kind kind) {
        kinds.merge(endOf(literal), kind, BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** By the end of each literal that needs a cast, its type. */
    NavigableMap<Integer, Kind> in(Supplier<JsonNode> syntaxTree) {
        NavigableMap<Integer, Kind> casts = new TreeMap<>();
        if (!kinds.containsValue(Kind.DOUBLE)) {
            return casts;
        }
        List<Operation> operations = new ArrayList<>();
        collect(syntaxTree.get(), new ArrayList<>(), operations);
        noteRepeats(operations, true);
        noteRepeats(operations, false);
        for (Operation operation : operations) {
            // One double would make doubles of all the literals of an IN or a BETWEEN, and 0.1 of another value.
            if (operation.literals.stream().anyMatch(end -> kindAt(end) == Kind.DOUBLE)) {
                operation.literals.forEach(end -> casts.put(end, kindAt(end)));
            }
        }
        casts.values().removeIf(kind -> kind == Kind.OTHER);
        return casts;
    }

    static int endOf(JsonNode expression) {
        return expression.path("query_location").asInt()
                + expression.path("query_location_length").asInt();
    }

    private Kind kindAt(int end) {
        return kinds.getOrDefault(end, Kind.OTHER);
    }

    private static void collect(JsonNode node, List<Integer> siblings, List<Operation> operations) {
        if (node.path("class").asText().equals("CONSTANT")) {
            siblings.add(endOf(node));
        } else if (node.has("class")) {
            List<Integer> literals = new ArrayList<>();
            node.forEach(child -> collect(child, literals, operations));
            if (!literals.isEmpty()) {
                operations.add(new Operation(node, literals));
            }
        } else {
            node.forEach(child -> collect(child, siblings, operations));
        }
    }

    /** The plan holds an aggregate or a grouped expression only once, however often the statement spells it. */
    private void noteRepeats(List<Operation> operations, boolean withQualifiers) {
        Map<String, Operation> bound = new HashMap<>();
        operations.stream().filter(this::isKnown).forEach(each -> bound.put(formOf(each, withQualifiers), each));
        for (Operation repeat : operations) {
            Operation original = isKnown(repeat) ? null : bound.get(formOf(repeat, withQualifiers));
            for (int i = 0; original != null && i < repeat.literals.size(); i++) {
                kinds.put(repeat.literals.get(i), kindAt(original.literals.get(i)));
            }
        }
    }

    private boolean isKnown(Operation operation) {
        return operation.literals.stream().anyMatch(kinds::containsKey);
    }

    private static String formOf(Operation operation, boolean withQualifiers) {
        JsonNode form = operation.node.deepCopy();
        for (JsonNode part : form.findParents("query_location")) {
            ((ObjectNode) part).remove(List.of("query_location", "query_location_length", "alias"));
            JsonNode names = part.path("column_names");
            if (!withQualifiers && !names.isEmpty()) {
                ((ObjectNode) part).set("column_names", names.get(names.size() - 1));
            }
        }
        return form.toString().toLowerCase(Locale.ROOT);
    }
}
