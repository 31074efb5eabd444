package dev.ledgerline.spark.write;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.FilePart;
import dev.ledgerline.spark.scan.ListedFiles;
import dev.ledgerline.spark.scan.PartitionFilter;
import dev.ledgerline.spark.scan.Pushed;
import dev.ledgerline.spark.scan.ReadColumns;
import dev.ledgerline.spark.scan.Slice;
import dev.ledgerline.spark.scan.SliceReaders;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;

/**
 * A task that takes the rows of a {@link ReplaceWhere} out of a slice's files. It reads the tested columns first, leaves a
 * file without such rows alone, and copies the other rows of a file that has both kinds.
 */
record RowRemoval(ReplaceWhere replaced, PartitionFilter partitions, Reader tested, Reader whole, TaskWriters writers)
        implements Serializable {

    private enum Match {
        NONE,
        SOME,
        ALL
    }

    private record Reader(PartitionReaderFactory factory, StructType columns) implements Serializable {
        static Reader of(ColumnLayout layout, StructType required, boolean forRewrite) {
            ReadColumns columns = new ReadColumns(layout, required);
            return new Reader(SliceReaders.of(columns, Pushed.NOTHING, forRewrite), columns.all());
        }

        PartitionReader<InternalRow> open(TableRef table, DataFile file) {
            return factory.createReader(new ListedFiles(table, List.of(FilePart.whole(file))));
        }
    }

    /** On the driver. */
    static RowRemoval of(ReplaceWhere replaced, PartitionFilter partitions, TaskWriters writers) {
        ColumnLayout layout = replaced.layout();
        return new RowRemoval(
                replaced,
                partitions,
                Reader.of(layout, Schemas.select(layout.schema(), replaced.testedColumns()), false),
                Reader.of(layout, layout.schema(), true),
                writers);
    }

    Handle apply(Slice slice) throws IOException {
        BasePredicate test = replaced.newTest(tested.columns);
        List<String> removed = new ArrayList<>();
        List<DataFile> split = new ArrayList<>();
        for (DataFile file : slice.fetch()) {
            Match match = partitions.holdsFor(file) ? match(slice.table(), file, test) : Match.NONE;
            if (match != Match.NONE) {
                removed.add(file.path());
            }
            if (match == Match.SOME) {
                split.add(file);
            }
        }
        Handle removals = new TableStore(slice.table()).record(change -> removed.forEach(change::remove));
        return split.isEmpty() ? removals : removals.and(copyOtherRows(slice.table(), split));
    }

    private Match match(TableRef table, DataFile file, BasePredicate test) throws IOException {
        boolean hasMatch = false;
        boolean hasOther = false;
        try (PartitionReader<InternalRow> rows = tested.open(table, file)) {
            while (!(hasMatch && hasOther) && rows.next()) {
                boolean matches = test.eval(rows.get());
                hasMatch |= matches;
                hasOther |= !matches;
            }
        }
        return !hasMatch ? Match.NONE : hasOther ? Match.SOME : Match.ALL;
    }

    private Handle copyOtherRows(TableRef table, List<DataFile> files) throws IOException {
        BasePredicate test = replaced.newTest(whole.columns);
        UnsafeProjection inTableOrder = UnsafeProjection.create(
                Trees.seq(Stream.of(replaced.layout().schema().fields())
                        .<Expression>map(column ->
                                new BoundReference(whole.columns.fieldIndex(column.name()), column.dataType(), true))
                        .toList()));
        try (TaskWriter copies = new TaskWriter(writers)) {
            for (DataFile file : files) {
                try (PartitionReader<InternalRow> rows = whole.open(table, file)) {
                    while (rows.next()) {
                        InternalRow row = rows.get();
                        if (!test.eval(row)) {
                            copies.write(inTableOrder.apply(row));
                        }
                    }
                }
                copies.finishFile();
            }
            return Handle.of(copies.commit());
        }
    }
}
