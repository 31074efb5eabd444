package dev.ledgerline.rows.append;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A scan condition that keeps each of a table's files that some inputs may be copies of, and few others. */
final class Originals {
    private static final int MOST_INPUTS = 100;
    private static final int MOST_TERMS = 16;
    private static final Set<DataType> COMPARED =
            Set.of(Primitive.INTEGER, Primitive.LONG, Primitive.STRING, Primitive.DATE, Primitive.TIMESTAMP);

    /** Values that every writer's statistics order alike. */
    private static final Pattern PLAIN = Pattern.compile("[ -~]{1,64}");

    private static final Pattern MODERN = Pattern.compile("(19|2\\d)\\d\\d-\\d\\d-\\d\\d(T.*)?");

    /** An older coordinator takes no condition on a column whose name has a line break. */
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private Originals() {}

    /** Null for all files. */
    static @Nullable String of(Engine engine, TableDefinition table, Collection<Path> inputs) {
        return inputs.size() > MOST_INPUTS
                ? null
                : inputs.stream().map(input -> of(engine, table, input)).collect(Collectors.joining(" OR "));
    }

    /** The original holds the input's first row, as the table would read it: by physical names. */
    private static String of(Engine engine, TableDefinition table, Path input) {
        ParquetGroup group = ParquetGroup.of(engine, ParquetFile.open(List.of(input)), "Convert it first.")
                .get(0);
        List<String> terms = new ArrayList<>(List.of("TRUE"));
        for (Field column : table.schema()) {
            if (CONTROL.matcher(column.name()).find()) {
                continue;
            }
            Optional<StoredColumn> stored = group.schema().column(column.physicalName());
            if (terms.size() > MOST_TERMS) {
                break;
            } else if (stored.isPresent()) {
                firstValue(engine, group, stored.get(), column.type())
                        .ifPresent(text -> terms.add(Sql.name(column.name()) + " = " + Sql.text(text)));
            } else if (column.nullable() && !table.partitionBy().contains(column.name())) {
                terms.add(Sql.name(column.name()) + " IS NULL");
            }
        }
        return "(" + String.join(" AND ", terms) + ")";
    }

    private static Optional<String> firstValue(Engine engine, ParquetGroup group, StoredColumn stored, DataType type) {
        if (!COMPARED.contains(type)
                || !stored.type().equals(type)
                || stored.leaves().get(0).form() != StoredScalar.Form.PLAIN) {
            return Optional.empty();
        }
        Pattern usable = type == Primitive.DATE || type == Primitive.TIMESTAMP ? MODERN : PLAIN;
        String select = "SELECT coalesce(%s, '') FROM %s LIMIT 1"
                .formatted(ValueText.of(Sql.cast(stored.alias(), type), type), group.source());
        return engine.list(select, row -> row.getString(1)).stream()
                .filter(usable.asMatchPredicate())
                .findFirst();
    }
}
