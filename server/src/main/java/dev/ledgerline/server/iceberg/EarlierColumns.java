package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Refuses a scan of an earlier version that its client would make with the columns of the version that it has loaded. */
record EarlierColumns(Table table, TableInfo loaded, View scanned) {
    void requireShown(Cache cache) {
        int shown = SchemaIds.upTo(table, loaded, cache)
                .shownFor(scanned.version(), loaded.version())
                .orElse(loaded.definition().schemaId());
        if (shown != scanned.definition().schemaId()) {
            throw refusal("The columns have changed since version " + scanned.version()
                    + ", which is too far back for a loaded table to have them.");
        }
    }

    /** For a client that binds a filter to the loaded columns, whichever snapshot it reads. */
    void requireSameMeanings(JsonNode filter) {
        Map<String, Integer> now = idsByName(loaded.definition().nodes());
        Map<String, Integer> then = idsByName(scanned.definition().nodes());
        for (String name : SelectedColumns.namesIn(filter)) {
            Integer meant = then.get(name);
            if (meant != null && !meant.equals(now.get(name))) {
                throw refusal(
                        "PyIceberg would filter by today's '%s', which is not the column that had this name in version %d."
                                .formatted(name, scanned.version()));
            }
        }
    }

    private static Map<String, Integer> idsByName(List<FieldNode> nodes) {
        Map<String, Integer> ids = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (FieldNode node : nodes) {
            ids.put(node.field().name(), node.id());
            idsByName(node.children())
                    .forEach((inner, id) -> ids.put(node.field().name() + "." + inner, id));
        }
        return ids;
    }

    private LedgerlineException refusal(String reason) {
        return LedgerlineException.badRequest(
                reason + " Load the table " + table.name() + "@" + scanned.version() + " instead.");
    }
}
