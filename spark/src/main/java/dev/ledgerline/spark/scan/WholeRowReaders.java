package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Trees;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.ProjectingInternalRow;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/**
 * Reads all columns in the table's order, and then the hidden ones. Spark takes a stream's columns by position, and does
 * not say whether it wants the latter.
 *
 * @param positions where {@code stored} has each column
 */
public record WholeRowReaders(PartitionReaderFactory stored, StructType columns, List<Integer> positions)
        implements PartitionReaderFactory {
    public static WholeRowReaders of(ColumnLayout layout, boolean forRewrite) {
        StructType columns = layout.schema();
        for (MetadataColumn hidden : FileColumns.of(layout).all()) {
            columns = columns.add(hidden.name(), hidden.dataType());
        }
        ReadColumns read = new ReadColumns(layout, columns);
        return new WholeRowReaders(
                SliceReaders.of(read, Pushed.NOTHING, forRewrite),
                columns,
                Stream.of(columns.fieldNames()).map(read.all()::fieldIndex).toList());
    }

    @Override
    public boolean supportColumnarReads(InputPartition input) {
        return stored.supportColumnarReads(input);
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition input) {
        ProjectingInternalRow ordered = ProjectingInternalRow.apply(columns, Trees.seq(List.<Object>copyOf(positions)));
        return new MappedReader<>(stored.createReader(input), row -> {
            ordered.project(row);
            return ordered;
        });
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition input) {
        return new MappedReader<>(
                stored.createColumnarReader(input),
                batch -> new ColumnarBatch(
                        positions.stream().map(batch::column).toArray(ColumnVector[]::new), batch.numRows()));
    }
}
