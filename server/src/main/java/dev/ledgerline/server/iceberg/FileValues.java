package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed record counts and partition values of files, read alone or with the rest of their block. Not thread-safe. */
public final class FileValues {
    private static final int NEAR_ROWS = 256;

    private final BlockReader blocks = new BlockReader();
    private final LongVector recordCounts = new LongVector();
    private final List<Vector> partitionValues;

    /** The run and the rows of it that the vectors hold. */
    private @Nullable Run run;

    private int firstRow;
    private int endRow;

    public FileValues(List<DataType> partitionTypes) {
        partitionValues = vectorsOf(partitionTypes);
    }

    public static List<Vector> vectorsOf(List<DataType> types) {
        return types.stream()
                .map(type -> ValueCodec.of(type).kind().newVector())
                .toList();
    }

    /** Returns the index at which the vectors hold that row, until the next call. */
    public int seek(Run wanted, int row) {
        if (!wanted.equals(run) || row < firstRow || row >= endRow) {
            Part part = wanted.part(wanted.partOf(row));
            int block = part.blockOf(row);
            int first = part.blockFirstRow(block);
            boolean isNear = wanted.equals(run) && row >= endRow && row - endRow < NEAR_ROWS;
            int to = isNear ? part.blockRows(block) : row - first + 1;
            blocks.readRecordCounts(part, block, row - first, to, recordCounts);
            for (int column = 0; column < partitionValues.size(); column++) {
                Vector values = partitionValues.get(column);
                blocks.read(part, StreamId.partition(column, values.kind()), block, row - first, to, values);
            }
            run = wanted;
            firstRow = row;
            endRow = first + to;
        }
        return row - firstRow;
    }

    public LongVector recordCounts() {
        return recordCounts;
    }

    public Vector partitionValues(int column) {
        return partitionValues.get(column);
    }
}
