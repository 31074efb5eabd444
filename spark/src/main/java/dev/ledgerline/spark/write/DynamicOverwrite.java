package dev.ledgerline.spark.write;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.Conditions;
import dev.ledgerline.spark.scan.PartitionFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CreateStruct;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.StringTrimRight;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.catalyst.util.TypeUtils;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the partitions that get new rows. The driver holds their values, and executors find their files. Values are
 * compared, since writers spell one in several ways.
 */
record DynamicOverwrite(ColumnLayout layout) implements Overwrite {
    /** More would not fit in a commit's condition. */
    private static final int MOST_VALUES_TO_NAME = 400;

    @Override
    public boolean needsPartitions() {
        return true;
    }

    @Override
    public Scope scope(List<Handle> written) {
        StructField[] fields = layout.partitionSchema().fields();
        List<Attribute> columns =
                Stream.of(fields).<Attribute>map(DataTypeUtils::toAttribute).toList();
        List<InternalRow> partitions = written.stream()
                .flatMap(Handle::partitions)
                .distinct()
                .<InternalRow>map(texts -> new GenericInternalRow(IntStream.range(0, fields.length)
                        .mapToObj(i -> valueOf(texts.get(i), fields[i]))
                        .toArray()))
                .toList();
        Expression key = CreateStruct.apply(Trees.seq(columns.stream()
                .<Expression>map(column -> layout.isPadded(column.name()) ? new StringTrimRight(column) : column)
                .toList()));
        Expression isWritten = new InSet(key, Trees.seq(partitions).toSet());
        return new Scope(narrowest(columns, partitions), PartitionFilter.of(List.of(isWritten), layout));
    }

    private static @Nullable Object valueOf(@Nullable String text, StructField column) {
        Object value = PartitionText.parse(text, column.dataType());
        return Schemas.isPadded(column) && value instanceof UTF8String padded ? padded.trimRight() : value;
    }

    /** The narrowest condition that covers the partitions and that a commit can state, so that others' are left free. */
    private List<Filter> narrowest(List<Attribute> columns, List<InternalRow> partitions) {
        List<List<Expression>> choices = new ArrayList<>();
        if (partitions.size() <= MOST_VALUES_TO_NAME) {
            choices.add(List.of(anyOf(partitions.stream()
                    .map(partition -> eachColumn(columns, List.of(partition), MOST_VALUES_TO_NAME).stream()
                            .reduce(And::new)
                            .orElseThrow())
                    .toList())));
        }
        for (int mostValues = MOST_VALUES_TO_NAME; mostValues > 0; mostValues /= 2) {
            choices.add(eachColumn(columns, partitions, mostValues));
        }
        Conditions conditions = new Conditions(layout);
        List<Filter> filters = List.of();
        for (List<Expression> choice : choices) {
            filters = List.of(Conditions.filtersOf(choice.stream()));
            String sql = conditions.toSql(filters.toArray(Filter[]::new));
            if (sql != null && Effect.canState(sql)) {
                break;
            }
        }
        return filters;
    }

    /** For each column a list of its values, or their range if there are over {@code mostValues}. */
    private static List<Expression> eachColumn(List<Attribute> columns, List<InternalRow> partitions, int mostValues) {
        List<Expression> tests = new ArrayList<>();
        for (Attribute column : columns) {
            int position = tests.size();
            Comparator<Object> order = TypeUtils.getInterpretedOrdering(column.dataType());
            List<Expression> values = partitions.stream()
                    .map(partition -> partition.get(position, column.dataType()))
                    .filter(Objects::nonNull)
                    .distinct()
                    .sorted(order)
                    .<Expression>map(value -> new Literal(value, column.dataType()))
                    .toList();
            List<Expression> cases = new ArrayList<>();
            if (values.size() > mostValues) {
                cases.add(new And(
                        new GreaterThanOrEqual(column, values.get(0)),
                        new LessThanOrEqual(column, values.get(values.size() - 1))));
            } else if (!values.isEmpty()) {
                cases.add(values.size() == 1 ? new EqualTo(column, values.get(0)) : new In(column, Trees.seq(values)));
            }
            if (partitions.stream().anyMatch(partition -> partition.isNullAt(position))) {
                cases.add(new IsNull(column));
            }
            tests.add(anyOf(cases));
        }
        return tests;
    }

    /** Balanced, since a plan's condition cannot nest deeply. */
    private static Expression anyOf(List<Expression> tests) {
        int half = tests.size() / 2;
        if (half == 0) {
            return tests.isEmpty() ? Literal.FalseLiteral() : tests.get(0);
        }
        return new Or(anyOf(tests.subList(0, half)), anyOf(tests.subList(half, tests.size())));
    }
}
