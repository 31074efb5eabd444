package dev.ledgerline.rows.data;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Types;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a Parquet file's footer says about its rows, as Delta Lake's statistics. */
public final class Footer {
    private static final Pattern ROWS = Pattern.compile("\\{\"numRecords\":(\\d+)");

    private final Map<Leaf, ColumnBounds> columns = new TreeMap<>(Comparator.comparingInt(Leaf::ordinal));
    private long rows;

    /** One column of one row group. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"column", "rows", "path", "nulls", "nans", "minimum", "maximum"})
    private record Chunk(
            int column,
            long rows,
            String path,
            @Nullable Long nulls,
            @Nullable Long nans,
            @Nullable String minimum,
            @Nullable String maximum) {}

    private Footer(String chunks, Map<String, Optional<Leaf>> leaves) {
        for (Chunk chunk : Engine.json(chunks, Chunk[].class)) {
            add(chunk, leaves);
        }
    }

    /** The footers of distinct files, in their order. INT96 bounds are left out, since writers order them in any way. */
    public static List<Footer> read(Engine engine, TableDefinition table, List<Path> paths) {
        Map<String, Optional<Leaf>> leaves = leavesByStoredPath(table);
        Map<String, String> chunks = new HashMap<>();
        engine.forEachRow("""
                SELECT file_name, to_json(list([column_id::VARCHAR, row_group_num_rows::VARCHAR, path_in_schema,
                    stats_null_count::VARCHAR, stats_nan_count::VARCHAR,
                    if(type = 'INT96', NULL, stats_min_value), if(type = 'INT96', NULL, stats_max_value)]))
                FROM parquet_metadata(%s) GROUP BY file_name""".formatted(engine.fileList(paths)), row -> chunks.put(row.getString(1), row.getString(2)));
        return paths.parallelStream()
                .map(path ->
                        new Footer(chunks.getOrDefault(path.toAbsolutePath().toString(), "[]"), leaves))
                .toList();
    }

    /** The rows in files whose statistics came from {@link #statistics}. */
    public static long rowsOf(List<DataFile> files) {
        long rows = 0;
        for (DataFile file : files) {
            String statistics = Objects.requireNonNull(file.stats());
            Matcher count = ROWS.matcher(statistics);
            rows += count.lookingAt() ? Long.parseLong(count.group(1)) : 0;
        }
        return rows;
    }

    public boolean rulesOutNulls(Field column) {
        return columns.entrySet().stream()
                .anyMatch(leaf -> leaf.getKey().path().equals(List.of(column.name()))
                        && LongNode.valueOf(0).equals(leaf.getValue().nullCount()));
    }

    public long rows() {
        return rows;
    }

    public String statistics() {
        ObjectNode statistics = JsonNodeFactory.instance.objectNode().put("numRecords", rows);
        columns.forEach((leaf, bounds) -> {
            put(statistics, "minValues", leaf, bounds.minimum());
            put(statistics, "maxValues", leaf, bounds.maximum());
            put(statistics, "nullCount", leaf, bounds.nullCount());
        });
        return statistics.toString();
    }

    private void add(Chunk chunk, Map<String, Optional<Leaf>> leaves) {
        if (chunk.column() == 0) {
            rows += chunk.rows();
        }
        leaves.getOrDefault(chunk.path().toLowerCase(Locale.ROOT), Optional.empty())
                .ifPresent(leaf -> {
                    boolean mayHoldNaN = Types.isFloating(leaf.type()) && !Objects.equals(chunk.nans(), 0L);
                    columns.computeIfAbsent(leaf, unseen -> new ColumnBounds(leaf.type()))
                            .add(chunk.rows(), chunk.nulls(), chunk.minimum(), mayHoldNaN ? null : chunk.maximum());
                });
    }

    private static void put(ObjectNode statistics, String kind, Leaf leaf, @Nullable JsonNode value) {
        if (value == null) {
            return;
        }
        ObjectNode parent = statistics.withObjectProperty(kind);
        List<String> path = leaf.path();
        for (String step : path.subList(0, path.size() - 1)) {
            parent = parent.withObjectProperty(step);
        }
        parent.set(path.get(path.size() - 1), value);
    }

    /** DuckDB joins a path's steps with commas. Names can hold commas too; a path with two meanings has no leaf. */
    private static Map<String, Optional<Leaf>> leavesByStoredPath(TableDefinition table) {
        List<String> stored = new ArrayList<>();
        collectPaths(table.schema(), "", stored);
        Map<String, Optional<Leaf>> leaves = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            boolean hasBounds = leaf.type().isScalar()
                    && !table.partitionBy().contains(leaf.path().get(0));
            leaves.merge(
                    stored.get(leaf.ordinal()),
                    hasBounds ? Optional.of(leaf) : Optional.empty(),
                    (one, other) -> Optional.empty());
        }
        return leaves;
    }

    private static void collectPaths(List<Field> fields, String prefix, List<String> paths) {
        for (Field field : fields) {
            String path = prefix + field.physicalName().toLowerCase(Locale.ROOT);
            if (field.type() instanceof DataType.Struct struct) {
                collectPaths(struct.fields(), path + ", ", paths);
            } else {
                paths.add(path);
            }
        }
    }
}
