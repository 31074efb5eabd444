package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.dml.Rewrite;
import dev.ledgerline.spark.stream.StreamScan;
import dev.ledgerline.spark.transaction.Read;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownAggregates;
import org.apache.spark.sql.connector.read.SupportsPushDownLimit;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** Collects the filters, columns, aggregation and limit that Spark pushes down. */
public final class PlanBuilder
        implements SupportsPushDownCatalystFilters,
                SupportsPushDownRequiredColumns,
                SupportsPushDownAggregates,
                SupportsPushDownLimit {
    private static final int FEW_ROWS = 2000;

    /**
     * To Parquet's filters -0.0 is not 0.0, and most writers leave NaN out of a row group's maximum. Arrow before 4.0
     * ordered decimals wrongly.
     */
    private static final Set<DataType> WITH_SOUND_BOUNDS = Set.of(
            DataTypes.BooleanType,
            DataTypes.ByteType,
            DataTypes.ShortType,
            DataTypes.IntegerType,
            DataTypes.LongType,
            DataTypes.DateType,
            DataTypes.TimestampType,
            DataTypes.StringType);

    private final LedgerlineTable table;
    private final CaseInsensitiveStringMap options;
    private final Conditions conditions;
    private final @Nullable Rewrite rewrite;
    private Filter[] filters = {};
    private Filter[] inWholeMilliseconds = {};
    private PartitionFilter partitions = PartitionFilter.ALL;
    private boolean needsFewRows;
    private @Nullable StructType required;
    private @Nullable SummaryScan summary;

    /** With a {@code rewrite}, filters choose files, and every row of those files is read. */
    public PlanBuilder(LedgerlineTable table, CaseInsensitiveStringMap options, @Nullable Rewrite rewrite) {
        this.table = table;
        this.options = options;
        this.conditions = new Conditions(table.layoutInPlans());
        this.rewrite = rewrite;
    }

    /**
     * Returns those that Spark must still test on rows: all, unless they only compare partition values. Only then does
     * it offer an aggregation or a limit. They are translated here, since Spark would do that under the session's settings.
     */
    @Override
    public Seq<Expression> pushFilters(Seq<Expression> tests) {
        filters = Conditions.filtersOf(Trees.list(tests).stream());
        inWholeMilliseconds = Conditions.filtersOf(
                Trees.list(tests).stream().filter(test -> !test.exists(PlanBuilder::isFinerThanMilliseconds)));
        if (!isPlainRead()
                || filters.length < tests.size()
                || !Stream.of(filters).allMatch(this::comparesPartitionValues)) {
            return tests;
        }
        partitions = PartitionFilter.of(Trees.list(tests), table.layout());
        return Trees.seq(List.of());
    }

    private boolean isPlainRead() {
        return rewrite == null && !table.isTarget();
    }

    private boolean comparesPartitionValues(Filter filter) {
        return conditions.toSql(new Filter[] {filter}) != null
                && Stream.of(filter.v2references()).allMatch(conditions::isPartitionColumn);
    }

    @Override
    public boolean pushAggregation(Aggregation aggregation) {
        summary = Aggregates.of(aggregation, table.layout())
                .filter(aggregates -> isPlainRead())
                .flatMap(aggregates -> SummaryScan.of(plan(), aggregates, pushed()))
                .orElse(null);
        return summary != null;
    }

    /** Spark still applies it. */
    @Override
    public boolean pushLimit(int limit) {
        needsFewRows = limit <= FEW_ROWS;
        return needsFewRows;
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

    /** A column that holds a CHAR is padded by its whole declared type, and so keeps all its fields. */
    @Override
    public void pruneColumns(StructType required) {
        this.required = new StructType(Stream.of(required.fields())
                .map(column -> table.layout().isPadded(column.name())
                        ? table.layout().schema().apply(column.name())
                        : column)
                .toArray(StructField[]::new));
    }

    @Override
    public Scan build() {
        PlanScan scan = summary;
        if (scan == null) {
            // Spark prunes the columns of every other batch scan, and says in no other way that a scan is a stream's.
            if (required == null) {
                return new StreamScan(table, options);
            }
            ReadColumns columns = new ReadColumns(table.layout(), required);
            scan = rewrite != null ? rewrite.scanOf(plan(), columns, pushed()) : plainScan(columns);
        }
        TableRef read = scan.files().table();
        Provenance.watch(
                read.isTimeTravel() ? table.asKnownToProgram() : read,
                scan.files().where(),
                scan.columnsUsed());
        return scan;
    }

    private PlanScan plainScan(ReadColumns columns) {
        FileSelection files = plan();
        List<String> keyColumns = table.definition().keyColumns().stream()
                .filter(name -> columns.all().getFieldIndex(name).isDefined())
                .toList();
        return keyColumns.isEmpty() || files.files() < 2 || !isPlainRead()
                ? new PlanScan(files, columns, pushed())
                : new KeyedScan(
                        files,
                        columns,
                        pushed(),
                        keyColumns,
                        keys -> FileSelection.plan(
                                files.table(), files.where(), Read.both(files.keys(), keys), options));
    }

    private FileSelection plan() {
        if (table.isTarget()) {
            Options.requireForWrite(options);
        } else {
            Options.requireForRead(options);
        }
        return FileSelection.plan(table.ref(), conditions.toSql(filters), table.keys(), options);
    }

    private Pushed pushed() {
        return new Pushed(rowGroupFilters(), partitions, needsFewRows, options.containsKey("filesPerTask"));
    }

    /** Only those of a form, and with values, that {@link Conditions} knows to be exact. */
    private List<Filter> rowGroupFilters() {
        if (table.layout().hasColumnMapping()) {
            return List.of();
        }
        return Stream.of(inWholeMilliseconds)
                .filter(filter -> conditions.toSql(new Filter[] {filter}) != null)
                .filter(filter -> Stream.of(filter.v2references()).allMatch(this::skipsRowGroupsSafely))
                .toList();
    }

    private boolean skipsRowGroupsSafely(String[] column) {
        DataType type = table.layout().typeAt(column);
        return !conditions.isPartitionColumn(column) && type != null && WITH_SOUND_BOUNDS.contains(type);
    }
}
