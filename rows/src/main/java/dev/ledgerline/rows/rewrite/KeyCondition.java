package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.query.Pushdown;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A scan condition that holds for every key of a source. It prunes the candidate files, and it is what makes two
 * upserts of one new key conflict. Each key column gives a list of its values or, if those are too many, of ranges.
 */
final class KeyCondition {
    /** These are shared among the key columns, and stay well within a coordinator's limits. */
    private static final int MAX_VALUES = 20_000;

    private static final int MAX_RANGES = 2_000;
    private static final int MAX_CHARACTERS = 250_000;
    private static final int RANGE_WORDS = " BETWEEN AND OR ".length();

    private KeyCondition() {}

    static String of(Engine engine, String source, List<Field> keys) {
        return keys.stream()
                .map(key -> "(" + term(engine, source, key, keys.size()) + ")")
                .collect(Collectors.joining(" AND "));
    }

    private static String term(Engine engine, String source, Field key, int shares) {
        if (!key.type().isScalar() || key.type() == Primitive.BINARY || key.type() == Primitive.BOOLEAN) {
            return Pushdown.ALL;
        }
        String column = Sql.name(key.name());
        // A float's own text is padded with zeros, which a condition takes for exact digits.
        String exact = key.type() == Primitive.FLOAT ? "value::DOUBLE" : "value";
        String values = engine.keep(
                "SELECT value, %s AS text FROM (SELECT DISTINCT %s AS value FROM %s) WHERE value IS NOT NULL"
                        .formatted(ValueText.of(exact, key.type()), column, source));
        long count = engine.number("SELECT count(*) FROM " + values);
        if (count == 0) {
            return "FALSE";
        }
        long characters = MAX_CHARACTERS / shares;
        long literalLength = engine.number("SELECT max(strlen(text)) FROM " + values) + ", ''".length();
        long ranges = Math.min(MAX_RANGES / shares, characters / (2 * literalLength + column.length() + RANGE_WORDS));
        if (ranges == 0 || (Types.isTime(key.type()) && hasExoticYear(engine, values))) {
            return Pushdown.ALL;
        }
        if (count <= Math.min(MAX_VALUES / shares, characters / literalLength)) {
            List<String> texts = engine.list("SELECT text FROM " + values + " ORDER BY value", row -> row.getString(1));
            return column + " IN (" + Sql.list(texts, Sql::text) + ")";
        }
        return String.join(
                " OR ",
                engine.list(
                        ("SELECT arg_min(text, value), arg_max(text, value)"
                                        + " FROM (SELECT *, ntile(%s) OVER (ORDER BY value) AS tile FROM %s)"
                                        + " GROUP BY tile ORDER BY tile")
                                .formatted(ranges, values),
                        row -> column + " BETWEEN " + Sql.text(row.getString(1)) + " AND "
                                + Sql.text(row.getString(2))));
    }

    private static boolean hasExoticYear(Engine engine, String values) {
        return engine.number("SELECT count(*) FROM " + values + " WHERE (year(value) BETWEEN 1 AND 9999) IS NOT TRUE")
                > 0;
    }
}
