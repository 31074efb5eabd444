package dev.ledgerline.rows.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/** What a Parquet file's footer says about its rows, as Delta Lake's statistics. */
public final class Footer {
    private static final Pattern ROWS = Pattern.compile("\\{\"numRecords\":(\\d+)");

    private final Map<Leaf, ColumnBounds> columns = new TreeMap<>(Comparator.comparingInt(Leaf::ordinal));
    private final List<SchemaElement> schema;
    private long rows;

    private Footer(RawFooter stored, Map<List<String>, Leaf> leaves) {
        schema = stored.schema;
        List<@Nullable ColumnBounds> byChunk = new ArrayList<>();
        Iterator<SchemaElement> elements = schema.iterator();
        findColumns(elements, elements.next(), new ArrayList<>(), leaves, byChunk);
        for (RawFooter.RowGroup group : stored.rowGroups) {
            rows += group.rows;
            for (int i = 0; i < byChunk.size(); i++) {
                ColumnBounds bounds = byChunk.get(i);
                if (bounds != null) {
                    bounds.add(group.rows, group.chunks.get(i));
                }
            }
        }
    }

    /** The footers of the files, in their order. Their bounds are right if they store the table's types. */
    public static List<Footer> read(TableDefinition table, List<Path> files) {
        Map<List<String>, Leaf> leaves = leavesByStoredPath(table);
        return files.parallelStream().map(file -> read(file, leaves)).toList();
    }

    private static Footer read(Path file, Map<List<String>, Leaf> leaves) {
        try {
            return new Footer(RawFooter.of(file), leaves);
        } catch (IOException | TException | RuntimeException e) {
            // Thrift does not check every length that it reads, nor is a damaged schema always a tree.
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST, file + " cannot be read as Parquet (" + e + "). Is it cut short?", e);
        }
    }

    /** Equal for files that store the same columns in the same way. */
    public Object schema() {
        return schema;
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

    private void findColumns(
            Iterator<SchemaElement> elements,
            SchemaElement parent,
            List<String> path,
            Map<List<String>, Leaf> leaves,
            List<@Nullable ColumnBounds> byChunk) {
        for (int left = parent.getNum_children(); left > 0; left--) {
            SchemaElement element = elements.next();
            path.add(element.getName().toLowerCase(Locale.ROOT));
            if (element.isSetType()) {
                Leaf leaf = leaves.get(path);
                byChunk.add(
                        leaf == null
                                ? null
                                : columns.computeIfAbsent(leaf, unseen -> new ColumnBounds(leaf.type(), element)));
            } else {
                findColumns(elements, element, path, leaves, byChunk);
            }
            path.remove(path.size() - 1);
        }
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

    /** The leaves that have bounds, by their physical names in lower case. */
    private static Map<List<String>, Leaf> leavesByStoredPath(TableDefinition table) {
        List<List<String>> stored = new ArrayList<>();
        collectPaths(table.schema(), List.of(), stored);
        Map<List<String>, Leaf> leaves = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            if (leaf.type().isScalar()
                    && !table.partitionBy().contains(leaf.path().get(0))) {
                leaves.put(stored.get(leaf.ordinal()), leaf);
            }
        }
        return leaves;
    }

    private static void collectPaths(List<Field> fields, List<String> parent, List<List<String>> paths) {
        for (Field field : fields) {
            List<String> path = new ArrayList<>(parent);
            path.add(field.physicalName().toLowerCase(Locale.ROOT));
            if (field.type() instanceof DataType.Struct struct) {
                collectPaths(struct.fields(), path, paths);
            } else {
                paths.add(path);
            }
        }
    }
}
