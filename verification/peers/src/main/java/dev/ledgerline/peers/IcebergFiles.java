package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shape;
import dev.ledgerline.bench.model.Shipments;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The synthetic schema and files in Iceberg's terms. Safe to share between threads. */
final class IcebergFiles {
    private final Shipments table;
    private final Schema schema;
    private final PartitionSpec partitioning;

    IcebergFiles(Shipments table) {
        this.table = table;
        this.schema = new Schema(table.columns().stream()
                .map(column -> Types.NestedField.optional(fieldId(column), column.name(), type(column.shape())))
                .toList());
        this.partitioning =
                PartitionSpec.builderFor(schema).identity("event_date").build();
    }

    Schema schema() {
        return schema;
    }

    PartitionSpec partitioning() {
        return partitioning;
    }

    DataFile withStatistics(long number) {
        FileEntry entry = new FileEntry(table).moveTo(number);
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, ByteBuffer> minimums = new HashMap<>();
        Map<Integer, ByteBuffer> maximums = new HashMap<>();
        for (Column column : table.columns()) {
            entry.select(column);
            if (entry.hasNullCount()) {
                nullCounts.put(fieldId(column), entry.nullCount());
            }
            if (entry.hasBounds()) {
                minimums.put(fieldId(column), bound(column, entry.minimum()));
                maximums.put(fieldId(column), bound(column, entry.maximum()));
            }
        }
        return describe(number, entry)
                .withMetrics(new Metrics(entry.records(), null, null, nullCounts, null, minimums, maximums))
                .build();
    }

    /** Enough to remove the file. */
    DataFile withoutStatistics(long number) {
        return describe(number, new FileEntry(table).moveTo(number)).build();
    }

    private DataFiles.Builder describe(long number, FileEntry entry) {
        return DataFiles.builder(partitioning)
                .withFormat(FileFormat.PARQUET)
                .withPath(table.names().path(number))
                .withFileSizeInBytes(entry.sizeBytes())
                .withRecordCount(entry.records())
                .withPartitionValues(List.of(Shape.EVENT_DATE.text(entry.day())));
    }

    Expression filter(Query query) {
        Expression days = query.lastDay() == Query.OPEN
                ? Expressions.alwaysTrue()
                : between(Columns.EVENT_DATE, query.firstDay(), query.lastDay());
        return query.column().equals(Columns.EVENT_DATE)
                ? days
                : Expressions.and(days, between(query.column(), query.low(), query.high()));
    }

    private Expression between(Column column, long low, long high) {
        return Expressions.and(
                Expressions.greaterThanOrEqual(column.name(), typed(column, low)),
                high == Query.OPEN
                        ? Expressions.alwaysTrue()
                        : Expressions.lessThanOrEqual(column.name(), typed(column, high)));
    }

    private ByteBuffer bound(Column column, long value) {
        return Conversions.toByteBuffer(schema.findType(fieldId(column)), typed(column, value));
    }

    private Object typed(Column column, long value) {
        return switch (schema.findType(fieldId(column)).typeId()) {
            case INTEGER, DATE -> Integer.valueOf((int) value);
            case TIMESTAMP -> Long.valueOf(value * 1_000);
            case DOUBLE -> Double.valueOf(column.shape().toDouble(value));
            case DECIMAL -> BigDecimal.valueOf(value, 2);
            case STRING -> column.shape().text(value);
            default -> Long.valueOf(value);
        };
    }

    private static Type type(Shape shape) {
        return switch (shape.type().toString()) {
            case "integer" -> Types.IntegerType.get();
            case "timestamp" -> Types.TimestampType.withZone();
            default -> Types.fromPrimitiveString(shape.type().toString());
        };
    }

    private static int fieldId(Column column) {
        return column.index() + 1;
    }
}
