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
import java.util.function.Function;

/**
 * Prepares merges, overwrites, updates and deletes of one table: checks what the user gave, and derives the condition to
 * plan by. Where a method takes {@code finish}, that owns each attempt's merge, and its conflict starts another.
 */
public final class Rewrites {
    private final TableClient table;
    private final TableInfo info;
    private final TableDefinition definition;
    private final MergeDriver driver;

    public Rewrites(LedgerlineClient client, String name, RewriteOptions options) {
        this(client, name, client.table(name).describe(), options);
    }

    Rewrites(LedgerlineClient client, String name, TableInfo info, RewriteOptions options) {
        table = client.table(name).withId(info.id()).withDeletionVectors();
        this.info = info;
        definition = info.definition();
        // Such a change may plan no file, and so would never be refused by the coordinator.
        CharPadding.requireRemoved(definition);
        driver = new MergeDriver(client, table, info, options);
    }

    public RewriteReport delete(String where) {
        return delete(where, PreparedMerge::commit);
    }

    <T> T delete(String where, Function<PreparedMerge, T> finish) {
        Work.Delete work = new Work.Delete(where, now());
        try (Engine engine = Engine.openSmall()) {
            Task.confine(engine, info);
            DeleteRule rule = DeleteRule.of(engine, table.name(), definition, where, work.now());
            return driver.change(
                    new Task.Own(engine, definition, null, rule),
                    rule.selection().scanCondition(),
                    work,
                    finish);
        }
    }

    public RewriteReport update(List<Assignment> set, String where) {
        return update(set, where, PreparedMerge::commit);
    }

    <T> T update(List<Assignment> set, String where, Function<PreparedMerge, T> finish) {
        Work.Update work = new Work.Update(set, where, now());
        try (Engine engine = Engine.openSmall()) {
            Task.confine(engine, info);
            UpdateRule rule = new UpdateRule(engine, table.name(), definition, work);
            return driver.change(
                    new Task.Own(engine, definition, null, rule),
                    rule.selection().scanCondition(),
                    work,
                    finish);
        }
    }

    /** Replaces the rows that meet the condition by those of the file, which must all meet it. */
    <T> T overwrite(Path file, String where, TextOptions text, Function<PreparedMerge, T> finish) {
        try (Engine engine = Engine.openSmall()) {
            engine.expect(1, file.toFile().length());
            String rows = Source.read(engine, definition, List.of(file), text).run(engine::keep);
            Task.confine(engine, info);
            Instant now = now();
            DeleteRule rule = DeleteRule.of(engine, table.name(), definition, where, now);
            String condition = rule.selection().scanCondition();
            long strays = rule.selection().countOthers("FROM " + rows);
            if (strays > 0) {
                throw LedgerlineException.badRequest("The condition is false or null for " + strays
                        + " of the new rows, so a repeat of this overwrite would double them. Nothing was written.");
            }
            return driver.withSource(
                    new Task.Own(engine, definition, stage(engine, rows), rule),
                    () -> condition,
                    name -> new Work.Overwrite(name, where, now),
                    finish);
        }
    }

    public RewriteReport merge(Path file, List<String> keyNames, MergeClauses clauses, TextOptions text) {
        return merge(file, keyNames, clauses, text, PreparedMerge::commit);
    }

    <T> T merge(
            Path file,
            List<String> keyNames,
            MergeClauses clauses,
            TextOptions text,
            Function<PreparedMerge, T> finish) {
        List<Field> keys = keyNames.stream()
                .map(name -> Source.column(definition, name))
                .distinct()
                .toList();
        if (keys.isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one key column.");
        }
        try (Engine engine = Engine.openSmall()) {
            engine.expect(1, file.toFile().length());
            Instant now = now();
            MergeConditions conditions = MergeConditions.of(engine, clauses, now);
            // A row without a key matches nothing, so it counts only where it would be inserted.
            TextOptions read = clauses.insertIf().equals(MergeClauses.NEVER)
                    ? text.withCsv(text.csv().skippingEmptyRows())
                    : text;
            MergeSource source = MergeSource.read(
                    engine, definition, file, read, keys, clauses.newestBy(), conditions.sourceColumns());
            // So far, the conditions have only been parsed.
            Task.confine(engine, info);
            String rows = source.rows();
            // An empty file may lack the columns that the conditions name.
            MergeClauses applied = source.isEmpty() ? MergeClauses.UPSERT : clauses;
            if (!source.isEmpty()) {
                conditions.requireFit(engine, definition, rows);
            }
            return driver.withSource(
                    new Task.Own(engine, definition, stage(engine, rows), null),
                    () -> KeyCondition.send(engine, rows, keys, table, definition),
                    name -> new Work.Upsert(
                            name,
                            names(keys),
                            names(source.columns()),
                            GivenFields.paths(definition.schema()),
                            applied,
                            now),
                    finish);
        }
    }

    private static Path stage(Engine engine, String rows) {
        Path staged = engine.scratch().newPath();
        engine.execute("COPY " + rows + " TO " + Sql.text(staged.toString()) + " (FORMAT parquet)");
        WrittenFile.finish(staged);
        return staged;
    }

    static Instant now() {
        return Instant.now().truncatedTo(ChronoUnit.MICROS);
    }

    private static List<String> names(List<Field> columns) {
        return columns.stream().map(Field::name).toList();
    }
}
