package dev.ledgerline.rows.duck;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.api.LedgerlineException;
import java.util.Optional;

/** DuckDB's own view of a query, as JSON trees. Their shape belongs to the DuckDB version that the build pins. */
public final class Introspection {
    private static final ObjectMapper TREES = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(5_000).build())
            .build());

    private Introspection() {}

    /** The syntax tree of a single {@code SELECT}. Anything else is refused. */
    public static JsonNode parse(Engine engine, String sql) {
        JsonNode tree = tree(engine, "json_serialize_sql(?::VARCHAR)", sql);
        if (tree.path("error_type").asText().equals("parser")) {
            throw LedgerlineException.badRequest(
                    "The SQL is malformed: " + tree.path("error_message").asText() + ".");
        }
        if (tree.path("statements").size() != 1) {
            throw LedgerlineException.badRequest(
                    "Give one SELECT statement. The commands append, merge, update and delete change rows.");
        }
        return tree;
    }

    /** The SQL for a tree from {@link #parse}. */
    public static String unparse(Engine engine, JsonNode tree) {
        return engine.text("SELECT json_deserialize_sql(?::JSON)", tree.toString());
    }

    /** The optimised logical plan; empty if the query does not bind or DuckDB cannot write its plan down. */
    public static Optional<JsonNode> plan(Engine engine, String sql) {
        return planOf(engine, sql, true);
    }

    /** Like {@link #plan}, but before any constant is folded, and with each expression's place in the text. */
    public static Optional<JsonNode> boundPlan(Engine engine, String sql) {
        return planOf(engine, sql, false);
    }

    /** Whether a query is sound, and yet DuckDB cannot write its plan down. */
    public static boolean bindsWithoutPlan(Engine engine, String sql) {
        return cannotBeWritten(plansOf(engine, sql, false));
    }

    /** Whether a query is sound. If it is not, the transaction goes on all the same. */
    public static boolean binds(Engine engine, String sql) {
        JsonNode plans = plansOf(engine, sql, false);
        return plans.path("plans").has(0) || cannotBeWritten(plans);
    }

    private static boolean cannotBeWritten(JsonNode plans) {
        return plans.path("error_message").asText().matches("(?i)[\\w' ]*serializ[\\w' ]*");
    }

    private static Optional<JsonNode> planOf(Engine engine, String sql, boolean optimised) {
        return Optional.ofNullable(plansOf(engine, sql, optimised).path("plans").get(0));
    }

    private static JsonNode plansOf(Engine engine, String sql, boolean optimised) {
        return tree(
                engine, "json_serialize_plan(?::VARCHAR, optimize := %s, skip_null := true)".formatted(optimised), sql);
    }

    /** The tree of a type, given DuckDB's name for it. */
    public static JsonNode type(Engine engine, String name) {
        return plan(engine, "SELECT NULL::" + name)
                .orElse(MissingNode.getInstance())
                .at("/expressions/0/value/type");
    }

    private static JsonNode tree(Engine engine, String call, String sql) {
        try {
            return TREES.readTree(quoteNonFinite(engine.text("SELECT " + call + "::VARCHAR", sql)));
        } catch (JsonProcessingException e) {
            throw LedgerlineException.tooLarge("The SQL is too deeply nested: " + e.getOriginalMessage());
        }
    }

    /** DuckDB writes NaN and the infinities as bare words. Inside a JSON string this pattern's quotes are escaped. */
    private static String quoteNonFinite(String json) {
        return json.replaceAll("(?i)(?<=[,{]\"value\":)(-?(?:nan|inf(?:inity)?))(?=[,}])", "\"$1\"");
    }
}
