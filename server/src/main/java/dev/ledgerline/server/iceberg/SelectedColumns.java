package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.parquet.StructLists;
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

    /** Those in which PyIceberg's selection reaches a list or a map of structs. */
    static BitSet withStructLists(JsonNode select, List<Field> columns) {
        SortedSet<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        select.forEach(name -> names.add(name.asText()));
        if (!select.isArray() || names.contains("*")) {
            columns.forEach(column -> names.add(column.name()));
        }
        BitSet found = new BitSet();
        for (int i = 0; i < columns.size(); i++) {
            found.set(i, reachesList(columns.get(i).name(), columns.get(i).type(), names));
        }
        return found;
    }

    private static boolean reachesList(String path, DataType type, SortedSet<String> names) {
        if (!isAmong(path, names)) {
            return false;
        }
        return (type instanceof DataType.Struct struct && !names.contains(path))
                ? struct.fields().stream()
                        .anyMatch(field -> reachesList(path + "." + field.name(), field.type(), names))
                : StructLists.areIn(type);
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
