package dev.ledgerline.delta.parquet;

import dev.ledgerline.parquet.StoredChunk;
import java.math.BigInteger;
import java.util.List;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.schema.MessageType;

/** Compares the decimals that a file stores as bytes with the bounds in its footer. */
public final class DecimalValues {
    private DecimalValues() {}

    /** Needs all the column's chunks, in the footer's order. */
    public static boolean lieWithinBounds(ParquetInput file, String column, List<StoredChunk> chunks) {
        MessageType wanted =
                new MessageType(file.schema().getName(), file.schema().getType(column));
        int leaves = wanted.getColumns().size();
        boolean[] within = {chunks.size() == leaves * file.rowGroupCount()};
        for (int rowGroup = 0; within[0] && rowGroup < file.rowGroupCount(); rowGroup++) {
            List<StoredChunk> decimals = chunks.subList(rowGroup * leaves, (rowGroup + 1) * leaves).stream()
                    .filter(chunk -> chunk.leaf().isDecimalInBytes())
                    .toList();
            file.read(rowGroup, wanted, new GroupRecordConverter(wanted), row -> {
                for (StoredChunk chunk : decimals) {
                    within[0] &= lieWithin(row, 0, chunk);
                }
            });
        }
        return within[0];
    }

    private static boolean lieWithin(Group group, int depth, StoredChunk chunk) {
        List<String> path = chunk.metadata().getPath_in_schema();
        int field = group.getType().getFieldIndex(path.get(depth));
        boolean within = true;
        for (int i = 0; i < group.getFieldRepetitionCount(field); i++) {
            within &= depth + 1 < path.size()
                    ? lieWithin(group.getGroup(field, i), depth + 1, chunk)
                    : liesWithin(new BigInteger(group.getBinary(field, i).getBytes()), chunk);
        }
        return within;
    }

    private static boolean liesWithin(BigInteger value, StoredChunk chunk) {
        BigInteger least = chunk.unscaledBound(false);
        BigInteger greatest = chunk.unscaledBound(true);
        return (least == null || least.compareTo(value) <= 0) && (greatest == null || value.compareTo(greatest) <= 0);
    }
}
