package dev.ledgerline.rows.data;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of some data files, read once and put in the order of the table's clustering columns. Any of the files can
 * then be packed, so losing one of them to another writer costs neither the reading nor the sort again. In a table with
 * deletion vectors it knows where each row went, so rows that are deleted later need not cost the writing either.
 */
public final class StagedRows {
    private static final String PLACE = "ledgerline$order";
    private static final String PARTITION = "ledgerline$group";

    private final Engine engine;
    private final long fileBytes;
    private final FileWriter writer;
    private final List<DataFile> files;
    private final List<Field> clusterBy;
    private final List<Part> parts = new ArrayList<>();
    private final boolean isOrdered;
    private final boolean translates;
    private final long mostFileRows;

    /** Less those that were deleted when they were read. */
    private final long[] rowsByFile;

    /** The files that were last written, each with a query for its rows. Empty if their order is not known. */
    private final Map<DataFile, String> placed = new LinkedHashMap<>();

    /** Files that can go into one new file, and the engine's table of their rows. */
    private record Part(ExtraFields extras, String rows) {}

    /**
     * Reads the rows into the engine.
     *
     * @param fileBytes how many bytes of the old files go into a new one
     */
    public StagedRows(Engine engine, TableDefinition table, List<LocalFile> local, long fileBytes) {
        this.engine = engine;
        this.fileBytes = fileBytes;
        this.writer = new FileWriter(engine, table, 2 * fileBytes);
        this.files = LocalFile.entries(local);
        this.clusterBy = table.upkeep().clusterBy();
        this.translates = table.writesDeletionVectors();
        this.isOrdered = translates || !clusterBy.isEmpty();
        this.mostFileRows = translates && !table.keyColumns().isEmpty() ? KeyHash.MAX_FILE_KEYS : Long.MAX_VALUE;
        this.rowsByFile = new long[local.size()];
        List<ParquetGroup> groups = new FileScan(engine, table, local).groups();
        for (ParquetGroup group : groups) {
            for (int i = 0; i < group.files().size(); i++) {
                rowsByFile[group.positions().get(i)] = group.files().get(i).rows()
                        - files.get(group.positions().get(i)).deletedRows();
            }
        }
        for (ExtraFields extras : ExtraFields.of(table, groups)) {
            String rows = new FileScan(engine, table, local, extras.groups()).numberedRowsWith(extras::read);
            parts.add(new Part(extras, engine.keep(isOrdered ? sorted(rows) : rows)));
        }
    }

    private String sorted(String rows) {
        Map<Object, String> numbers = new HashMap<>();
        List<String> partitions = new ArrayList<>();
        for (DataFile file : files) {
            partitions.add(numbers.computeIfAbsent(file.partitionValues(), values -> Integer.toString(numbers.size())));
        }
        return "SELECT *, row_number() OVER (ORDER BY %s, %s%s) AS %s FROM (SELECT *, %s[%s + 1]::INTEGER AS %1$s FROM (%s))"
                .formatted(
                        PARTITION,
                        clusterBy.isEmpty() ? "" : Sql.names(clusterBy) + ", ",
                        FileScan.ROW_ID,
                        PLACE,
                        engine.constantList(partitions),
                        FileScan.FILE_NUMBER,
                        rows);
    }

    /**
     * Writes the rows of those files into scratch space. It fails unless they are as many as the footers count.
     *
     * @param deleted the rows that a file has lost since it was read
     */
    public List<LocalFile> write(Set<DataFile> wanted, Function<DataFile, RoaringBitmap> deleted) {
        placed.clear();
        Map<Integer, RoaringBitmap> lost = lostRows(wanted, deleted);
        List<LocalFile> written = new ArrayList<>();
        for (Part part : parts) {
            List<Integer> numbers = part.extras.groups().stream()
                    .flatMap(group -> group.positions().stream())
                    .filter(number -> wanted.contains(files.get(number)))
                    .toList();
            if (!numbers.isEmpty()) {
                String rows = lost.isEmpty()
                        ? part.rows
                        : "(SELECT staged.* FROM " + part.rows + " staged"
                                + RowSets.of(engine, lost).keeping(false, FileScan.FILE_NUMBER, FileScan.ROW_IN_FILE)
                                + ")";
                long lostRows = numbers.stream()
                        .map(lost::get)
                        .filter(Objects::nonNull)
                        .mapToLong(RoaringBitmap::getLongCardinality)
                        .sum();
                written.addAll(FileWriter.requireRows(
                        write(new Part(part.extras, rows), numbers), rowsOf(numbers) - lostRows));
            }
        }
        if (placed.size() != written.size()) {
            placed.clear();
        }
        return written;
    }

