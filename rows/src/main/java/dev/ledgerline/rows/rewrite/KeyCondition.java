package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.query.Pushdown;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A scan condition that holds for every key of a source, with a key set for each of its columns. It prunes the candidate
 * files, and it is what makes two upserts of one new key conflict.
 */
final class KeyCondition {
    private static final int MOST_SETS = 8;

    /** With every character escaped, a key of this length still fits on a line. */
    private static final int LONGEST_KEY_BYTES = 256 << 10;

    private KeyCondition() {}

    static String send(Engine engine, String source, List<Field> keys, TableClient table, TableDefinition definition) {
        String condition = keys.stream()
                .filter(key -> canBeSent(engine, source, key))
                .limit(MOST_SETS)
                .map(key -> Pushdown.acceptedOrAll(send(engine, source, key, table), definition))
                .collect(Collectors.joining(" AND "));
        return condition.isEmpty() ? Pushdown.ALL : condition;
    }

    private static String send(Engine engine, String source, Field key, TableClient table) {
        boolean isBinary = key.type() == Primitive.BINARY;
        // A float's own text is padded with zeros, which a condition takes for exact digits.
        String exact = key.type() == Primitive.FLOAT ? "value::DOUBLE" : "value";
        String values = "SELECT %s FROM (SELECT DISTINCT %s AS value FROM %s)"
                .formatted(isBinary ? exact : ValueText.of(exact, key.type()), Sql.name(key.name()), source);
        return table.keySet(
                        key.name(),
                        sink -> engine.forEachRow(
                                values, row -> sink.accept(isBinary ? row.getBytes(1) : row.getString(1))))
                .where();
    }

    private static boolean canBeSent(Engine engine, String source, Field key) {
        String fits;
        if (Types.isTime(key.type())) {
            fits = "year(%2$s) BETWEEN 1 AND 9999";
        } else if (key.type() == Primitive.STRING || key.type() == Primitive.BINARY) {
            fits = "strlen(%2$s::VARCHAR) <= " + LONGEST_KEY_BYTES;
        } else {
            return key.type().isScalar();
        }
        String misfits = "SELECT count(%2$s) FROM %1$s WHERE (" + fits + ") IS NOT TRUE";
        return engine.number(misfits.formatted(source, Sql.name(key.name()))) == 0;
    }
}
