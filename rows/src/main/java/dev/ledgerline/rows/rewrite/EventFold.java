package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The SQL that applies a key's {@link Events} to its row, as if each were merged by itself. An event that the conditions
 * then pass over still counts if it overwrites all earlier ones and would count without them, so that those never keep
 * out a newer whole row. And an event that would delete a row does not insert it after an earlier one has deleted it.
 *
 * <p>It is one {@code list_reduce} for each row. Its two parameters are the conditions' {@code target}, which is the
 * row so far, and their {@code source}.
 */
final class EventFold {
    /** The column of {@link #changed} that holds the row as a struct. */
    static final String ROW = "ledgerline$folded";

    /** A field of that struct: whether the row was inserted, and so has nothing of a stored one. */
    static final String IS_NEW = "ledgerline$new";

    private static final String EXISTS = "ledgerline$exists";
    private static final String IS_CHANGED = "ledgerline$changed";

    /** What an event would do without the earlier ones: delete (true), write (false) or nothing. */
    private static final String ALONE = "ledgerline$alone";

    private final TableDefinition table;
    private final Work.Upsert work;
    private final MergeConditions conditions;
    private final String events;
    private final String sameKey;
    private final Patch patch;

    /** @param sameKey a condition on {@code source} and {@code target} */
    EventFold(TableDefinition table, Work.Upsert work, MergeConditions conditions, String events, String sameKey) {
        this.table = table;
        this.work = work;
        this.conditions = conditions;
        this.events = events;
        this.sameKey = sameKey;
        patch = new Patch(work, MergeConditions.SOURCE);
    }

    /**
     * For each row of a scan that has events: its {@link FileScan#ROW_ID}, the {@link Events#KEY_NUMBER}, and whether it
     * is deleted, or null if it stays as it is. It reads only the columns that the conditions need.
     */
    String verdicts(String scan) {
        List<Field> deciding = table.schema().stream()
                .filter(column -> conditions.mentions(column.name()))
                .toList();
        return "SELECT %1$s, %2$s, CASE WHEN %3$s.%4$s THEN NOT %3$s.%5$s END FROM (%6$s)"
                .formatted(FileScan.ROW_ID, Events.KEY_NUMBER, ROW, IS_CHANGED, EXISTS, ofStored(scan, deciding));
    }

    /** For the same rows, {@link FileScan#ROW_ID} and what they become, as {@link #ROW}. */
    String changed(String scan) {
        return "SELECT %s, %s FROM (%s)".formatted(FileScan.ROW_ID, ROW, ofStored(scan, table.schema()));
    }

    /** The table's columns of the rows that are left by the events of all keys but {@code matched}, a table of numbers. */
    String inserted(String matched) {
        // A merge that updates nothing still inserts a key's newest fields.
        String mayCountAlone = work.clauses().updateIf().equals(MergeClauses.NEVER) ? "true" : Events.COVERS;
        String alone = "CASE WHEN %s THEN CASE WHEN %s THEN false END END"
                .formatted(mayCountAlone, conditions.insert().sql());
        String unmatched = "%s AS source WHERE %s NOT IN (FROM %s)".formatted(events, Events.KEY_NUMBER, matched);
        String folded = fold(unmatched, Events.KEY_NUMBER, table.schema(), alone, absent(table.schema())) + " ORDER BY "
                + Events.KEY_NUMBER;
        return "SELECT %s FROM (%s) WHERE %s.%s"
                .formatted(
                        Sql.list(table.schema(), column -> valueOf(column) + " AS " + Sql.name(column.name())),
                        folded,
                        ROW,
                        EXISTS);
    }

    /** A column of {@link #ROW}. */
    String valueOf(Field column) {
        String value = ROW + "." + Sql.name(column.name());
        return isPartition(column)
                ? "CASE WHEN %s.%s THEN %s ELSE %s END".formatted(ROW, isPlacedBy(column), value, Patch.lacking(column))
                : value;
    }

    private String ofStored(String scan, List<Field> columns) {
        String alone = "CASE WHEN %s THEN %s END".formatted(Events.COVERS, conditions.ofMatch());
        String stored = state(columns, EventFold::held, column -> "true", true, "false", false);
        String pairs = "(%s) AS target JOIN %s AS source ON %s".formatted(scan, events, sameKey);
        return fold(pairs, FileScan.ROW_ID + ", " + Events.KEY_NUMBER, columns, alone, stored);
    }