    private List<LocalFile> write(Part part, List<Integer> numbers) {
        if (!isOrdered) {
            return writer.write(FileScan.ofFiles(part.rows, numbers), part.extras);
        }
        List<String> pieces = pieces(part, numbers);
        List<LocalFile> written = writer.writeEach(pieces, part.extras);
        for (int i = 0; translates && written.size() == pieces.size() && i < pieces.size(); i++) {
            placed.put(written.get(i).entry(), pieces.get(i));
        }
        return written;
    }

    /**
     * The entries of the files that were last written, with vectors that leave just the rows which {@link #write} would
     * write now. Null if they must be written again for that.
     *
     * @param wanted some of those that were written
     * @param deleted includes what it gave then
     */
    public @Nullable List<DataFile> translate(Set<DataFile> wanted, Function<DataFile, RoaringBitmap> deleted) {
        if (placed.isEmpty()) {
            return null;
        }
        String lost =
                RowSets.of(engine, lostRows(wanted, deleted)).keeping(true, FileScan.FILE_NUMBER, FileScan.ROW_IN_FILE);
        List<Integer> unwanted = IntStream.range(0, files.size())
                .filter(number -> !wanted.contains(files.get(number)))
                .boxed()
                .toList();
        List<DataFile> entries = new ArrayList<>();
        for (Map.Entry<DataFile, String> file : placed.entrySet()) {
            RoaringBitmap rows = new RoaringBitmap();
            engine.forEachRow(
                    "WITH moved AS (SELECT %s, row_number() OVER (ORDER BY %s) - 1 AS target FROM (%s)) SELECT target FROM moved%s UNION ALL SELECT target %s"
                            .formatted(
                                    FileScan.ROW_ID, PLACE, file.getValue(), lost, FileScan.ofFiles("moved", unwanted)),
                    row -> rows.add(row.getInt(1)));
            DeletionVector vector = rows.isEmpty()
                    ? null
                    : DeletedRows.toVectorIfWorthwhile(rows, LocalFile.rowsOf(List.of(file.getKey())));
            if (vector == null && !rows.isEmpty()) {
                return null;
            }
            entries.add(file.getKey().withDeletionVector(vector));
        }
        return entries;
    }

    private Map<Integer, RoaringBitmap> lostRows(Set<DataFile> wanted, Function<DataFile, RoaringBitmap> deleted) {
        Map<Integer, RoaringBitmap> lost = new HashMap<>();
        for (int number = 0; number < files.size(); number++) {
            if (wanted.contains(files.get(number))) {
                lost.put(number, deleted.apply(files.get(number)));
            }
        }
        lost.values().removeIf(RoaringBitmap::isEmpty);
        return lost;
    }

    private long rowsOf(List<Integer> numbers) {
        return numbers.stream().mapToLong(number -> rowsByFile[number]).sum();
    }

    /** A query for each new file. Those of one partition have equally many rows, and follow each other in the order. */
    private List<String> pieces(Part part, List<Integer> numbers) {
        List<String> pieces = new ArrayList<>();
        for (List<Integer> partition : numbers.stream()
                .collect(Collectors.groupingBy(number -> files.get(number).partitionValues()))
                .values()) {
            long bytes = partition.stream()
                    .mapToLong(number -> files.get(number).size())
                    .sum();
            long count = Math.max(1 + (rowsOf(partition) - 1) / mostFileRows, Math.round((double) bytes / fileBytes));
            String rows = FileScan.ofFiles(part.rows, partition);
            engine.forEachRow(
                    "SELECT min(place), max(place) FROM (SELECT %1$s AS place, ntile(%2$s) OVER (ORDER BY %1$s) AS piece %3$s) GROUP BY piece ORDER BY piece"
                            .formatted(PLACE, count, rows),
                    range -> pieces.add("%1$s AND %2$s BETWEEN %3$s AND %4$s ORDER BY %2$s"
                            .formatted(rows, PLACE, range.getLong(1), range.getLong(2))));
        }
        return pieces;
    }
}
