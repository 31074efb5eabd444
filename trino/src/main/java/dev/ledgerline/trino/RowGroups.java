package dev.ledgerline.trino;

import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.IntStatistics;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Row groups of a file's piece that one reader can decode.
 *
 * @param firstRows the position in the file at which each begins
 * @param wideDeltas the paths of the INT32 fields whose deltas may need more bits than their values, as DuckDB's do.
 *     Trino decodes those only if it takes them for INT64, which no other encoding allows
 */
record RowGroups(Set<Long> firstRows, Set<List<String>> wideDeltas) {
    private static final Set<Encoding> DELTAS_AND_LEVELS = Set.of(Encoding.DELTA_BINARY_PACKED, Encoding.RLE);

    /** Never empty. */
    static List<RowGroups> among(List<BlockMetadata> groups) {
        Map<Set<List<String>>, Set<Long>> kinds = new LinkedHashMap<>();
        for (BlockMetadata group : groups) {
            Set<List<String>> wide = group.columns().stream()
                    .filter(RowGroups::mayHaveWideDeltas)
                    .map(chunk -> List.of(chunk.getPath().toArray()))
                    .collect(Collectors.toSet());
            kinds.computeIfAbsent(wide, _ -> new HashSet<>()).add(group.fileRowCountOffset());
        }
        return kinds.isEmpty()
                ? List.of(new RowGroups(Set.of(), Set.of()))
                : kinds.entrySet().stream()
                        .map(kind -> new RowGroups(kind.getValue(), kind.getKey()))
                        .toList();
    }

    private static boolean mayHaveWideDeltas(ColumnChunkMetadata chunk) {
        if (chunk.getPrimitiveType().getPrimitiveTypeName() != PrimitiveTypeName.INT32
                || !chunk.getEncodings().contains(Encoding.DELTA_BINARY_PACKED)
                || !DELTAS_AND_LEVELS.containsAll(chunk.getEncodings())) {
            return false;
        }
        int bits = chunk.getPrimitiveType().getLogicalTypeAnnotation() instanceof IntLogicalTypeAnnotation whole
                ? whole.getBitWidth()
                : Integer.SIZE;
        return !(chunk.getStatistics() instanceof IntStatistics bounds)
                || !bounds.hasNonNullValue()
                || (long) bounds.getMax() - bounds.getMin() >= 1L << (bits - 1);
    }
}
