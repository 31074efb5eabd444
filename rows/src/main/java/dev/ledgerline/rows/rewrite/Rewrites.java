package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.CharPadding;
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

/** Prepares merges, updates and deletes of one table: checks what the user gave, and derives the condition to plan by. */
public final class Rewrites {
    private final TableClient table;
    private final TableDefinition definition;
    private final MergeDriver driver;

    public Rewrites(LedgerlineClient client, String name, RewriteOptions options) {
        TableInfo info = client.table(name).describe();
        table = client.table(name).withId(info.id()).withDeletionVectors();
        definition = info.definition();
        // Such a change may plan no file, and so would never be refused by the coordinator.
        CharPadding.requireRemoved(definition);
        driver = new MergeDriver(client, table, info, options);
    }

    public RewriteReport delete(String where) {
        Work.Delete work = new Work.Delete(where, now());
        String condition;
        try (Engine engine = Engine.open()) {
            condition = DeleteRule.of(engine, table.name(), definition, work)
                    .selection()
                    .scanCondition();
        }
        return driver.change(Work.DELETE, condition, work);
    }

    public RewriteReport update(List<Assignment> set, String where) {
        Work.Update work = new Work.Update(set, where, now());
        String condition;
        try (Engine engine = Engine.open()) {
            condition = new UpdateRule(engine, table.name(), definition, work)
                    .selection()
                    .scanCondition();
        }
        return driver.change(Work.UPDATE, condition, work);
    }

    public RewriteReport merge(Path file, List<String> keyNames, MergeClauses clauses, TextOptions text) {
        List<Field> keys = keyNames.stream()
                .map(name -> Source.column(definition, name))
                .distinct()
                .toList();
        if (keys.isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one key column.");
        }
        try (Engine engine = Engine.open()) {
            Instant now = now();
            MergeConditions conditions = MergeConditions.of(engine, clauses, now);
            // A row without a key matches nothing, so it counts only where it would be inserted.
            TextOptions read = clauses.insertIf().equals(MergeClauses.NEVER)
                    ? text.withCsv(text.csv().skippingEmptyRows())
                    : text;
            MergeSource source = MergeSource.read(
                    engine, definition, file, read, keys, clauses.newestBy(), conditions.sourceColumns());
            String rows = source.rows();
            // An empty file may lack the columns that the conditions name.
            MergeClauses applied = source.isEmpty() ? MergeClauses.UPSERT : clauses;
            if (!source.isEmpty()) {
                conditions.requireFit(engine, definition, rows);
            }
            Path staged = engine.scratch().newPath();
            engine.execute("COPY " + rows + " TO " + Sql.text(staged.toString()) + " (FORMAT parquet)");
            WrittenFile.finish(staged);
            return driver.upsert(
                    () -> KeyCondition.send(engine, rows, keys, table, definition),
                    staged,
                    name -> new Work.Upsert(
                            name,
                            names(keys),
                            names(source.columns()),
                            GivenFields.paths(definition.schema()),
                            applied,
                            now));
        }
    }

    private static Instant now() {
        return Instant.now().truncatedTo(ChronoUnit.MICROS);
    }

    private static List<String> names(List<Field> columns) {
        return columns.stream().map(Field::name).toList();
    }
}
