package dev.ledgerline.spark.scan;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.Trees;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.Greatest;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.Length;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.StringRPad;
import org.apache.spark.sql.catalyst.expressions.V2ExpressionUtils;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * Tests a file's own partition values as Spark would test its rows. A file is removed unread only if it passes, whatever
 * a plan has listed.
 */
public record PartitionFilter(Expression condition, StructType columns) implements Serializable {
    public static final PartitionFilter ALL = new PartitionFilter(Literal.TrueLiteral(), new StructType());

    /** For predicates that compare partition columns with values */
    public static PartitionFilter of(Predicate[] predicates, ColumnLayout layout) {
        StructType columns = Schemas.select(
                layout.schema(),
                Stream.of(predicates)
                        .flatMap(predicate -> Stream.of(predicate.references()))
                        .map(column -> column.fieldNames()[0])
                        .distinct()
                        .toList());
        Expression all = Stream.of(predicates)
                .map(predicate -> V2ExpressionUtils.toCatalyst(predicate).get())
                .reduce(Literal.TrueLiteral(), And::new);
        return new PartitionFilter(
                all.transformUp(Trees.each(Expression.class, part -> bound(part, columns))), columns);
    }

    /** For tests that refer to partition columns alone, none of them a CHAR */
    public static PartitionFilter of(List<Expression> tests, ColumnLayout layout) {
        Expression all = tests.stream().reduce(Literal.TrueLiteral(), And::new);
        StructType columns = Schemas.select(
                layout.schema(),
                Trees.list(all.references().toSeq()).stream()
                        .map(Attribute::name)
                        .toList());
        return new PartitionFilter(
                all.transformUp(Trees.each(
                        Attribute.class,
                        column -> new BoundReference(columns.fieldIndex(column.name()), column.dataType(), true))),
                columns);
    }

    private static Expression bound(Expression part, StructType columns) {
        if (part instanceof UnresolvedAttribute column) {
            int position = columns.fieldIndex(column.nameParts().head());
            return new BoundReference(position, columns.fields()[position].dataType(), true);
        }
        if (part.children().isEmpty() || !(part.children().head() instanceof BoundReference column)) {
            return part;
        }
        List<Expression> operands = Trees.list(part.children());
        return Schemas.charLength(columns.fields()[column.ordinal()])
                .map(length -> part.withNewChildren(Trees.seq(padded(part, operands, length))))
                .orElse(part);
    }

    /** A CHAR(n) column is read with spaces up to n, and both sides of a comparison are padded to one length. */
    public static List<Expression> padded(Expression test, List<Expression> operands, int length) {
        int count = test instanceof BinaryComparison || test instanceof In ? operands.size() : 1;
        List<Expression> lengths = Stream.<Expression>concat(
                        Stream.of(new Literal(length, DataTypes.IntegerType)),
                        operands.stream().limit(count).map(Length::new))
                .toList();
        Expression longest = new Greatest(Trees.seq(lengths));
        return Stream.concat(
                        operands.stream()
                                .limit(count)
                                .map(text -> new StringRPad(
                                        text, longest, new Literal(UTF8String.fromString(" "), DataTypes.StringType))),
                        operands.stream().skip(count))
                .toList();
    }

    public boolean holdsFor(DataFile file) {
        return holdsIn(file.partitionValues());
    }

    boolean holdsIn(Map<String, @Nullable String> partition) {
        Object[] values = Stream.of(columns.fields())
                .map(column -> PartitionText.parse(partition.get(column.name()), column.dataType()))
                .toArray();
        return Boolean.TRUE.equals(condition.eval(new GenericInternalRow(values)));
    }
}
