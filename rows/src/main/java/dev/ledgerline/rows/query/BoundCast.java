package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cast between two scalar types in DuckDB's bound plan. That of a list or a struct counts as those of its members.
 *
 * @param isImplied false if the user is known to have written it
 * @param function the name of the function that takes its result, if any
 */
record BoundCast(JsonNode operand, String from, JsonNode toType, boolean isImplied, Role role, String function) {
    /** What a value is to the comparison that takes it. */
    enum Role {
        UNCOMPARED,
        MUST_BE_EQUAL,
        /** It can be rounded down to the other side's type without changing any result. */
        MAY_ROUND_DOWN,
        MAY_ROUND_UP;

        private static Role of(String comparison, int operand) {
            return switch (comparison) {
                case "COMPARE_LESSTHANOREQUALTO", "COMPARE_GREATERTHAN" -> operand == 1 ? MAY_ROUND_DOWN : MAY_ROUND_UP;
                case "COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHAN" -> operand == 1 ? MAY_ROUND_UP : MAY_ROUND_DOWN;
                case "COMPARE_BETWEEN" ->
                    List.of(MUST_BE_EQUAL, MAY_ROUND_UP, MAY_ROUND_DOWN).get(operand);
                case "contains",
                        "list_contains",
                        "array_contains",
                        "list_has",
                        "array_has",
                        "LOGICAL_INTERSECT",
                        "LOGICAL_EXCEPT" -> MUST_BE_EQUAL;
                default -> comparison.startsWith("COMPARE_") ? MUST_BE_EQUAL : UNCOMPARED;
            };
        }
    }

    static List<BoundCast> allIn(JsonNode plan) {
        List<BoundCast> casts = new ArrayList<>();
        collect(plan, Role.UNCOMPARED, "", casts);
        return casts;
    }

    static boolean isExactNumber(String type) {
        return type.matches("DECIMAL.*|U?(INTEGER|[A-Z]+INT)");
    }

    String to() {
        return toType.path("id").asText();
    }

    /** False where rounding is meant, as in a stated cast or an assignment. */
    boolean isForComparison() {
        return isImplied && role != Role.UNCOMPARED;
    }

    boolean readsColumn() {
        return operand.findValuesAsText("expression_class").contains("BOUND_REF");
    }

    /** The operand, if it is a text or an exact number. */
    @Nullable
    String literal() {
        return switch (operand.at("/value/type/id").asText()) {
            case "VARCHAR" -> operand.at("/value/value").textValue();
            case "INTEGER", "BIGINT", "HUGEINT", "DECIMAL" -> Constants.literal(operand);
            default -> null;
        };
    }

    private static void collect(JsonNode node, Role role, String function, List<BoundCast> casts) {
        String type = node.path("type").asText();
        if (type.equals("OPERATOR_CAST")) {
            JsonNode operand = node.at("/children/0");
            JsonNode to = node.path("return_type");
            // A cast that the user did not write has its operand's place in the statement. A column has none.
            boolean isImplied = endOf(node) == endOf(operand) || operand.has("index");
            BoundCast whole = new BoundCast(operand, "", to, isImplied, role, function);
            whole.split(operand, node.at("/arguments/0"), to, casts);
            boolean keepsRole = role == Role.UNCOMPARED || whole.to().matches("TIMESTAMP( WITH TIME ZONE)?");
            collect(operand, keepsRole ? role : Role.MUST_BE_EQUAL, "", casts);
            return;
        }
        String name = type.startsWith("COMPARE_") || type.startsWith("LOGICAL_")
                ? type
                : node.path("comparison").asText(functionOf(node));
        for (Map.Entry<String, JsonNode> part : node.properties()) {
            if (part.getKey().equals("children")) {
                for (int i = 0; i < part.getValue().size(); i++) {
                    collect(part.getValue().path(i), Role.of(name, i), name, casts);
                }
            } else if (part.getKey().equals("expressions")) {
                collect(part.getValue(), role, name, casts);
            } else {
                collect(part.getValue(), Role.of(name, part.getKey().equals("right") ? 1 : 0), name, casts);
            }
        }
        if (node.isArray()) {
            node.forEach(element -> collect(element, role, function, casts));
        }
    }

    private void split(JsonNode value, JsonNode source, JsonNode target, List<BoundCast> casts) {
        List<JsonNode> sources = membersOf(source);
        List<JsonNode> targets = membersOf(target);
        JsonNode parts = value.path("children");
        List<JsonNode> choices = target.toString().contains("TIMESTAMP") ? choicesOf(value) : List.of();
        if (!choices.isEmpty()) {
            choices.forEach(choice ->
                    split(choice, choice.has("return_type") ? choice.path("return_type") : source, target, casts));
        } else if (sources.isEmpty() || targets.isEmpty()) {
            casts.add(new BoundCast(value, source.path("id").asText(), target, isImplied, role, function));
        } else if (functionOf(value).equals("list_value")) {
            parts.forEach(element -> split(element, sources.get(0), targets.get(0), casts));
        } else if (functionOf(value).equals("map") && target.path("id").asText().equals("MAP")) {
            for (int side = 0; side < parts.size(); side++) {
                for (JsonNode element : parts.path(side).path("children")) {
                    split(
                            element,
                            membersOf(sources.get(0)).get(side),
                            membersOf(targets.get(0)).get(side),
                            casts);
                }
            }
        } else {
            boolean isSpelledOut = functionOf(value).matches("row|struct_pack");
            for (int i = 0; i < sources.size(); i++) {
                split(isSpelledOut ? parts.path(i) : value, sources.get(i), counterpart(source, i, target), casts);
            }
        }
    }

    /** The expressions of which one is passed on as the value of this. */
    private static List<JsonNode> choicesOf(JsonNode value) {
        return switch (value.path("type").asText()) {
            case "OPERATOR_COALESCE" -> value.path("children").valueStream().toList();
            case "OPERATOR_CAST" ->
                value.path("return_type").toString().contains("VARCHAR") ? List.of(value.at("/children/0")) : List.of();
            case "CASE_EXPR" ->
                Stream.concat(
                                value.path("case_checks").valueStream().map(check -> check.path("then_expr")),
                                Stream.of(value.path("else_expr")))
                        .toList();
            default -> List.of();
        };
    }

    /** The type that a member is cast to: by its name if both types have names, and otherwise by its position. */
    private static JsonNode counterpart(JsonNode source, int member, JsonNode target) {
        String name = source.at("/type_info/child_types/" + member + "/first").asText();
        if (name.isEmpty()
                || target.at("/type_info/child_types/0/first").asText().isEmpty()) {
            return membersOf(target).stream().skip(member).findFirst().orElse(MissingNode.getInstance());
        }
        return target.at("/type_info/child_types")
                .valueStream()
                .filter(named -> name.equalsIgnoreCase(named.path("first").asText()))
                .map(named -> named.path("second"))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private static List<JsonNode> membersOf(JsonNode type) {
        JsonNode info = type.path("type_info");
        return info.has("child_type")
                ? List.of(info.path("child_type"))
                : info.path("child_types")
                        .valueStream()
                        .map(member -> member.path("second"))
                        .toList();
    }

    static String functionOf(JsonNode expression) {
        JsonNode path = expression.at("/qname/path");
        return path.path(path.size() - 1).asText();
    }

    private static int endOf(JsonNode expression) {
        return expression.path("query_location").asInt()
                + expression.path("query_location_length").asInt();
    }
}
