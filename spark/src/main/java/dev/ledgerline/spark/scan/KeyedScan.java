package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.LedgerlineTable;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.SupportsRuntimeV2Filtering;
import org.apache.spark.sql.sources.AlwaysFalse;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;

/** A plain read of key columns, which the values on the other side of a join can narrow. */
final class KeyedScan extends PlanScan implements SupportsRuntimeV2Filtering {
    private final ReadColumns columns;
    private final Pushed pushed;
    private final List<String> keyColumns;
    private final Function<String, FileSelection> planner;

    /**
     * Several steps of a query can share a scan, and only some of them the join. Spark asks for the batch right after it
     * has given the values, on the same thread.
     */
    @SuppressWarnings("ThreadLocalUsage") // No value outlives the next call.
    private final ThreadLocal<@Nullable PlanScan> nextBatch = new ThreadLocal<>();

    /** @param planner gives the files that also meet a further condition */
    KeyedScan(
            FileSelection files,
            ReadColumns columns,
            Pushed pushed,
            List<String> keyColumns,
            Function<String, FileSelection> planner) {
        super(files, columns, pushed);
        this.columns = columns;
        this.pushed = pushed;
        this.keyColumns = keyColumns;
        this.planner = planner;
    }

    /** A scan with at least the rows that have one of these values, which are in Spark's internal form. */
    private PlanScan among(String column, List<? extends @Nullable Object> values) {
        DataType type = readSchema().apply(column).dataType();
        Object[] plain = values.stream()
                .filter(Objects::nonNull)
                .distinct()
                .map(value -> CatalystTypeConverters.convertToScala(value, type))
                .toArray();
        Filter filter = plain.length == 0 ? new AlwaysFalse() : new In(LedgerlineTable.quoted(column), plain);
        String condition = new Conditions(columns.layout()).toSql(new Filter[] {filter});
        return condition == null ? this : new PlanScan(planner.apply(condition), columns, pushed);
    }

    @Override
    public NamedReference[] filterAttributes() {
        return keyColumns.stream()
                .map(name -> Expressions.column(LedgerlineTable.quoted(name)))
                .toArray(NamedReference[]::new);
    }

    @Override
    public void filter(Predicate[] predicates) {
        PlanScan narrowest = this;
        for (Predicate predicate : predicates) {
            Expression[] operands = predicate.children();
            if (predicate.name().equals("IN")
                    && operands[0] instanceof NamedReference column
                    && column.fieldNames().length == 1
                    && keyColumns.contains(column.fieldNames()[0])) {
                List<Object> values = Stream.of(operands)
                        .skip(1)
                        .<Object>map(value -> ((Literal<?>) value).value())
                        .toList();
                PlanScan narrowed = among(column.fieldNames()[0], values);
                narrowest = narrowed.files().files() < narrowest.files().files() ? narrowed : narrowest;
            }
        }
        nextBatch.set(narrowest);
    }

    @Override
    public Batch toBatch() {
        PlanScan narrowed = nextBatch.get();
        nextBatch.remove();
        return narrowed == null ? this : narrowed;
    }
}
