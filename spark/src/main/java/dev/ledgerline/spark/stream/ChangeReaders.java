package dev.ledgerline.spark.stream;

import dev.ledgerline.client.FileChange;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.scan.ChainedReader;
import dev.ledgerline.spark.scan.FilePart;
import dev.ledgerline.spark.scan.ListedFiles;
import dev.ledgerline.spark.scan.MappedReader;
import dev.ledgerline.spark.scan.WholeRowReaders;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** On an executor, reads the changed rows of a {@link ChangeTask}, and labels them. */
record ChangeReaders(PartitionReaderFactory files, StructType columns) implements PartitionReaderFactory {
    static ChangeReaders of(ColumnLayout layout) {
        return new ChangeReaders(WholeRowReaders.of(layout, false), layout.schema());
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition input) {
        ChangeTask task = (ChangeTask) input;
        UnsafeProjection shown = UnsafeProjection.create(columns);
        return new ChainedReader<>(task.steps().iterator(), step -> {
            if (step.before().isEmpty() || step.after().isEmpty()) {
                boolean isAfter = step.before().isEmpty();
                UTF8String type = UTF8String.fromString(FileChange.typeOf(isAfter, false));
                return labelled(read(task, isAfter ? step.after() : step.before(), shown), step, () -> type);
            }
            RowDifference changed = new RowDifference(
                    columns, step.key(), read(task, step.before(), shown), read(task, step.after(), shown));
            return labelled(changed, step, () -> UTF8String.fromString(changed.type()));
        });
    }

    private PartitionReader<InternalRow> read(ChangeTask task, List<FilePart> parts, UnsafeProjection shown) {
        return new MappedReader<>(files.createReader(new ListedFiles(task.table(), parts)), shown::apply);
    }

    private static PartitionReader<InternalRow> labelled(
            PartitionReader<InternalRow> rows, ChangeTask.Step step, Supplier<UTF8String> type) {
        InternalRow labels = new GenericInternalRow(3);
        labels.setLong(1, step.version());
        labels.setLong(2, TimeUnit.MILLISECONDS.toMicros(step.timeMillis()));
        JoinedRow joined = new JoinedRow();
        return new MappedReader<>(rows, row -> {
            labels.update(0, type.get());
            return joined.apply(row, labels);
        });
    }
}
