package dev.ledgerline.spark.write;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.PartitionText;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.Conditions;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PaddedRows;
import dev.ledgerline.spark.scan.PartitionFilter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Predicate;
import org.apache.spark.sql.types.StructType;

/**
 * Replaces the rows that meet a condition, and takes no others, so that a repeat changes nothing.
 *
 * @param condition over the table's columns, by their own names
 */
record ReplaceWhere(Expression condition, ColumnLayout layout) implements Overwrite {
    private static final int LONGEST_SHOWN_VALUE = 100;

    @Override
    public Scope scope(List<Handle> written) {
        List<Expression> ofPartitions = conjuncts(condition)
                .filter(this::testsOnlyPartitions)
                .map(this::padded)
                .toList();
        return new Scope(List.of(Conditions.filtersOf(conjuncts(condition))), PartitionFilter.of(ofPartitions, layout));
    }

    /** A test of other columns can split a file. */
    @Override
    public Outcome complete(Effect effect, TaskWriters writers) {
        if (testsOnlyPartitions(condition)) {
            return new Outcome(effect, List.of());
        }
        FileSelection files = Objects.requireNonNull(effect.replaced());
        RowRemoval removal = RowRemoval.of(this, effect.partitions(), writers);
        return new Outcome(effect.marking(Effect.Marks.NONE), Handle.fromExecutors(files.slices(), removal::apply));
    }

    @Override
    public Consumer<InternalRow> newRowCheck() {
        StructType columns = layout.schema();
        BasePredicate test = newTest(columns);
        return row -> {
            if (!test.eval(row)) {
                throw LedgerlineException.badRequest(
                        "A new row with " + testedValues(row)
                                + " does not meet the overwrite's condition " + condition.sql()
                                + ", so a repeat would double it. Nothing was committed. Filter the rows, or widen the condition.");
            }
        };
    }

    /** For rows of these columns. A null counts as false. */
    BasePredicate newTest(StructType columns) {
        return Predicate.create(padded(condition)
                .transformUp(Trees.each(
                        Attribute.class,
                        column -> new BoundReference(columns.fieldIndex(column.name()), column.dataType(), true))));
    }

    List<String> testedColumns() {
        return columnsOf(condition);
    }

    private String testedValues(InternalRow row) {
        StructType columns = layout.schema();
        return testedColumns().stream()
                .map(name -> {
                    int position = columns.fieldIndex(name);
                    String text = row.isNullAt(position)
                            ? "NULL"
                            : PartitionText.show(
                                    row.get(position, columns.apply(name).dataType()), columns.apply(name));
                    return name + " = " + text.substring(0, Math.min(text.length(), LONGEST_SHOWN_VALUE));
                })
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private boolean testsOnlyPartitions(Expression test) {
        return layout.partitionBy().containsAll(columnsOf(test));
    }

    /** Spark pads a CHAR column, and what it is compared with, only under some settings. */
    private Expression padded(Expression test) {
        return test.transformUp(Trees.each(Expression.class, this::withOperandsOfOneLength))
                .transformUp(Trees.each(Attribute.class, column -> PaddedRows.padded(column, layout)));
    }

    private Expression withOperandsOfOneLength(Expression test) {
        List<Expression> operands = Trees.list(test.children());
        Optional<Integer> length = operands.stream()
                .flatMap(operand -> operand instanceof Attribute column
                        ? Schemas.charLength(layout.schema().apply(column.name())).stream()
                        : null)
                .findFirst();
        if (length.isPresent() && test instanceof InSet set) {
            List<Expression> values = Trees.list(set.hset().toSeq()).stream()
                    .<Expression>map(value -> new Literal(value, set.child().dataType()))
                    .toList();
            return withOperandsOfOneLength(new In(set.child(), Trees.seq(values)));
        }
        return length.isPresent() && (test instanceof BinaryComparison || test instanceof In)
                ? test.withNewChildren(Trees.seq(PartitionFilter.padded(test, operands, length.get())))
                : test;
    }

    private static List<String> columnsOf(Expression test) {
        return Trees.list(test.references().toSeq()).stream()
                .map(Attribute::name)
                .toList();
    }

    private static Stream<Expression> conjuncts(Expression test) {
        return test instanceof And both
                ? Stream.concat(conjuncts(both.left()), conjuncts(both.right()))
                : Stream.of(test);
    }
}
