package dev.ledgerline.spark;

import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.execution.datasources.DataSourceStrategy$;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/** Collects the filters and columns that Spark pushes down. */
final class PlanBuilder implements SupportsPushDownCatalystFilters, SupportsPushDownRequiredColumns {
    private final LedgerlineTable table;
    private final CaseInsensitiveStringMap options;
    private final Conditions conditions;
    private final @Nullable Rewrite rewrite;
    private Filter[] filters = {};
    private Filter[] inWholeMilliseconds = {};
    private StructType columns;

    /** With a {@code rewrite}, filters choose files, and every row of those files is read. */
    PlanBuilder(LedgerlineTable table, CaseInsensitiveStringMap options, @Nullable Rewrite rewrite) {
        this.table = table;
        this.options = options;
        this.conditions = new Conditions(table.layoutInPlans());
        this.rewrite = rewrite;
        this.columns = table.layout().schema();
    }

    /**
     * Returns them all, since a plan rules out files and Spark must still test rows. They are translated here, since
     * Spark would do that under the session's settings.
     */
    @Override
    public Seq<Expression> pushFilters(Seq<Expression> tests) {
        filters = translate(Trees.list(tests).stream());
        inWholeMilliseconds = translate(
                Trees.list(tests).stream().filter(test -> !test.exists(PlanBuilder::isFinerThanMilliseconds)));
        return tests;
    }

    private static Filter[] translate(Stream<Expression> tests) {
        return tests.map(test -> FixedSettings.apply(() -> DataSourceStrategy$.MODULE$.translateFilter(test, true)))
                .flatMap(filter -> OptionConverters.toJava(filter).stream())
                .toArray(Filter[]::new);
    }

    /** Spark rounds such a time down to compare it with a row group of milliseconds, and so skips rows that match. */
    private static boolean isFinerThanMilliseconds(Expression value) {
        if (value instanceof InSet in) {
            return in.child().dataType() instanceof TimestampType;
        }
        return value instanceof Literal time
                && time.dataType() instanceof TimestampType
                && time.value() instanceof Long micros
                && micros % 1000 != 0;
    }

    @Override
    public Predicate[] pushedFilters() {
        return Stream.of(filters)
                .filter(filter -> conditions.toSql(new Filter[] {filter}) != null)
                .map(Filter::toV2)
                .toArray(Predicate[]::new);
    }

    @Override
    public void pruneColumns(StructType required) {
        columns = required;
    }

    @Override
    public Scan build() {
        FileSelection files = FileSelection.plan(table.ref(), conditions.toSql(filters), table.keys(), options);
        Provenance.watch(files, columns);
        if (rewrite != null) {
            return rewrite.scanOf(files, new ReadColumns(table.layout(), columns));
        }
        return new PlanScan(files, new ReadColumns(table.layout(), columns), rowGroupFilters());
    }

    private Filter[] rowGroupFilters() {
        if (table.layout().hasColumnMapping()) {
            return new Filter[0];
        }
        return Stream.of(inWholeMilliseconds)
                .filter(filter -> !conditions.testsPaddedColumn(filter))
                .filter(filter -> Stream.of(filter.v2references()).allMatch(this::skipsRowGroupsSafely))
                .toArray(Filter[]::new);
    }

    /**
     * To Parquet's filters -0.0 is not 0.0, and most writers leave NaN out of a row group's maximum. Arrow before 4.0
     * ordered decimals wrongly.
     */
    private boolean skipsRowGroupsSafely(String[] column) {
        DataType type = table.layout().typeAt(column);
        return !conditions.isPartitionColumn(column)
                && !(type instanceof FloatType || type instanceof DoubleType || type instanceof DecimalType);
    }
}
