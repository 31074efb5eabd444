package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.schema.Field;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Changes a table's definition, as one version.
 *
 * @param retention null leaves it as it is
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TableChange(List<Field> addColumns, @Nullable Duration retention) {
    public TableChange(@Nullable List<Field> addColumns, @Nullable Duration retention) {
        if (addColumns != null && addColumns.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("Every column needs a name and a type.");
        }
        this.addColumns = addColumns == null ? List.of() : List.copyOf(addColumns);
        this.retention = retention;
    }
}
