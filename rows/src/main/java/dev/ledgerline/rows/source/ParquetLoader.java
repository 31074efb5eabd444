package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.parquet.Conversions;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the query that streams Parquet files as rows of a table. A value changes type only if it loses nothing. */
final class ParquetLoader {
    private ParquetLoader() {}

    static List<ParquetGroup> open(Engine engine, List<Path> files, TextOptions options) {
        return ParquetGroup.of(engine, ParquetFile.open(files), "Convert it first.").stream()
                .map(group -> group.asInput(!options.storedTypes()))
                .toList();
    }

    /** The columns of a new table for the file's rows, where {@code chosen} gives them no other type. */
    static List<Field> columnsOf(Engine engine, Path file, TextOptions options, Map<String, DataType> chosen) {
        List<Field> columns = new ArrayList<>();
        for (StoredColumn column :
                open(engine, List.of(file), options).get(0).schema().columns()) {
            Optional<String> unfit = column.unrepresentableType();
            if (unfit.isPresent() && !chosen.containsKey(column.name())) {
                throw refusal(
                        file,
                        "the column '%s' is a %s, which no table can hold.".formatted(column.name(), unfit.get())
                                + remedyFor(column));
            }
            columns.add(Field.of(column.name(), chosen.getOrDefault(column.name(), column.type())));
        }
        return columns;
    }

    private static String remedyFor(StoredColumn column) {
        if (column.leaves().stream().anyMatch(leaf -> leaf.form() == StoredScalar.Form.WIDE_DECIMAL)) {
            return " Choose a type that holds its values, as in --type '" + column.name() + "=decimal(38,9)'.";
        }
        return " Save it as text, dates or numbers."
                + (column.notedType().isPresent() ? Conversions.STORED_TYPES_HINT : "");
    }

    /** Reads each column by itself, and names the first that DuckDB fails on, whose own errors name nothing. */
    static Optional<LedgerlineException> findUnreadable(List<Path> files) {
        // DuckDB refuses all further work after some failures.
        try (Engine engine = Engine.open()) {
            for (Path file : files) {
                ParquetGroup group =
                        open(engine, List.of(file), TextOptions.DEFAULTS).get(0);
                String part = "it";
                try {
                    engine.number("SELECT count(*) FROM " + group.source());
                    for (StoredColumn column : group.schema().columns()) {
                        part = "the column '" + column.name() + "'";
                        engine.number(
                                "SELECT count(hash(%s) > 0 OR NULL) FROM %s".formatted(column.alias(), group.source()));
                    }
                } catch (LedgerlineException e) {
                    return Optional.of(refusal(
                            file,
                            "%s cannot be read (%s). Is the file damaged or encrypted? Otherwise save it again with the writer's default settings."
                                    .formatted(
                                            part, e.detail().lines().findFirst().orElse(""))));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns a query with all of the table's columns, and reports those that each file or its folders have. */
    static String load(
            Engine engine,
            TableDefinition table,
            ParquetGroup group,
            FolderValues folders,
            BiConsumer<Path, Collection<Field>> columnsSeen) {
        Path file = group.files().get(0).path();
        Map<Field, String> values = new HashMap<>();
        for (StoredColumn source : group.schema().columns()) {
            Field target = Source.find(table, source.name())
                    .orElseThrow(() -> refusal(file, Source.unknownColumn(source.name(), table)));
            if (values.put(target, group.value(source, Types.plain(target.type()), target.name())) != null) {
                throw refusal(file, "the column '" + target.name() + "' appears twice.");
            }
        }
        Map<Field, List<@Nullable String>> fromFolders = new HashMap<>();
        for (int i = 0; i < group.files().size(); i++) {
            Path each = group.files().get(i).path();
            Set<Field> given = new HashSet<>(values.keySet());
            for (Field column : folders.columnsOf(each)) {
                if (given.add(column)) {
                    Object value = folders.of(each, column);
                    fromFolders
                            .computeIfAbsent(
                                    column,
                                    unseen -> new ArrayList<>(
                                            Collections.nCopies(group.files().size(), null)))
                            .set(i, value == null ? null : TextValues.spell(value));
                }
            }
            columnsSeen.accept(each, given);
        }
        fromFolders.forEach((column, texts) ->
                values.put(column, Sql.cast(engine.constantList(texts) + "[file_index::BIGINT + 1]", column.type())));
        String columns = Sql.list(
                table.schema(),
                column -> values.getOrDefault(column, Sql.cast("NULL", column.type())) + " AS "
                        + Sql.name(column.name()));
        return "SELECT %s FROM %s".formatted(columns, group.source());
    }

    private static LedgerlineException refusal(Path file, String problem) {
        return LedgerlineException.badRequest(file + ": " + problem);
    }
}
