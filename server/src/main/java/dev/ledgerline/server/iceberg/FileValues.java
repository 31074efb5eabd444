package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.LongVector;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed record counts and partition values of files, read a block at a time. Not thread-safe. */
final class FileValues {
    private final BlockReader blocks = new BlockReader();
    private final LongVector recordCounts = new LongVector();
    private final List<Vector> partitionValues;

    /** The run and the rows of it that the vectors hold. */
    private @Nullable Run run;

    private int blockStart;
    private int blockEnd;

    FileValues(List<DataType> partitionTypes) {
        partitionValues = vectorsOf(partitionTypes);
    }

    static List<Vector> vectorsOf(List<DataType> types) {
        return types.stream()
                .map(type -> ValueCodec.of(type).kind().newVector())
                .toList();
    }

    /** Returns the index at which the vectors hold that row, until the next call. */
    int seek(Run wanted, int row) {
        if (!wanted.equals(run) || row < blockStart || row >= blockEnd) {
            Part part = wanted.part(wanted.partOf(row));
            int block = part.blockOf(row);
            blocks.readRecordCounts(part, block, recordCounts);
            for (int column = 0; column < partitionValues.size(); column++) {
                Vector values = partitionValues.get(column);
                blocks.read(part, StreamId.partition(column, values.kind()), block, values);
            }
            run = wanted;
            blockStart = part.blockFirstRow(block);
            blockEnd = blockStart + part.blockRows(block);
        }
        return row - blockStart;
    }

    LongVector recordCounts() {
        return recordCounts;
    }

    Vector partitionValues(int column) {
        return partitionValues.get(column);
    }
}
