package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.WrittenFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import dev.ledgerline.rows.source.Source;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Prepares upserts and deletes of one table: checks what the user gave, and derives the condition to plan by. */
public final class Rewrites {
    private final TableClient table;
    private final TableDefinition definition;
    private final MergeDriver driver;

    public Rewrites(LedgerlineClient client, String name, RewriteOptions options) {
        TableInfo info = client.table(name).describe();
        table = client.table(name).withId(info.id());
        definition = info.definition();
        driver = new MergeDriver(client, table, info, options);
    }

    public RewriteReport delete(String where) {
        Work.Delete work = new Work.Delete(where, Instant.now().truncatedTo(ChronoUnit.MICROS));
        String condition;
        try (Engine engine = Engine.open()) {
            condition = new DeleteRule(engine, table.name(), definition, work).scanCondition();
        }
        return driver.delete(condition, work);
    }

    public RewriteReport upsert(Path file, List<String> keyNames, TextOptions text) {
        List<Field> keys = keyNames.stream()
                .map(name -> Source.column(definition, name))
                .distinct()
                .toList();
        if (keys.isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one key column.");
        }
        try (Engine engine = Engine.open()) {
            Source source = Source.readChanges(engine, definition, List.of(file), text, keys);
            List<Field> columns = source.columns().isEmpty() ? keys : source.columns();
            String rows =
                    source.run(select -> engine.keep("SELECT %s, %s, (row_number() OVER ())::INTEGER AS %s FROM (%s)"
                            .formatted(Sql.names(columns), GivenFields.MASK, UpsertRule.ROW_NUMBER, select)));
            requireDistinct(engine, rows, keys, file);
            Path staged = engine.scratch().newPath();
            engine.execute("COPY " + rows + " TO " + Sql.text(staged.toString()) + " (FORMAT parquet)");
            WrittenFile.finish(staged);
            return driver.upsert(
                    () -> KeyCondition.send(engine, rows, keys, table, definition),
                    staged,
                    name -> new Work.Upsert(name, names(keys), names(columns), GivenFields.paths(definition.schema())));
        }
    }

    /** As in SQL, a key with a null in it equals no other. */
    private static void requireDistinct(Engine engine, String rows, List<Field> keys, Path file) {
        String shown =
                Sql.list(keys, key -> Sql.text(key.name() + " = ") + " || " + Sql.name(key.name()) + "::VARCHAR");
        String duplicates = ("SELECT left(concat_ws(', ', %1$s), 200), min(%2$s), max(%2$s) FROM %3$s"
                        + " WHERE %4$s GROUP BY %5$s HAVING count(*) > 1 ORDER BY 2 LIMIT 1")
                .formatted(shown, UpsertRule.ROW_NUMBER, rows, UpsertRule.hasNoNull(keys), Sql.names(keys));
        engine.forEachRow(duplicates, row -> {
            throw LedgerlineException.badRequest(
                    "%s has a duplicate key: rows %s and %s both have %s. Keep one row for each key. Nothing was changed."
                            .formatted(file, row.getLong(2), row.getLong(3), row.getString(1)));
        });
    }

    private static List<String> names(List<Field> columns) {
        return columns.stream().map(Field::name).toList();
    }
}
