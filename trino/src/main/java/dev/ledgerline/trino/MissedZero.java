package dev.ledgerline.trino;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import io.airlift.slice.Slice;
import io.trino.plugin.base.expression.ConnectorExpressions;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.expression.Call;
import io.trino.spi.expression.Constant;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.RealType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The zero of a REAL column that Trino would not find in a list which has the other. The connector sees such a list and
 * cannot change it, unlike those of {@link RealLists}, so a scan that meets this zero fails.
 */
public record MissedZero(String column, boolean negative) {
    /** Trino compares bits only in lists of up to this length. */
    private static final int LONGEST_LIST = 7;

    /** The constants 0.0 and -0.0, as Trino 483 serializes them. */
    private static final String ZERO = "CQAAAElOVF9BUlJBWQEAAAAAAAAAAA==";

    private static final String NEGATIVE_ZERO = "CQAAAElOVF9BUlJBWQEAAAAAAAAAgA==";

    /** Trino makes a list of a join's keys, and tests the scan's rows by it. */
    static List<MissedZero> byJoins(TupleDomain<ColumnHandle> keys) {
        List<MissedZero> missed = new ArrayList<>();
        keys.filter((column, domain) -> domain.getType() instanceof RealType
                        && domain.getValues().getRanges().getRangeCount() <= LONGEST_LIST)
                .getDomains()
                .orElse(Map.of())
                .forEach((column, domain) ->
                        in(RealLists.pointsOf(domain), 0f, -0f, column).ifPresent(missed::add));
        return missed;
    }

    /** Trino shows a list inside a CASE only in the JSON of its own plan. */
    static List<MissedZero> byFilter(Constraint filter) {
        List<MissedZero> missed = new ArrayList<>();
        for (var term : ConnectorExpressions.extractConjuncts(filter.getExpression())) {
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
        ColumnHandle column = columns.get(node.path("value").path("name").asText());
        if (column != null && node.path("@type").asText().equals("in")) {
            in(node.path("valueList").findValuesAsText("valueAsBlock"), ZERO, NEGATIVE_ZERO, column)
                    .ifPresent(missed::add);
        }
        node.forEach(inner -> addLists(inner, columns, missed));
    }

    private static <T> Optional<MissedZero> in(List<T> list, T zero, T negativeZero, ColumnHandle column) {
        return list.size() > 1 && list.size() <= LONGEST_LIST && list.contains(zero) != list.contains(negativeZero)
                ? Optional.of(new MissedZero(((TableColumn) column).name(), list.contains(zero)))
                : Optional.empty();
    }

    boolean isAt(Block values, int row) {
        return !values.isNull(row) && RealType.REAL.getInt(values, row) == Float.floatToIntBits(negative ? -0f : 0f);
    }

    LedgerlineException refusal() {
        return LedgerlineException.badRequest(
                "The column '" + column + "' holds " + (negative ? "-0.0" : "0.0")
                        + ", which Trino would not match with the other zero in this query's join or IN list. For a join, SET SESSION"
                        + " enable_dynamic_filtering = false. In a list, name both REAL '0.0' and REAL '-0.0'. Or widen the column to double.");
    }
}
