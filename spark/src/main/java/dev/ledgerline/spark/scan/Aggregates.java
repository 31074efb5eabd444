package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Schemas;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.aggregate.AggregateFunc;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.aggregate.CountStar;
import org.apache.spark.sql.connector.expressions.aggregate.Max;
import org.apache.spark.sql.connector.expressions.aggregate.Min;
import org.apache.spark.sql.types.AtomicType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/**
 * An aggregation that a summary of the log can answer. Spark finishes it from partial results, which have the groups
 * and then a value for each function.
 */
record Aggregates(ColumnLayout layout, List<Output> outputs) implements Serializable {
    enum Kind {
        GROUP,
        COUNT,
        MIN,
        MAX
    }

    /** A count has no column. */
    record Output(Kind kind, String column) implements Serializable {}

    /** Counts, groups of partition columns, and minima and maxima: those of other columns only without groups. */
    static Optional<Aggregates> of(Aggregation aggregation, ColumnLayout layout) {
        List<Output> outputs = new ArrayList<>();
        for (Expression group : aggregation.groupByExpressions()) {
            columnOf(group, layout)
                    .filter(layout.partitionBy()::contains)
                    .ifPresent(column -> outputs.add(new Output(Kind.GROUP, column)));
        }
        int groups = aggregation.groupByExpressions().length;
        for (AggregateFunc function : aggregation.aggregateExpressions()) {
            if (function instanceof CountStar) {
                outputs.add(new Output(Kind.COUNT, ""));
            } else if (function instanceof Min || function instanceof Max) {
                columnOf(function.children()[0], layout)
                        .filter(column -> groups == 0 || layout.partitionBy().contains(column))
                        .ifPresent(column ->
                                outputs.add(new Output(function instanceof Min ? Kind.MIN : Kind.MAX, column)));
            }
        }
        return outputs.size() == groups + aggregation.aggregateExpressions().length
                ? Optional.of(new Aggregates(layout, outputs))
                : Optional.empty();
    }

    /** Writers spell the bounds of binary values as they please. */
    private static Optional<String> columnOf(Expression argument, ColumnLayout layout) {
        return argument instanceof NamedReference column
                        && column.fieldNames().length == 1
                        && layout.typeAt(column.fieldNames()) instanceof AtomicType type
                        && !(type instanceof BinaryType)
                        && !layout.isPadded(column.fieldNames()[0])
                ? Optional.of(column.fieldNames()[0])
                : Optional.empty();
    }

    boolean hasGroups() {
        return outputs.stream().anyMatch(output -> output.kind == Kind.GROUP);
    }

    ReadColumns columns() {
        return new ReadColumns(
                layout,
                Schemas.select(
                        layout.schema(),
                        outputs.stream()
                                .filter(output -> output.kind != Kind.COUNT)
                                .map(Output::column)
                                .distinct()
                                .toList()));
    }

    /** The columns in files whose minima, or maxima, are asked for. */
    List<String> stored(Kind kind) {
        return outputs.stream()
                .filter(output -> output.kind == kind && !layout.partitionBy().contains(output.column))
                .map(Output::column)
                .toList();
    }

    StructType partialSchema() {
        StructType schema = new StructType();
        for (Output output : outputs) {
            schema = schema.add(
                    output.kind + "(" + output.column + ")",
                    output.kind == Kind.COUNT
                            ? DataTypes.LongType
                            : layout.schema().apply(output.column).dataType());
        }
        return schema;
    }

    /** Makes the partial result of a row of {@link #columns} that stands for some number of rows. */
    BiFunction<InternalRow, Long, InternalRow> partials() {
        StructType read = columns().all();
        int[] positions = outputs.stream()
                .mapToInt(output -> output.kind == Kind.COUNT ? -1 : read.fieldIndex(output.column))
                .toArray();
        return (row, count) -> {
            Object[] values = new Object[positions.length];
            Arrays.setAll(
                    values,
                    i -> positions[i] < 0
                            ? count
                            : row.isNullAt(positions[i])
                                    ? null
                                    : row.get(positions[i], read.fields()[positions[i]].dataType()));
            return new GenericInternalRow(values);
        };
    }
}
