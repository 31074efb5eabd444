package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Puts the source rows that share a key, its events, in the order in which {@link EventFold} applies them. */
final class Events {
    /** Takes the place of {@link UpsertRule#ROW_NUMBER}, and is the same for all events of a key. */
    static final String KEY_NUMBER = "ledgerline$key";

    /** An event's place among those of its key. It is null in a row that has its key to itself. */
    static final String STEP = "ledgerline$step";

    /** Whether an event gives every field that the earlier ones give. */
    static final String COVERS = "ledgerline$covers";

    private Events() {}

    /**
     * Drops repeats of one row, and refuses different rows whose order matters and is unknown. Returns a table with the
     * three columns above, or {@code rows} itself if no key has several rows.
     */
    static String order(
            Engine engine, String rows, List<Field> keys, List<Field> columns, List<Field> order, Path file) {
        engine.execute(("DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s FROM %1$s WHERE %3$s"
                        + " QUALIFY row_number() OVER (PARTITION BY %4$s, %5$s ORDER BY %2$s) > 1)")
                .formatted(
                        rows, UpsertRule.ROW_NUMBER, UpsertRule.hasNoNull(keys), Sql.names(columns), GivenFields.MASK));
        String places = engine.keep(("SELECT %1$s, min(%1$s) OVER whole AS %2$s, row_number() OVER upto AS %3$s,"
                        + " bit_or(%5$s::BIT) OVER upto = %5$s::BIT AS %4$s, rank() OVER (PARTITION BY %6$s ORDER BY %7$s) AS rank"
                        + " FROM %8$s WHERE %9$s WINDOW whole AS (PARTITION BY %6$s),"
                        + " upto AS (PARTITION BY %6$s ORDER BY %7$s, %1$s ROWS UNBOUNDED PRECEDING)"
                        + " QUALIFY count(*) OVER whole > 1")
                .formatted(
                        UpsertRule.ROW_NUMBER,
                        KEY_NUMBER,
                        STEP,
                        COVERS,
                        GivenFields.MASK,
                        Sql.names(keys),
                        Sql.list(order, column -> Sql.name(column.name()) + " ASC NULLS FIRST"),
                        rows,
                        UpsertRule.hasNoNull(keys)));
        if (engine.number("SELECT count(*) FROM " + places) == 0) {
            return rows;
        }
        requireNoTie(engine, rows, places, keys, file);
        return engine.keep(("SELECT %1$s, %2$s, coalesce(%4$s, %3$s) AS %4$s, %5$s, %6$s FROM %7$s"
                        + " LEFT JOIN (SELECT * EXCLUDE (rank) FROM %8$s) USING (%3$s) ORDER BY %3$s")
                .formatted(
                        Sql.names(columns),
                        GivenFields.MASK,
                        UpsertRule.ROW_NUMBER,
                        KEY_NUMBER,
                        STEP,
                        COVERS,
                        rows,
                        places));
    }

    /** A tie does no harm below an event that overwrites all of its fields. */
    private static void requireNoTie(Engine engine, String rows, String places, List<Field> keys, Path file) {
        String ties = ("SELECT min(%1$s) AS first, max(%1$s) AS last FROM (SELECT *, max(rank) FILTER (%2$s) OVER"
                        + " (PARTITION BY %3$s) AS covering FROM %4$s) WHERE rank >= covering GROUP BY %3$s, rank"
                        + " HAVING count(*) > 1 ORDER BY 1 LIMIT 1")
                .formatted(UpsertRule.ROW_NUMBER, COVERS, KEY_NUMBER, places);
        engine.forEachRow(
                "SELECT %s, tie.first, tie.last FROM %s JOIN (%s) tie ON %s = tie.first"
                        .formatted(shown(keys, rows), rows, ties, UpsertRule.ROW_NUMBER),
                row -> {
                    throw duplicate(file, row, "They differ, and are equally new: add a column to --newest-by.");
                });
    }

    /** As in SQL, a key with a null in it equals no other. */
    static void requireNone(Engine engine, String rows, List<Field> keys, Path file) {
        String duplicates =
                "SELECT %1$s, min(%2$s), max(%2$s) FROM %3$s WHERE %4$s GROUP BY %5$s HAVING count(*) > 1 ORDER BY 2 LIMIT 1"
                        .formatted(
                                shown(keys, rows),
                                UpsertRule.ROW_NUMBER,
                                rows,
                                UpsertRule.hasNoNull(keys),
                                Sql.names(keys));
        engine.forEachRow(duplicates, row -> {
            throw duplicate(file, row, "Keep one row for each key, or pass --newest-by.");
        });
    }

    private static String shown(List<Field> keys, String rows) {
        return "left(concat_ws(', ', %s), 200)".formatted(Sql.list(keys, key -> "%s || %s.%s::VARCHAR"
                .formatted(Sql.text(key.name() + " = "), rows, Sql.name(key.name()))));
    }

    private static LedgerlineException duplicate(Path file, ResultSet row, String remedy) throws SQLException {
        return LedgerlineException.badRequest(
                "%s has a duplicate key: rows %s and %s both have %s. %s Nothing was changed."
                        .formatted(file, row.getLong(2), row.getLong(3), row.getString(1), remedy));
    }
}
