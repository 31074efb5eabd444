package dev.ledgerline.trino;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.SortedRangeSet;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns Trino's domains into a plan's SQL. What has no spelling is left out, so the plan only grows. */
final class Conditions {
    /** A condition of this length is within all of a coordinator's limits. */
    private static final int LONGEST_SQL = 100_000;

    private static final int MOST_RANGES = 5000;
    private static final Instant FIRST_TIME = Instant.parse("0001-01-01T00:00:00Z");
    private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59.999999Z");

    private Conditions() {}

    /** A condition that rules out no file with a row in {@code filter}. Null rules out nothing. */
    static @Nullable String toSql(TupleDomain<TableColumn> filter) {
        if (filter.isNone()) {
            return "FALSE";
        }
        StringJoiner all = new StringJoiner(" AND ");
        filter.getDomains().orElseThrow().forEach((column, domain) -> Stream.of(MOST_RANGES, 1)
                .flatMap(ranges -> term(column, domain.simplify(ranges)).stream())
                .filter(sql -> all.length() + sql.length() < LONGEST_SQL)
                .findFirst()
                .ifPresent(all::add));
        return all.length() == 0 ? null : all.toString();
    }

    private static Optional<String> term(TableColumn column, Domain domain) {
        String name = '"' + column.name().replace("\"", "\"\"") + '"';
        ValueSet values = domain.getValues();
        StringJoiner any = new StringJoiner(" OR ", "(", ")");
        if (domain.isNullAllowed()) {
            any.add(name + " IS NULL");
        }
        if (values.isAll()) {
            any.add(name + " IS NOT NULL");
        } else if (values instanceof SortedRangeSet sorted) {
            List<String> points = new ArrayList<>();
            for (Range range : sorted.getOrderedRanges()) {
                Optional<String> sql =
                        range.isSingleValue() ? literal(column, range.getSingleValue()) : between(name, column, range);
                if (sql.isEmpty()) {
                    return Optional.empty();
                }
                sql.ifPresent(range.isSingleValue() ? points::add : any::add);
            }
            if (!points.isEmpty()) {
                any.add(name + " IN (" + String.join(", ", points) + ")");
            }
        } else if (!values.isNone()) {
            return Optional.empty();
        }
        return Optional.of(any.toString());
    }

    private static Optional<String> between(String name, TableColumn column, Range range) {
        Optional<String> low = range.getLowValue()
                .flatMap(value -> literal(column, value))
                .map(value -> name + (range.isLowInclusive() ? " >= " : " > ") + value);
        Optional<String> high = range.getHighValue()
                .flatMap(value -> literal(column, value))
                .map(value -> name + (range.isHighInclusive() ? " <= " : " < ") + value);
        return Stream.concat(low.stream(), high.stream()).reduce((first, second) -> first + " AND " + second);
    }

    private static Optional<String> literal(TableColumn column, Object value) {
        return switch (column.type()) {
            case BooleanType _ -> Optional.of((boolean) value ? "TRUE" : "FALSE");
            case TinyintType _, SmallintType _, IntegerType _, BigintType _ -> Optional.of(value.toString());
            case RealType _ -> number(Float.intBitsToFloat(((Long) value).intValue()));
            case DoubleType _ -> number((double) value);
            case DecimalType decimal ->
                Optional.of(
                        value instanceof Int128 wide
                                ? Decimals.toString(wide, decimal.getScale())
                                : Decimals.toString((long) value, decimal.getScale()));
            case DateType _ ->
                spellable(Instant.EPOCH.plus((long) value, ChronoUnit.DAYS))
                        .map(midnight -> quoted(LocalDate.ofInstant(midnight, ZoneOffset.UTC)));
            case TimestampType _ -> spellable(Timestamps.instant((long) value)).map(Conditions::quoted);
            case TimestampWithTimeZoneType _ ->
                spellable(Timestamps.instant((LongTimestampWithTimeZone) value)).map(Conditions::quoted);
            case VarcharType _ -> text((Slice) value);
            // Writers spell the bounds of a binary column as they please. A partition value is exact.
            case VarbinaryType _ -> column.partitions() ? text((Slice) value) : Optional.empty();
            default -> Optional.empty();
        };
    }

    /** With all of its digits, so that it is the same number however the text is read. */
    private static Optional<String> number(double value) {
        return Double.isFinite(value) ? Optional.of(new BigDecimal(value).toPlainString()) : Optional.empty();
    }

    private static Optional<Instant> spellable(Instant time) {
        return time.isBefore(FIRST_TIME) || time.isAfter(LAST_TIME) ? Optional.empty() : Optional.of(time);
    }

    /** Trino's strings may hold bytes that are not UTF-8. */
    private static Optional<String> text(Slice bytes) {
        return Optional.of(bytes.toStringUtf8())
                .filter(text -> Slices.utf8Slice(text).equals(bytes))
                .map(Conditions::quoted);
    }

    private static String quoted(Object value) {
        return "'" + value.toString().replace("'", "''") + "'";
    }
}
