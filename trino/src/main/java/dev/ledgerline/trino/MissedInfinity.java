package dev.ledgerline.trino;

import dev.ledgerline.api.LedgerlineException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.RealType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The infinities of a REAL column that Trino may have dropped from some doubles when it made a domain of them. Nothing
 * tells whether it has, so a scan that meets one fails.
 *
 * @param found the values that are surely still asked for
 */
record MissedInfinity(TableColumn column, Domain found) {
    /** Where the filter has a list with a zero, it cannot be left to Trino as it was typed. */
    static List<MissedInfinity> byFilter(TupleDomain<TableColumn> filter) {
        Map<TableColumn, Domain> domains = filter.getDomains().orElse(Map.of());
        return domains.values().stream().noneMatch(RealLists::isListWithZero)
                ? List.of()
                : domains.entrySet().stream()
                        .filter(term -> !RealLists.pointsOf(term.getValue()).isEmpty())
                        .map(term -> new MissedInfinity(term.getKey(), term.getValue()))
                        .toList();
    }

    /** Until a join's keys are known, they may be any. */
    static List<MissedInfinity> byJoins(DynamicFilter joins) {
        List<MissedInfinity> missed = new ArrayList<>();
        for (ColumnHandle handle : joins.getColumnsCovered()) {
            if (handle instanceof TableColumn column && column.type() instanceof RealType) {
                boolean mayNarrow = joins.isAwaitable();
                Domain keys = joins.getCurrentPredicate().getDomain(column, column.type());
                if (mayNarrow || isOfEqualKeys(keys)) {
                    missed.add(new MissedInfinity(column, mayNarrow ? Domain.none(column.type()) : keys));
                }
            }
        }
        return missed;
    }

    /** Prunes none of the rows that {@link #byFilter} looks for. */
    static TupleDomain<TableColumn> keptByFilter(TupleDomain<TableColumn> filter) {
        List<TableColumn> doubted =
                byFilter(filter).stream().map(MissedInfinity::column).toList();
        return filter.transformDomains(
                (column, domain) -> doubted.contains(column) ? domain.union(RealLists.INFINITIES) : domain);
    }

    /** The same for {@link #byJoins}. */
    static TupleDomain<ColumnHandle> keptByJoins(TupleDomain<ColumnHandle> keys) {
        return keys.transformDomains(
                (column, domain) -> isOfEqualKeys(domain) ? domain.union(RealLists.INFINITIES) : domain);
    }

    /** A join by "less" or "greater" leaves one end open, and rightly rules out the other. */
    private static boolean isOfEqualKeys(Domain keys) {
        if (!(keys.getType() instanceof RealType) || keys.getValues().isNone()) {
            return false;
        }
        Range span = keys.getValues().getRanges().getSpan();
        return !span.isLowUnbounded() && !span.isHighUnbounded();
    }

    void requireAbsentFrom(Block values) {
        for (int row = 0; row < values.getPositionCount(); row++) {
            if (!values.isNull(row)
                    && Float.isInfinite(RealType.REAL.getFloat(values, row))
                    && !found.includesNullableValue((long) RealType.REAL.getInt(values, row))) {
                throw LedgerlineException.badRequest("The column '" + column.name()
                        + "' holds an infinity, which Trino may have dropped from this query's join or IN list. Widen the"
                        + " column to double. Or, for a join, SET SESSION enable_dynamic_filtering = false.");
            }
        }
    }
}
