package dev.ledgerline.trino;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import io.airlift.slice.Slice;
import io.trino.plugin.base.expression.ConnectorExpressions;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.expression.Call;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Constant;
import io.trino.spi.predicate.Domain;
import io.trino.spi.type.RealType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The zero of a REAL column that Trino would not find in a list which has only the other. The connector sees such a list
 * and cannot change it, unlike those of {@link RealLists}, so a scan that meets this zero fails.
 */
public record MissedZero(TableColumn column, boolean negative) {
    /** Trino compares bits only in lists of up to this length. */
    private static final int LONGEST_LIST = 7;

    /** The constants 0.0 and -0.0, as Trino 483 serializes them. */
    private static final String ZERO = "CQAAAElOVF9BUlJBWQEAAAAAAAAAAA==";

    private static final String NEGATIVE_ZERO = "CQAAAElOVF9BUlJBWQEAAAAAAAAAgA==";

    /** Trino makes a list of a join's keys, and tests the scan's rows by it. Until they are known, they may have 0.0. */
    static List<MissedZero> byJoins(DynamicFilter joins) {
        List<MissedZero> missed = new ArrayList<>();
        for (ColumnHandle handle : joins.getColumnsCovered()) {
            if (handle instanceof TableColumn column && column.type() instanceof RealType) {
                boolean mayNarrow = joins.isAwaitable();
                Domain keys = joins.getCurrentPredicate().getDomain(column, column.type());
                if (mayNarrow && keys.includesNullableValue(0L)) {
                    missed.add(new MissedZero(column, true));
                }
                List<Float> list = RealLists.pointsOf(keys);
                in(list.size(), list, 0f, -0f, column).ifPresent(missed::add);
            }
        }
        return missed;
    }

    /** Trino shows a list inside a CASE only in the JSON of its own plan. */
    static List<MissedZero> byFilter(Constraint filter) {
        List<MissedZero> missed = new ArrayList<>();
        for (ConnectorExpression term : ConnectorExpressions.extractConjuncts(filter.getExpression())) {
            if (term instanceof Call call
                    && call.getFunctionName().getName().equals("$engine_expression")
                    && call.getArguments().stream().anyMatch(column -> column.getType() instanceof RealType)
                    && call.getArguments().getFirst() instanceof Constant plan
                    && plan.getValue() instanceof Slice json) {
                addLists(parse(json), filter.getAssignments(), missed);
            }
        }
        return missed;
    }

    private static JsonNode parse(Slice json) {
        try {
            return Json.mapper().readTree(json.getBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void addLists(JsonNode node, Map<String, ColumnHandle> columns, List<MissedZero> missed) {
        JsonNode list = node.path("valueList");
        if (list.findValuesAsText("type").contains(RealType.REAL.getDisplayName())) {
            for (String name : node.path("value").findValuesAsText("name")) {
                if (columns.get(name) instanceof TableColumn column && column.type() instanceof RealType) {
                    in(list.size(), list.findValuesAsText("valueAsBlock"), ZERO, NEGATIVE_ZERO, column)
                            .ifPresent(missed::add);
                }
            }
        }
        node.forEach(inner -> addLists(inner, columns, missed));
    }

    private static <T> Optional<MissedZero> in(int length, List<T> list, T zero, T negativeZero, TableColumn column) {
        return length > 1 && length <= LONGEST_LIST && list.contains(zero) != list.contains(negativeZero)
                ? Optional.of(new MissedZero(column, list.contains(zero)))
                : Optional.empty();
    }

    void requireAbsentFrom(Block values) {
        int bits = Float.floatToIntBits(negative ? -0f : 0f);
        for (int row = 0; row < values.getPositionCount(); row++) {
            if (!values.isNull(row) && RealType.REAL.getInt(values, row) == bits) {
                throw LedgerlineException.badRequest(
                        "The column '" + column.name() + "' holds " + (negative ? "-0.0" : "0.0")
                                + ", which Trino would not match with the other zero in this query's join or IN list. Widen the"
                                + " column to double. Or, for a join, SET SESSION enable_dynamic_filtering = false, and in a"
                                + " list, name both REAL '0.0' and REAL '-0.0'.");
            }
        }
    }
}
