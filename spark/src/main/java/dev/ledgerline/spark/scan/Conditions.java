package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.FixedSettings;
import dev.ledgerline.spark.TimeLiterals;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.execution.datasources.DataSourceStrategy$;
import org.apache.spark.sql.internal.connector.PredicateUtils;
import org.apache.spark.sql.sources.AlwaysFalse;
import org.apache.spark.sql.sources.AlwaysTrue;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualNullSafe;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.IsNull;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.sources.Not;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.sources.StringStartsWith;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.OptionConverters;

/** Turns Spark's filters into a plan's SQL. A filter is translated exactly or not at all, so NOT stays safe. */
public final class Conditions {
    private static final int LONGEST_SQL = 100_000;
    private static final int DEEPEST_NESTING = 40;
    private static final Pattern PLAIN_PREFIX = Pattern.compile("[^%_\\\\]+");

    private final ColumnLayout layout;

    public Conditions(ColumnLayout layout) {
        this.layout = layout;
    }

    /** A condition that rules out no file with a row that passes all {@code filters}. Null rules out nothing. */
    public @Nullable String toSql(Filter[] filters) {
        StringBuilder all = new StringBuilder();
        for (Filter filter : filters) {
            translate(filter, 0)
                    .filter(sql -> !testsPaddedColumn(filter) && all.length() + sql.length() < LONGEST_SQL)
                    .ifPresent(sql -> all.append(all.isEmpty() ? "" : " AND ").append(sql));
        }
        return all.isEmpty() ? null : all.toString();
    }

    /** The same for predicates that {@link #selectWholeFiles}. */
    public @Nullable String toSql(Predicate[] predicates) {
        return toSql(filtersOf(predicates));
    }

    /** Spark pads what it reads of a CHAR column, so what is stored may differ from what is compared. */
    private boolean testsPaddedColumn(Filter filter) {
        return Stream.of(filter.v2references()).anyMatch(path -> layout.isPadded(path[0]));
    }

    /** Leaves out the tests that no filter can state. */
    public static Filter[] filtersOf(Stream<Expression> tests) {
        return tests.map(test -> FixedSettings.apply(() -> DataSourceStrategy$.MODULE$.translateFilter(test, true)))
                .flatMap(filter -> OptionConverters.toJava(filter).stream())
                .toArray(Filter[]::new);
    }

    private static Filter[] filtersOf(Predicate[] predicates) {
        return FixedSettings.apply(() -> PredicateUtils.toV1(predicates));
    }

    /** Whether {@code predicates} only compare partition columns with values, so that all rows of a file fare alike. */
    public boolean selectWholeFiles(Predicate[] predicates) {
        if (!becomeFiltersWhole(predicates)) {
            return false;
        }
        long length = 0;
        for (Filter filter : filtersOf(predicates)) {
            Optional<String> sql = translate(filter, 0);
            if (sql.isEmpty() || !Stream.of(filter.v2references()).allMatch(this::isPartitionColumn)) {
                return false;
            }
            length += sql.get().length() + " AND ".length();
        }
        return length < LONGEST_SQL;
    }

    /** Spark turns an OR into one of its sides if it has no filter for the other, and does not say so. */
    private static boolean becomeFiltersWhole(Predicate[] predicates) {
        return Stream.of(predicates)
                .allMatch(predicate -> PredicateUtils.toV1(predicate).isDefined()
                        && becomeFiltersWhole(Stream.of(predicate.children())
                                .filter(Predicate.class::isInstance)
                                .toArray(Predicate[]::new)));
    }

    boolean isPartitionColumn(String[] path) {
        return layout.partitionBy().contains(path[0]);
    }

