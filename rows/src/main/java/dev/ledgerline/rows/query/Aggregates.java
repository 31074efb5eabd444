package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.ValueText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a query takes from a table if it only counts rows, looks at their partition values, and seeks the least and the
 * greatest values of other columns.
 */
record Aggregates(boolean byPartition, List<Field> lowest, List<Field> highest) {
    /** Null if the scans need more than that. */
    static @Nullable Aggregates of(List<Pushdown.Scan> scans, TableDefinition table) {
        Set<Field> lowest = new LinkedHashSet<>();
        Set<Field> highest = new LinkedHashSet<>();
        Set<Integer> others = new HashSet<>();
        for (Pushdown.Scan scan : scans) {
            JsonNode step = scan.consumer();
            if (!step.path("type").asText().equals("LOGICAL_AGGREGATE_AND_GROUP_BY")) {
                return null;
            }
            addColumns(scan.filters(), others);
            addColumns(step.path("groups"), others);
            for (JsonNode aggregate : step.path("expressions")) {
                Field column = boundedArgument(aggregate, table);
                if (column != null && Operand.isCall(aggregate, "min")) {
                    lowest.add(column);
                } else if (column != null && Operand.isCall(aggregate, "max")) {
                    highest.add(column);
                } else {
                    addColumns(aggregate, others);
                }
            }
        }
        boolean onlyPartitions = others.stream()
                .allMatch(index -> index < table.schema().size()
                        && table.partitionBy()
                                .contains(table.schema().get(index).name()));
        return !scans.isEmpty()
                        && onlyPartitions
                        && ((lowest.isEmpty() && highest.isEmpty()) || takeAllPlannedRowsTogether(scans, table))
                ? new Aggregates(!others.isEmpty(), List.copyOf(lowest), List.copyOf(highest))
                : null;
    }

    SummaryRequest request(PlanRequest plan) {
        return SummaryRequest.of(
                plan,
                byPartition,
                lowest.stream().map(Field::name).toList(),
                highest.stream().map(Field::name).toList());
    }

    /** A scan condition for the rows that are further out than any of a query's. */
    String beyond(Engine engine, String rows) {
        List<String> terms = new ArrayList<>();
        lowest.forEach(column -> terms.add(beyond(column, "min", "<")));
        highest.forEach(column -> terms.add(beyond(column, "max", ">")));
        return engine.text("SELECT concat_ws(' OR ', %s) FROM (%s)".formatted(String.join(", ", terms), rows));
    }

    private static String beyond(Field column, String aggregate, String sign) {
        String name = Sql.name(column.name());
        String text = ValueText.of(aggregate + "(" + name + ")", column.type());
        String literal = column.type() == Primitive.BOOLEAN
                ? text
                : "chr(39) || replace(" + text + ", chr(39), repeat(chr(39), 2)) || chr(39)";
        return "%s || coalesce(' %s ' || %s, ' IS NOT NULL')".formatted(Sql.text(name), sign, literal);
    }

    /** Otherwise the plan's outermost value may be no part of a result. */
    private static boolean takeAllPlannedRowsTogether(List<Pushdown.Scan> scans, TableDefinition table) {
        ConditionText text = new ConditionText(table, Constants::literal);
        List<String> conditions =
                scans.stream().map(scan -> text.of(scan.filters())).distinct().toList();
        return conditions.size() == 1
                && text.wasExact()
                && Pushdown.acceptedOrAll(conditions.get(0), table).equals(conditions.get(0))
                && scans.stream()
                        .allMatch(scan -> scan.consumer().path("groups").isEmpty());
    }

    /** The aggregate's one argument, if that is all of a column with bounds. Writers spell those of binary values as they please. */
    private static @Nullable Field boundedArgument(JsonNode aggregate, TableDefinition table) {
        JsonNode argument = aggregate.at("/children/0");
        if (aggregate.path("children").size() != 1
                || aggregate.has("filter")
                || !argument.path("type").asText().equals("BOUND_REF")
                || Constants.hasCollation(argument.path("return_type"))) {
            return null;
        }
        Field column = table.schema().get(argument.path("index").asInt());
        return column.type().isScalar()
                        && column.type() != Primitive.BINARY
                        && !table.partitionBy().contains(column.name())
                ? column
                : null;
    }

    private static void addColumns(JsonNode expression, Set<Integer> indexes) {
        if (expression.path("type").asText().equals("BOUND_REF")) {
            indexes.add(expression.path("index").asInt());
        }
        expression.forEach(part -> addColumns(part, indexes));
    }
}
