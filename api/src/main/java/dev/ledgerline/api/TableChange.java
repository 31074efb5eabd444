package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TableChange(
        List<Field> addColumns,
        @Nullable Duration retention,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, @Nullable String> properties) {
    public TableChange(
            @Nullable List<Field> addColumns,
            @Nullable Duration retention,
            @Nullable Map<String, @Nullable String> properties) {
        if (addColumns != null && addColumns.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("Every column needs a name and a type.");
        }
        this.addColumns = addColumns == null ? List.of() : List.copyOf(addColumns);
        this.retention = retention;
        this.properties = properties == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(properties));
    }

    public TableChange(@Nullable List<Field> addColumns, @Nullable Duration retention) {
        this(addColumns, retention, null);
    }
}