    private Optional<String> translate(Filter filter, int depth) {
        if (depth > DEEPEST_NESTING) {
            return Optional.empty();
        } else if (filter instanceof And and) {
            return join(and.left(), " AND ", and.right(), depth);
        } else if (filter instanceof Or or) {
            return join(or.left(), " OR ", or.right(), depth);
        } else if (filter instanceof Not not) {
            return translate(not.child(), depth + 2).map(sql -> "(NOT (" + sql + "))");
        } else if (filter instanceof AlwaysTrue || filter instanceof AlwaysFalse) {
            return Optional.of(filter instanceof AlwaysTrue ? "TRUE" : "FALSE");
        }
        String[][] columns = filter.v2references();
        DataType type = columns.length == 1 ? layout.typeAt(columns[0]) : null;
        if (type == null || type instanceof StructType) {
            return Optional.empty();
        }
        // Writers spell the bounds of a binary column as they please. A partition value is exact.
        if (type instanceof BinaryType && !isPartitionColumn(columns[0]) && !isNullTest(filter)) {
            return Optional.empty();
        }
        String column = Stream.of(columns[0])
                .map(step -> '"' + step.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining("."));
        return test(filter, column, type);
    }

    private Optional<String> join(Filter left, String word, Filter right, int depth) {
        return translate(left, depth + 1)
                .flatMap(first -> translate(right, depth + 1).map(second -> "(" + first + word + second + ")"));
    }

    private static boolean isNullTest(Filter filter) {
        return filter instanceof IsNull
                || filter instanceof IsNotNull
                || (filter instanceof EqualNullSafe same && same.value() == null);
    }

    private static Optional<String> test(Filter filter, String column, DataType type) {
        if (isNullTest(filter)) {
            return Optional.of(column + (filter instanceof IsNotNull ? " IS NOT NULL" : " IS NULL"));
        } else if (filter instanceof EqualNullSafe same) {
            return literal(same.value(), type)
                    .map(value -> "(" + column + " IS NOT NULL AND " + column + " = " + value + ")");
        } else if (filter instanceof In in) {
            List<String> values = Stream.of(in.values())
                    .flatMap(value -> literal(value, type).stream())
                    .toList();
            boolean whole = !values.isEmpty() && values.size() == in.values().length;
            return whole ? Optional.of(column + " IN (" + String.join(", ", values) + ")") : Optional.empty();
        } else if (filter instanceof StringStartsWith starts
                && PLAIN_PREFIX.matcher(starts.value()).matches()) {
            return literal(starts.value() + "%", type).map(pattern -> column + " LIKE " + pattern);
        }
        return comparison(filter, type).map(comparison -> column + comparison);
    }

    private static Optional<String> comparison(Filter filter, DataType type) {
        if (filter instanceof EqualTo equal) {
            return literal(equal.value(), type).map(" = "::concat);
        } else if (filter instanceof LessThan less) {
            return literal(less.value(), type).map(" < "::concat);
        } else if (filter instanceof LessThanOrEqual atMost) {
            return literal(atMost.value(), type).map(" <= "::concat);
        } else if (filter instanceof GreaterThan greater) {
            return literal(greater.value(), type).map(" > "::concat);
        } else if (filter instanceof GreaterThanOrEqual atLeast) {
            return literal(atLeast.value(), type).map(" >= "::concat);
        }
        return Optional.empty();
    }

    private static Optional<String> literal(@Nullable Object value, DataType type) {
        if (value instanceof Boolean truth) {
            return Optional.of(truth ? "TRUE" : "FALSE");
        } else if (value instanceof Double || value instanceof Float) {
            // All of its digits, so that it is the same number however the text is read.
            double number = ((Number) value).doubleValue();
            return Double.isFinite(number) ? Optional.of(new BigDecimal(number).toPlainString()) : Optional.empty();
        } else if (value instanceof Number number) {
            return Optional.of(new BigDecimal(number.toString()).toPlainString());
        } else if (value instanceof String text) {
            // Spark's strings may hold bytes that are not UTF-8, which have become this character by now.
            return text.contains("\uFFFD") ? Optional.empty() : Optional.of("'" + text.replace("'", "''") + "'");
        } else if (value instanceof byte[] bytes) {
            return Optional.of("X'" + HexFormat.of().formatHex(bytes) + "'");
        } else if (value != null && type instanceof DateType) {
            return TimeLiterals.date(DateTimeUtils.anyToDays(value)).map(date -> "DATE '" + date + "'");
        } else if (value != null && (type instanceof TimestampType || type instanceof TimestampNTZType)) {
            return TimeLiterals.timestamp(DateTimeUtils.anyToMicros(value)).map(time -> "TIMESTAMP '" + time + "'");
        }
        return Optional.empty();
    }
}
