package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Facet;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.condition.SortKeys;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.parquet.RowGroups;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns and rows of a table that can affect a query's result. Immutable. */
public final class Needs {
    private final TableDefinition table;
    private final Set<String> columns;
    private final Set<String> storedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Rule rule;

    /** @param condition as a coordinator takes it */
    public Needs(TableDefinition table, Set<String> columns, String condition) {
        this.table = table;
        this.columns = columns;
        this.rule = Condition.parse(condition, table).rule();
        ChangedColumns changed = ChangedColumns.of(table);
        for (Field column : table.schema()) {
            if (has(column) && !table.partitionBy().contains(column.name())) {
                storedNames.add(column.physicalName());
                // A file that has the column under such a name is to be refused.
                storedNames.addAll(changed.shownNames().getOrDefault(column.physicalName(), List.of()));
            }
        }
    }

    TableDefinition table() {
        return table;
    }

    boolean has(Field column) {
        return columns.contains(column.name());
    }

    List<String> storedNames() {
        return List.copyOf(storedNames);
    }

    boolean hasStored(String name) {
        return storedNames.contains(name);
    }

    /** Those whose bounds allow a needed row. */
    List<Integer> groupsOf(RowGroups file) {
        return IntStream.range(0, file.count())
                .filter(group -> keeps(rule, file, group))
                .boxed()
                .toList();
    }

    private boolean keeps(Rule node, RowGroups file, int group) {
        if (node instanceof Rule.AllOf all) {
            return all.rules().stream().allMatch(each -> keeps(each, file, group));
        } else if (node instanceof Rule.AnyOf any) {
            return any.rules().stream().anyMatch(each -> keeps(each, file, group));
        } else if (node instanceof Rule.Keyed keyed) {
            return keeps(keyed.withoutKeys(), file, group);
        }
        Rule.Term term = (Rule.Term) node;
        if (term.facet().aspect() != Facet.Aspect.VALUES) {
            return true;
        }
        byte[] low = bound(term.facet(), file, group, false);
        byte[] high = bound(term.facet(), file, group, true);
        return term.test().steps().stream()
                .anyMatch(step -> (high == null
                                || step.from() == null
                                || Arrays.compareUnsigned(high, step.from()) >= 0)
                        && (low == null || step.until() == null || Arrays.compareUnsigned(low, step.until()) < 0));
    }

    private byte @Nullable [] bound(Facet facet, RowGroups file, int group, boolean isMaximum) {
        List<String> path = table.leaves().stream()
                .filter(leaf -> leaf.ordinal() == facet.column())
                .flatMap(leaf -> Fields.along(table.schema(), leaf).stream())
                .map(Field::physicalName)
                .toList();
        if (facet.type() == Primitive.STRING) {
            return file.textBound(group, path, isMaximum);
        }
        BigInteger number = file.wholeBound(group, path, facet.type(), isMaximum);
        return number == null ? null : SortKeys.ofNumber(number);
    }
}
