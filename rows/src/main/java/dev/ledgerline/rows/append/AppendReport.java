package dev.ledgerline.rows.append;

import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an append did.
 *
 * @param version the new version; the current one if there was nothing to commit
 * @param created the table, if the append created it
 * @param filesLacking by the name of a column, the input files that lack it, and in whose rows it is null
 * @param repeated whether the epoch had been committed before, so that nothing changed
 */
public record AppendReport(
        long version,
        long rows,
        int files,
        @Nullable TableDefinition created,
        Map<String, List<String>> filesLacking,
        boolean repeated) {
    static AppendReport repeatedAt(long version) {
        return new AppendReport(version, 0, 0, null, Map.of(), true);
    }
}
