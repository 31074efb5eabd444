package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.Trees;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.ProjectingInternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes the deleted rows out of what {@link ParquetReaders} give.
 *
 * @param returned the scan's columns
 * @param position the column of the reader's that has each row's place in its file
 */
record LiveRows(StructType returned, int position, boolean returnsPosition) implements Serializable {
    static LiveRows of(ReadColumns columns) {
        return new LiveRows(
                columns.all(), columns.stored().size(), !columns.position().isEmpty());
    }

    private IntStream sources() {
        return IntStream.range(0, returned.size())
                .map(column -> returnsPosition || column < position ? column : column + 1);
    }

    PartitionReader<InternalRow> inRows(PartitionReader<InternalRow> all, RoaringBitmap deleted) {
        ProjectingInternalRow shown = ProjectingInternalRow.apply(
                returned, Trees.seq(sources().<Object>mapToObj(column -> column).toList()));
        return new PartitionReader<>() {
            @Override
            public boolean next() throws IOException {
                while (all.next()) {
                    InternalRow row = all.get();
                    if (isLive(row.getLong(position), deleted)) {
                        shown.project(row);
                        return true;
                    }
                }
                return false;
            }

            @Override
            public InternalRow get() {
                return shown;
            }

            @Override
            public void close() throws IOException {
                all.close();
            }
        };
    }

    PartitionReader<ColumnarBatch> inBatches(PartitionReader<ColumnarBatch> all, RoaringBitmap deleted) {
        return new MappedReader<>(all, batch -> {
            int[] live = deleted.isEmpty() ? null : liveIn(batch, deleted);
            ColumnVector[] columns = sources()
                    .mapToObj(batch::column)
                    .map(column ->
                            live == null || live.length == batch.numRows() ? column : new SelectedVector(column, live))
                    .toArray(ColumnVector[]::new);
            return new ColumnarBatch(columns, live == null ? batch.numRows() : live.length);
        });
    }

    private int[] liveIn(ColumnarBatch batch, RoaringBitmap deleted) {
        ColumnVector positions = batch.column(position);
        int[] live = new int[batch.numRows()];
        int count = 0;
        for (int row = 0; row < live.length; row++) {
            if (isLive(positions.getLong(row), deleted)) {
                live[count++] = row;
            }
        }
        return Arrays.copyOf(live, count);
    }

    private static boolean isLive(long place, RoaringBitmap deleted) {
        return place > Integer.MAX_VALUE || !deleted.contains((int) place);
    }
}
