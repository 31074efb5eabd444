package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.parquet.ParquetFile;
import dev.ledgerline.rows.parquet.ParquetGroup;
import dev.ledgerline.rows.parquet.RawFooter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** What a Parquet file's footer says about its rows, as Delta Lake's statistics. */
public final class Footer {
    private final Map<Leaf, ColumnBounds> columns = new TreeMap<>(Comparator.comparingInt(Leaf::ordinal));
    private final ParquetFile file;
    private long rows;

    private Footer(ParquetFile file, RawFooter stored, Map<List<String>, Leaf> leaves) {
        this.file = file;
        List<@Nullable ColumnBounds> byChunk = new ArrayList<>();
        Iterator<SchemaElement> elements = file.layout().schema().iterator();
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

    /**
     * The footers of the files, in their order. Their bounds are right if they store the table's types, and
     * {@link ParquetGroup#footersSuffice}.
     */
    public static List<Footer> read(TableDefinition table, List<Path> paths, List<String> names) {
        Map<List<String>, Leaf> leaves = leavesByStoredPath(table);
        return IntStream.range(0, paths.size())
                .parallel()
                .mapToObj(i -> read(paths.get(i), names.get(i), leaves))
                .toList();
    }

    private static Footer read(Path path, String name, Map<List<String>, Leaf> leaves) {
        RawFooter stored = RawFooter.of(path, name);
        try {
            return new Footer(new ParquetFile(path, name, stored.layout()), stored, leaves);
        } catch (RuntimeException e) {
            // A damaged schema is not always a tree.
            throw RawFooter.unreadable(name, e);
        }
    }

    /** Groups the footers' files by their layout. */
    public static List<ParquetGroup> group(Engine engine, List<Footer> footers, String remedy) {
        return ParquetGroup.of(
                engine, footers.stream().map(footer -> footer.file).toList(), remedy);
    }

    public long rows() {
        return rows;
    }

    public FileStatistics statistics() {
        FileStatistics statistics = new FileStatistics(rows);
        columns.forEach((leaf, bounds) -> statistics.put(leaf, bounds.minimum(), bounds.maximum(), bounds.nullCount()));
        return statistics;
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

    /** The leaves that have bounds, by their physical names in lower case. */
    private static Map<List<String>, Leaf> leavesByStoredPath(TableDefinition table) {
        Map<List<String>, Leaf> leaves = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            if (leaf.type().isScalar()
                    && !table.partitionBy().contains(leaf.path().get(0))) {
                leaves.put(
                        Fields.along(table.schema(), leaf).stream()
                                .map(field -> field.physicalName().toLowerCase(Locale.ROOT))
                                .toList(),
                        leaf);
            }
        }
        return leaves;
    }
}
