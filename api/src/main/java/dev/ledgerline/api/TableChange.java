package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.Field;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes a table's definition, as one version.
 *
 * @param retention null leaves it as it is
 * @param properties those to set, and with a null value those to remove
 * @param indexColumns replaces the table's list; null leaves it as it is
 * @param keyColumns likewise
 * @param changeColumns comes first, so all else uses the new names
 * @param tags the versions to name and keep, and with a null the tags to drop
 * @param comments by column or field, those to set, and with a null those to remove. The table's own is a property
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TableChange(
        List<Field> addColumns,
        @Nullable Duration retention,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, @Nullable String> properties,
        @Nullable List<String> indexColumns,
        @Nullable List<String> keyColumns,
        @Nullable ColumnChanges changeColumns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, @Nullable Long> tags,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, @Nullable String> comments) {

    public TableChange(
            @Nullable List<Field> addColumns,
            @Nullable Duration retention,
            @Nullable Map<String, @Nullable String> properties,
            @Nullable List<String> indexColumns,
            @Nullable List<String> keyColumns,
            @Nullable ColumnChanges changeColumns,
            @Nullable Map<String, @Nullable Long> tags,
            @Nullable Map<String, @Nullable String> comments) {
        if (addColumns != null && addColumns.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("Every column needs a name and a type.");
        }
        this.addColumns = addColumns == null ? List.of() : List.copyOf(addColumns);
        this.retention = retention;
        this.properties = properties == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(properties));
        this.indexColumns = names("indexColumns", indexColumns);
        this.keyColumns = names("keyColumns", keyColumns);
        this.changeColumns = changeColumns == null || changeColumns.changesNothing() ? null : changeColumns;
        this.tags = tags == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(tags));
        this.tags.keySet().forEach(At::requireTag);
        this.comments = comments == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(comments));
    }

    public TableChange(
            @Nullable List<Field> addColumns,
            @Nullable Duration retention,
            @Nullable Map<String, @Nullable String> properties,
            @Nullable List<String> indexColumns,
            @Nullable List<String> keyColumns,
            @Nullable ColumnChanges changeColumns,
            @Nullable Map<String, @Nullable Long> tags) {
        this(addColumns, retention, properties, indexColumns, keyColumns, changeColumns, tags, null);
    }

    public TableChange(
            @Nullable List<Field> addColumns,
            @Nullable Duration retention,
            @Nullable Map<String, @Nullable String> properties) {
        this(addColumns, retention, properties, null, null);
    }

    public TableChange(
            @Nullable List<Field> addColumns,
            @Nullable Duration retention,
            @Nullable Map<String, @Nullable String> properties,
            @Nullable List<String> indexColumns,
            @Nullable List<String> keyColumns) {
        this(addColumns, retention, properties, indexColumns, keyColumns, null, null);
    }

    public TableChange(@Nullable List<Field> addColumns, @Nullable Duration retention) {
        this(addColumns, retention, null);
    }

    public static TableChange ofIndexColumns(List<String> names) {
        return new TableChange(null, null, null, names, null, null, null);
    }

    public static TableChange ofKeyColumns(List<String> names) {
        return new TableChange(null, null, null, null, names, null, null);
    }

    public static TableChange of(ColumnChanges changes) {
        return new TableChange(null, null, null, null, null, changes, null);
    }

    public static TableChange ofComment(String column, String comment) {
        return new TableChange(null, null, null, null, null, null, null, Map.of(column, comment));
    }

    /** Tags a version or, without one, drops the tag. */
    public static TableChange ofTag(String name, @Nullable Long version) {
        Map<String, @Nullable Long> tags = new TreeMap<>();
        tags.put(name, version);
        return new TableChange(null, null, null, null, null, null, tags);
    }

    public boolean changesNothing() {
        return addColumns.isEmpty()
                && retention == null
                && properties.isEmpty()
                && indexColumns == null
                && keyColumns == null
                && changeColumns == null
                && tags.isEmpty()
                && comments.isEmpty();
    }

    private static @Nullable List<String> names(String setting, @Nullable List<String> given) {
        if (given != null && given.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest(setting + " must be a list of column names, and holds a null.");
        }
        return given == null ? null : List.copyOf(given);
    }
}
