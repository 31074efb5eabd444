package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the positions of the columns that a scan reads. Iceberg's Java client lists those of the filter too. */
final class SelectedColumns {
    private SelectedColumns() {}

    /** @param select the request's list of dotted names. Without one every column is read, and so in Java with an empty one */
    static BitSet of(JsonNode select, List<Field> columns, Reader reader) {
        List<String> names = new ArrayList<>();
        select.forEach(name -> names.add(name.asText()));
        boolean isAll = names.contains("*") || (names.isEmpty() && !(select.isArray() && reader == Reader.PYICEBERG));
        return named(isAll ? columns.stream().map(Field::name).toList() : names, columns);
    }

    static BitSet inFilter(JsonNode filter, List<Field> columns) {
        return named(namesIn(filter), columns);
    }

    /** The dotted names in a filter, in either spelling of a reference, and inside transforms too. */
    static List<String> namesIn(JsonNode filter) {
        List<String> names = new ArrayList<>(filter.findValuesAsText("name"));
        for (JsonNode term : filter.findValues("term")) {
            names.add(term.asText());
            names.addAll(term.findValuesAsText("term"));
        }
        return names;
    }

    private static BitSet named(List<String> dottedNames, List<Field> columns) {
        SortedSet<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.addAll(dottedNames);
        BitSet selected = new BitSet();
        for (int i = 0; i < columns.size(); i++) {
            selected.set(i, isAmong(columns.get(i).name(), names));
        }
        return selected;
    }

    private static boolean isAmong(String column, SortedSet<String> names) {
        // A slash is the character after a dot, so that range holds the fields inside the column.
        return names.contains(column)
                || !names.subSet(column + ".", column + "/").isEmpty();
    }
}
