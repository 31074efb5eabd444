package dev.ledgerline.spark.io;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.parquet.Origin;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.parquet.StoredScalar.Form;
import dev.ledgerline.spark.scan.FilePart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.execution.datasources.parquet.ParquetRowConverter;
import org.apache.spark.sql.types.StructType;

/**
 * Refuses the timestamps that Spark would change as it reads them. It cuts nanoseconds off an INT96, and converts a time
 * before 1900 in its legacy calendar by the machine's zone if the file does not name the writer's. No footer rules out
 * either, so the values of such columns are read once more.
 */
final class TimeCheck {
    private static final long FIRST_MODERN_MICROS =
            TimeUnit.DAYS.toMicros(LocalDate.of(1900, 1, 1).toEpochDay());

    private TimeCheck() {}

    static boolean isNeeded(StoredScalar leaf, Origin origin) {
        return leaf.form() == Form.INT96
                || (leaf.type() == Primitive.TIMESTAMP && leaf.isInLegacyCalendar(origin) && origin.timeZone() == null);
    }

    /** @param stored the columns that are read, as files name them */
    static void requireExact(String location, FilePart part, Origin origin, StructType stored, Configuration hadoop) {
        try (ParquetFileReader file = ParquetFileReader.open(
                HadoopInputFile.fromPath(StoreFileSystem.pathOf(location), hadoop),
                HadoopReadOptions.builder(hadoop)
                        .withRange(part.start(), part.start() + part.length())
                        .build())) {
            FileMetaData footer = file.getFileMetaData();
            MessageType schema = footer.getSchema();
            MessageType read = ParquetReadSupport.clipParquetSchema(schema, stored, false, false, false);
            List<ColumnDescriptor> times = schema.getColumns().stream()
                    .filter(column -> read.containsPath(column.getPath()) && (isInt96(column) || isInstant(column)))
                    .toList();
            file.setRequestedSchema(times);
            for (int group = 0; group < file.getRowGroups().size(); group++) {
                if (file.getRowGroups().get(group).getRowCount() == 0) {
                    continue;
                }
                try (PageReadStore pages = file.readRowGroup(group)) {
                    ColumnReadStoreImpl columns = new ColumnReadStoreImpl(
                            pages, new DummyRecordConverter(schema).getRootConverter(), schema, footer.getCreatedBy());
                    for (ColumnDescriptor column : times) {
                        requireExact(
                                location,
                                origin,
                                columns.getColumnReader(column),
                                pages.getPageReader(column).getTotalValueCount());
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void requireExact(String location, Origin origin, ColumnReader values, long count) {
        ColumnDescriptor column = values.getDescriptor();
        boolean isInt96 = isInt96(column);
        boolean lacksZone = origin.timeZone() == null && (isInt96 ? origin.legacyInt96() : origin.legacyCalendar());
        for (long i = 0; i < count; i++, values.consume()) {
            if (values.getCurrentDefinitionLevel() < column.getMaxDefinitionLevel()) {
                continue;
            }
            if (isInt96 && nanosOfDay(values.getBinary()) % 1000 != 0) {
                throw refusal(location, column, "is finer than a microsecond, which a table cannot hold. Round it");
            }
            long micros = isInt96 ? ParquetRowConverter.binaryToSQLTimestamp(values.getBinary()) : micros(values);
            if (lacksZone && micros < FIRST_MODERN_MICROS) {
                throw refusal(
                        location,
                        column,
                        "lies before 1900 in Spark's legacy calendar, where its meaning depends on the writer's time"
                                + " zone, which the file does not name. Read the file with Spark in that zone");
            }
        }
    }

    private static boolean isInt96(ColumnDescriptor column) {
        return column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96;
    }

    private static boolean isInstant(ColumnDescriptor column) {
        return column.getPrimitiveType().getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation time
                && time.isAdjustedToUTC();
    }

    private static long nanosOfDay(Binary int96) {
        return int96.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).getLong();
    }

    private static long micros(ColumnReader values) {
        TimestampLogicalTypeAnnotation type = (TimestampLogicalTypeAnnotation)
                values.getDescriptor().getPrimitiveType().getLogicalTypeAnnotation();
        return type.getUnit() == LogicalTypeAnnotation.TimeUnit.MILLIS
                ? TimeUnit.MILLISECONDS.toMicros(values.getLong())
                : values.getLong();
    }

    private static LedgerlineException refusal(String location, ColumnDescriptor column, String problem) {
        return LedgerlineException.badRequest(
                location + " has a time in the column '" + String.join(".", column.getPath()) + "' that " + problem
                        + ", append the rows anew, and remove the file.");
    }
}
