package dev.ledgerline.api.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.LedgerlineException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes of a table's existing columns, which happen at once. So each names its column as the table does before any of
 * them, and two can swap names. A struct's field is named with dots, and any step may stand in double quotes.
 *
 * @param rename the new names, which are taken as they are
 * @param addFields by struct, the fields that it gains at its end
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record ColumnChanges(
        Map<String, String> rename,
        List<String> drop,
        Map<String, DataType> widen,
        Map<String, List<Field>> addFields) {

    public ColumnChanges(
            @Nullable Map<String, String> rename,
            @Nullable List<String> drop,
            @Nullable Map<String, DataType> widen,
            @Nullable Map<String, List<Field>> addFields) {
        this.rename = sorted(rename);
        this.drop = drop == null ? List.of() : List.copyOf(whole(drop));
        this.widen = sorted(widen);
        this.addFields = sorted(addFields);
        this.addFields.values().forEach(ColumnChanges::whole);
    }

    public static ColumnChanges renaming(String column, String name) {
        return new ColumnChanges(Map.of(column, name), null, null, null);
    }

    public static ColumnChanges dropping(String column) {
        return new ColumnChanges(null, List.of(column), null, null);
    }

    public static ColumnChanges widening(String column, DataType type) {
        return new ColumnChanges(null, null, Map.of(column, type), null);
    }

    public static ColumnChanges adding(String struct, Field field) {
        return new ColumnChanges(null, null, null, Map.of(struct, List.of(field)));
    }

    /** One step of a name, spelled so that a dot in it is no separator. */
    public static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public boolean changesNothing() {
        return rename.isEmpty()
                && drop.isEmpty()
                && widen.isEmpty()
                && addFields.values().stream().allMatch(List::isEmpty);
    }

    /** Equal requests must have the same JSON, by which a repeat is known. */
    private static <T> Map<String, T> sorted(@Nullable Map<String, T> given) {
        Map<String, T> sorted = new TreeMap<>(Objects.requireNonNullElse(given, Map.of()));
        whole(sorted.values());
        return Collections.unmodifiableMap(sorted);
    }

    private static <T> Collection<T> whole(Collection<T> values) {
        if (values.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("changeColumns holds a null, where a name, type or field belongs.");
        }
        return values;
    }
}