    /** A query for each group of {@code source}'s rows in {@code from}, and the {@link #ROW} that they leave. */
    private String fold(String from, String group, List<Field> columns, String alone, String start) {
        List<String> event =
                new ArrayList<>(List.of(member(GivenFields.MASK, "source." + GivenFields.MASK), member(ALONE, alone)));
        work.columns().stream()
                .filter(name -> conditions.mentions(name)
                        || columns.stream().anyMatch(column -> column.name().equals(name)))
                .forEach(name -> event.add(member(name, "source." + Sql.name(name))));
        String verdict = ("CASE WHEN (target.%1$s OR target.%2$s) AND (%3$s) THEN true"
                        + " WHEN target.%1$s THEN CASE WHEN %4$s THEN false END WHEN %5$s THEN false END")
                .formatted(
                        EXISTS,
                        IS_CHANGED,
                        inLambda(conditions.delete()),
                        inLambda(conditions.update()),
                        inLambda(conditions.insert()));
        String written = state(
                columns,
                column -> patch.of(column, "CASE WHEN target.%s THEN %s END".formatted(EXISTS, held(column))),
                column -> "target.%s OR %s".formatted(isPlacedBy(column), patch.gives(column)),
                true,
                "target." + IS_NEW,
                true);
        // A deleted row keeps its values for the conditions alone.
        String deleted = state(columns, EventFold::held, column -> "false", false, "true", true);
        String step = "CASE coalesce(%s, source.%s) WHEN false THEN %s WHEN true THEN %s ELSE target END"
                .formatted(verdict, ALONE, written, deleted);
        // A window can spill, which a grouped list cannot. Only a group's first row gets the whole list.
        String lists = """
                SELECT %1$s, %4$s AS ledgerline$start, list({%2$s}) OVER (PARTITION BY %1$s ORDER BY %3$s
                  ROWS BETWEEN CURRENT ROW AND CASE WHEN %3$s = 1 THEN %6$s ELSE 0 END FOLLOWING) AS ledgerline$events
                FROM %5$s QUALIFY %3$s = 1
                """.formatted(group, String.join(", ", event), Events.STEP, start, from, Integer.MAX_VALUE);
        // In a query of its own, since a table's alias or column would hide the lambda's parameters.
        return "SELECT %s, list_reduce(ledgerline$events, lambda target, source: %s, ledgerline$start) AS %s FROM (%s)"
                .formatted(group, step, ROW, lists);
    }

    /** A name that only one side has needs no prefix in a join. Here it must be bound. */
    private String inLambda(RowExpression condition) {
        List<String> names = new ArrayList<>(work.columns());
        table.schema().stream()
                .map(Field::name)
                .filter(name -> !work.columns().contains(name))
                .forEach(names::add);
        String sql = condition.sql();
        for (String name : names) {
            boolean isSide =
                    name.equalsIgnoreCase(MergeConditions.SOURCE) || name.equalsIgnoreCase(MergeConditions.TARGET);
            if (isSide ? condition.usesBare(name) : condition.startsNameWith(name)) {
                String side = work.columns().contains(name) ? MergeConditions.SOURCE : MergeConditions.TARGET;
                sql = "list_transform([%1$s.%2$s], lambda %2$s: %3$s)[1]".formatted(side, Sql.name(name), sql);
            }
        }
        return sql;
    }

    private static String held(Field column) {
        return "target." + Sql.name(column.name());
    }

    private String absent(List<Field> columns) {
        return state(columns, column -> "NULL", column -> "false", false, "true", false);
    }

    private String state(
            List<Field> columns,
            Function<Field, String> value,
            Function<Field, String> isPlaced,
            boolean exists,
            String isNew,
            boolean isChanged) {
        List<String> members = new ArrayList<>(List.of(
                member(EXISTS, String.valueOf(exists)),
                member(IS_NEW, isNew),
                member(IS_CHANGED, String.valueOf(isChanged))));
        for (Field column : columns) {
            members.add(member(column.name(), Sql.cast(value.apply(column), column.type())));
            if (isPartition(column)) {
                members.add(member(isPlacedBy(column), isPlaced.apply(column)));
            }
        }
        return "{" + String.join(", ", members) + "}";
    }

    private boolean isPartition(Field column) {
        return table.partitionBy().contains(column.name());
    }

    /** The field that tells whether the row has been given this partition column. */
    private String isPlacedBy(Field partition) {
        return "ledgerline$placed" + table.partitionBy().indexOf(partition.name());
    }

    private static String member(String name, String value) {
        return Sql.text(name) + ": " + value;
    }
}
