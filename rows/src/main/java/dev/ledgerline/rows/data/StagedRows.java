package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rows of some data files, read once and put in the order of the table's clustering columns. Any of the files can
 * then be packed, so losing one of them to another writer costs neither the reading nor the sort again.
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
    private final long[] rowsByFile;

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
        this.rowsByFile = new long[local.size()];
        List<ParquetGroup> groups = new FileScan(engine, table, local).groups();
        for (ParquetGroup group : groups) {
            for (int i = 0; i < group.files().size(); i++) {
                rowsByFile[group.positions().get(i)] = group.files().get(i).rows();
            }
        }
        for (ExtraFields extras : ExtraFields.of(table, groups)) {
            String rows = new FileScan(engine, table, local, extras.groups()).numberedRowsWith(extras::read);
            parts.add(new Part(extras, engine.keep(clusterBy.isEmpty() ? rows : sorted(rows))));
        }
    }

    private String sorted(String rows) {
        Map<Object, String> numbers = new HashMap<>();
        List<String> partitions = new ArrayList<>();
        for (DataFile file : files) {
            partitions.add(numbers.computeIfAbsent(file.partitionValues(), values -> Integer.toString(numbers.size())));
        }
        return "SELECT *, row_number() OVER (ORDER BY %s, %s, %s) AS %s FROM (SELECT *, %s[%s + 1]::INTEGER AS %1$s FROM (%s))"
                .formatted(
                        PARTITION,
                        Sql.names(clusterBy),
                        FileScan.ROW_ID,
                        PLACE,
                        engine.constantList(partitions),
                        FileScan.FILE_NUMBER,
                        rows);
    }

    /** Writes the rows of those files into scratch space. It fails unless they are as many as the footers count. */
    public List<LocalFile> write(Set<DataFile> wanted) {
        List<LocalFile> written = new ArrayList<>();
        for (Part part : parts) {
            List<Integer> numbers = part.extras.groups().stream()
                    .flatMap(group -> group.positions().stream())
                    .filter(number -> wanted.contains(files.get(number)))
                    .toList();
            if (!numbers.isEmpty()) {
                List<LocalFile> some = clusterBy.isEmpty()
                        ? writer.write(FileScan.ofFiles(part.rows, numbers), part.extras)
                        : writer.writeEach(pieces(part, numbers), part.extras);
                written.addAll(FileWriter.requireRows(
                        some,
                        numbers.stream().mapToLong(number -> rowsByFile[number]).sum()));
            }
        }
        return written;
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
            long count = Math.max(1, Math.round((double) bytes / fileBytes));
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
