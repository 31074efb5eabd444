package dev.ledgerline.rows.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.ExtraFields;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.ExactLiterals;
import java.util.List;

/** Sets fields of the rows for which a condition is true. */
final class UpdateRule implements RowRule {
    private static final String FOUND = "ledgerline$found";

    private final Engine engine;
    private final String tableName;
    private final TableDefinition table;
    private final MatchingRows selection;
    private final String noRows;
    private final String columns;

    /** Checks the condition and the assignments, in the command and again in every worker. */
    UpdateRule(Engine engine, String tableName, TableDefinition table, Work.Update work) {
        this.engine = engine;
        this.tableName = tableName;
        this.table = table;
        if (work.set().isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one column to set.");
        }
        RowExpression.stopClock(engine, work.now());
        selection = new MatchingRows(engine, tableName, table, work.where());
        requireKnown(table.schema(), work.set(), 0);
        noRows = "FROM (%s) AS %s".formatted(FileScan.of(engine, table, List.of()), Sql.name(tableName));
        columns = Sql.list(table.schema(), column -> {
            String name = Sql.name(column.name());
            List<Assignment> own = within(column, work.set(), 0);
            if (own.isEmpty()) {
                return name;
            }
            String value = updated(column, name, own, 1);
            // In this place DuckDB refuses aggregates, and functions that make several rows.
            engine.columnsOf(noRows + " WHERE " + value + " IS NULL", (label, type) -> label);
            return "CASE WHEN %1$s THEN %2$s ELSE %3$s END AS %3$s".formatted(FOUND, value, name);
        });
    }

    MatchingRows selection() {
        return selection;
    }

    @Override
    public String matches(String scan) {
        return selection.matches(scan);
    }

    @Override
    public String replacement(String scan, String matches) {
        String marked = "SELECT * FROM (%s) held LEFT JOIN (SELECT *, true AS %s FROM %s) found USING (%s)"
                .formatted(scan, FOUND, matches, FileScan.ROW_ID);
        return "SELECT %s, %s FROM (%s) AS %s".formatted(columns, ExtraFields.COLUMN, marked, Sql.name(tableName));
    }

    @Override
    public String dropsMatch() {
        return "false";
    }

    /** @param set those whose first {@code depth} names lead to this field */
    private String updated(Field field, String held, List<Assignment> set, int depth) {
        if (set.isEmpty()) {
            return held;
        }
        String name = String.join(".", set.get(0).path().subList(0, depth));
        if (set.stream().anyMatch(assignment -> assignment.path().size() == depth)) {
            if (set.size() > 1) {
                throw LedgerlineException.badRequest("'" + name + "' is set twice.");
            }
            String value = value(name, set.get(0).value());
            for (String type : engine.columnsOf("SELECT " + value + " " + noRows, (label, type) -> type)) {
                requireKnownFields(Introspection.type(engine, type), field.type(), name);
            }
            return ExactLiterals.ofExpression(engine, noRows, Sql.cast(value, field.type()));
        }
        List<Field> members = field.type() instanceof DataType.Struct struct ? struct.fields() : List.of();
        requireKnown(members, set, depth);
        return "{"
                + Sql.list(
                        members,
                        member -> Sql.text(member.name()) + ": "
                                + updated(
                                        member,
                                        Reshape.member(held, member.name()),
                                        within(member, set, depth),
                                        depth + 1))
                + "}";
    }

    private String value(String name, String text) {
        String role = "The value of '" + name + "'";
        RowExpression value = RowExpression.of(engine, text, role);
        value.requireSingleColumns(role, List.of(tableName), table.schema());
        return value.sql();
    }

    /** A cast would drop the others. */
    private static void requireKnownFields(JsonNode given, DataType wanted, String column) {
        JsonNode element = given.at("/type_info/child_type");
        if (wanted instanceof DataType.Array array) {
            requireKnownFields(element, array.elementType(), column);
        } else if (wanted instanceof DataType.Map map) {
            requireKnownFields(element.at("/type_info/child_types/0/second"), map.keyType(), column);
            requireKnownFields(element.at("/type_info/child_types/1/second"), map.valueType(), column);
        } else if (wanted instanceof DataType.Struct struct
                && given.path("id").asText().equals("STRUCT")) {
            for (JsonNode member : given.at("/type_info/child_types")) {
                String name = member.path("first").asText();
                Field field = struct.fields().stream()
                        .filter(known -> known.name().equalsIgnoreCase(name))
                        .findFirst()
                        .orElseThrow(() -> LedgerlineException.badRequest(
                                "The table's column '%s' has no field '%s'.".formatted(column, name)));
                requireKnownFields(member.path("second"), field.type(), column + "." + name);
            }
        }
    }

    private static List<Assignment> within(Field field, List<Assignment> set, int depth) {
        return set.stream()
                .filter(assignment -> assignment.path().get(depth).equalsIgnoreCase(field.name()))
                .toList();
    }

    private static void requireKnown(List<Field> fields, List<Assignment> set, int depth) {
        for (Assignment assignment : set) {
            if (fields.stream()
                    .allMatch(field -> within(field, List.of(assignment), depth).isEmpty())) {
                throw LedgerlineException.badRequest("The table has no column '%s' to set.%s"
                        .formatted(
                                String.join(".", assignment.path()),
                                fields.isEmpty() ? "" : " The names there are " + Sql.list(fields, Field::name) + "."));
            }
        }
    }
}
