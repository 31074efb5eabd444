package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns the footers of a table's files into their statistics. The bounds are right for a file that stores the table's
 * types, and whose writer {@linkplain Origin#hasReliableStatistics can be believed}. Immutable.
 */
public final class FooterStatistics {
    /** The leaves that have bounds, by their physical names in lower case. */
    private final Map<List<String>, Leaf> leaves = new HashMap<>();

    private final boolean boundsShowNaN;

    /** A file, and what its footer says of its rows. */
    public record Described(ParquetFile file, FileStatistics statistics) {}

    private FooterStatistics(TableDefinition table, boolean boundsShowNaN) {
        this.boundsShowNaN = boundsShowNaN;
        for (Leaf leaf : table.leaves()) {
            if (leaf.type().isScalar()
                    && !table.partitionBy().contains(leaf.path().get(0))) {
                leaves.put(
                        inLowerCase(Fields.along(table.schema(), leaf).stream().map(Field::physicalName)), leaf);
            }
        }
    }

    /** For any writer's files. Most keep NaN out of their bounds, so a maximum needs a count that rules it out. */
    public static FooterStatistics of(TableDefinition table) {
        return new FooterStatistics(table, false);
    }

    /** For the files that Spark has just written, in which a NaN is the maximum unless it is counted. */
    public static FooterStatistics ofSparksFiles(TableDefinition table) {
        return new FooterStatistics(table, true);
    }

    /** Reads on all cores, and keeps the files' order. */
    public List<Described> read(List<Path> paths, List<String> names) {
        return IntStream.range(0, paths.size())
                .parallel()
                .mapToObj(i -> read(paths.get(i), names.get(i)))
                .toList();
    }

    public Described read(Path path, String name) {
        Gathering gathered = gather(leaf -> boundsShowNaN);
        ParquetFile file = ParquetFile.open(path, name, column -> true, gathered);
        return new Described(file, gathered.finish(file.rows()));
    }

    /** @param hidesNoNaN whether a leaf's maximum can be believed without a count of NaN */
    Gathering gather(Predicate<Leaf> hidesNoNaN) {
        return new Gathering(hidesNoNaN);
    }

    /** Takes the chunks of one file. Not thread-safe. */
    final class Gathering implements Consumer<StoredChunk> {
        private final Map<Leaf, ColumnBounds> columns = new TreeMap<>(Comparator.comparingInt(Leaf::ordinal));
        private final Predicate<Leaf> hidesNoNaN;

        private Gathering(Predicate<Leaf> hidesNoNaN) {
            this.hidesNoNaN = hidesNoNaN;
        }

        @Override
        public void accept(StoredChunk chunk) {
            Leaf leaf = leaves.get(inLowerCase(chunk.metadata().getPath_in_schema().stream()));
            if (leaf != null) {
                columns.computeIfAbsent(leaf, unseen -> new ColumnBounds(leaf.type()))
                        .add(chunk, hidesNoNaN.test(leaf));
            }
        }

        FileStatistics finish(long rows) {
            FileStatistics statistics = new FileStatistics(rows);
            columns.forEach((leaf, bounds) -> bounds.putInto(statistics, leaf, rows));
            return statistics;
        }
    }

    private static List<String> inLowerCase(Stream<String> names) {
        return names.map(name -> name.toLowerCase(Locale.ROOT)).toList();
    }
}
